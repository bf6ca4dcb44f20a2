package worker

import (
	"cmp"
	"context"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The worker sizes these by its memory: the machine's, or less in a container.

// defaultSandboxes allows each sandbox 32 MiB. The upper bound keeps a few workers on one machine within the usual limit on process ids.
func defaultSandboxes(memory int64) int { return int(min(max(memory>>25, 64), 1024)) }

// branchMemory is what branches may borrow: an eighth, or up to a third to have room to read the largest file.
func branchMemory(memory int64) int64 {
	return max(memory/8, min(memory/3, limits.FileSize+limits.FileSize/4))
}

// The runs that wait for their checks may hold this part of that, so that those which work can still borrow.
const waitersPerBranches = 4

// listingMemory is what branches' listings may take. It only keeps the worker alive: they count as their tenant's memory long before.
func listingMemory(memory int64) int64 { return memory / 2 }

// cacheBytes is the memory for cached entries and file content.
func cacheBytes(memory int64) int64 { return min(2<<30, memory/5) }

const cachePerGitCache = 8

// inputBytes is the memory for runs' commands and input.
func inputBytes(memory int64) int { return int(memory / 8) }

// fit sizes all of those but the caches.
func (w *worker) fit(memory int64) {
	sandboxes := cmp.Or(w.node.Settings.Slots, defaultSandboxes(memory))
	if most := sandbox.Capacity(); sandboxes > most {
		w.node.Log.Warn("the limit on open files leaves room for fewer sandboxes: raise it with ulimit -Hn or LimitNOFILE", "wanted", sandboxes, "slots", most)
		sandboxes = most
	}
	w.sandboxes.Store(uint32(sandboxes))
	w.admission.SetSandboxes(sandboxes)
	w.admission.SetInputRoom(inputBytes(memory))
	w.admission.SetWaitingRoom(branchMemory(memory) / waitersPerBranches)
	w.branchMemory.Resize(branchMemory(memory))
	w.branchMemory.Listings().Resize(listingMemory(memory))
}

// A cacheSize follows the worker's memory, and gives way to its runs.
type cacheSize struct {
	*worker
	bytes int64
}

// fitIn resizes the caches to some bytes, or the nearest that they may have, unless they are about that large already.
func (c *cacheSize) fitIn(bytes int64) {
	const leastPart = 16
	most := cacheBytes(c.runner.Groups().MemoryBytes())
	bytes, before := min(max(bytes, most/leastPart), most), c.bytes
	if bytes == before || bytes < most && bytes > before/2 && bytes < 2*before {
		return
	}
	c.bytes = bytes
	c.stores.ResizeCaches(bytes)
	c.host.GitCache.Resize(bytes / cachePerGitCache)
	if bytes < before {
		debug.FreeOSMemory()
	}
}

// A worker with this much memory free is not short of it, however much other programs have taken.
const ampleBytes = 1 << 30

// shareMemory tells admission how much memory is free, and keeps one tenant's sandboxes from taking what another's, or
// the worker, need.
func (w *worker) shareMemory(ctx context.Context) {
	groups := w.runner.Groups()
	claim := func(tenant string) cgroup.Claim {
		settings, _ := w.sequencer.Settings(ctx, 0) // it does not wait, so it cannot fail
		share := w.branchMemory.For(tenant)
		return cgroup.Claim{Weight: settings.Tenants[tenant].GetWeight(), HeapBytes: share.Held() + share.Listings().Held()}
	}
	var failed bool
	caches := &cacheSize{w, cacheBytes(groups.MemoryBytes())}
	outer := outerLimits{groups: groups, log: w.node.Log, changed: func(memory int64) {
		FitHeap(memory)
		w.fit(memory)
		caches.fitIn(caches.bytes)
	}}
	groups.TrimWith(func(keptBytes int64) {
		w.runner.TrimIdle(keptBytes)
		caches.fitIn(min(2*keptBytes, caches.bytes))
		goruntime.TrimHeapNow(keptBytes)
	})
	for rest := time.Duration(0); groups.Enabled() && sleep.For(ctx, rest); {
		outer.follow(ctx)
		var err error
		held := w.branchMemory.Used() + w.branchMemory.Listings().Used()
		if rest, err = groups.ShareMemory(held, claim); err != nil && !failed && ctx.Err() == nil {
			w.node.Log.Warn("cannot share memory among tenants", "error", err)
		}
		rest = sleep.OnBeat(rest, admission.TickInterval)
		if failed = err != nil; !failed {
			w.admission.SetMostMemory(groups.RoomBytes())
			w.admission.SetFreeMemory(groups.FreeBytes())
			w.spills.fitIn(groups.FreeBytes())
			// No run should be evicted to make room for the worker's garbage.
			goruntime.GrowAtMost(groups.SpareBytes() / 2)
			goruntime.TrimHeap(groups.FreeBytes() / 4)
			w.admission.SetScarce(groups.Scarce())
			caches.fitIn(max(groups.FreeBytes()/2, caches.bytes))
		}
		w.littleFree.Store(!failed && groups.FreeBytes() < min(groups.MemoryBytes()/16, ampleBytes))
	}
}

// FitHeap sizes the collector's target for a worker that has some bytes of memory. The rest is its sandboxes'.
func FitHeap(memory int64) { goruntime.FitMemory(memory / 8 * 5) }

// outerLimits keeps a worker within the limits of its container or unit, which may change.
type outerLimits struct {
	groups  *cgroup.Tree
	log     *slog.Logger
	changed func(memory int64)
	read    time.Time
	failed  bool
}

// follow reads the limits at most twice a second.
func (o *outerLimits) follow(ctx context.Context) {
	if time.Since(o.read) < time.Second/2 {
		return
	}
	o.read = time.Now()
	before := o.groups.MemoryBytes()
	err := o.groups.FollowLimits(o.read)
	if err != nil && !o.failed && ctx.Err() == nil {
		o.log.Warn("cannot follow the limits on this worker", "error", err)
	}
	o.failed = err != nil
	if after := o.groups.MemoryBytes(); after != before {
		o.log.Info("the limit on this worker's memory has changed", "bytes", after)
		o.changed(after)
	}
}
