package cgroup

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"
)

// Sharing memory
//
// When memory runs out the kernel kills the largest process, whoever's it is, and scratch files count for nothing in
// that choice. So memory is not let run out. It is short once tenants hold eight times what is still free, and then the
// tenant that holds the most for its weight loses its largest sandbox. No other tenant can be further over its share.
//
// The rule names no size. It gives a lone tenant eight ninths of whatever the worker's own heap and the machine's other
// programs leave, and of several workers on one machine, the one whose tenants hold the most is short first.
//
// What serves no run goes first: idle sandboxes, the worker's caches, and what ended sandboxes have left. Freeing those
// takes time, so they are cut down to a part of what is free each time that this falls, from long before it is short.
//
// A program can take memory faster than a worker is sure to notice, so the kernel enforces two limits behind the rule.
// A tenant past its share may not take the last sixteenth: what the kernel then kills is that tenant's. And at the
// limit on all sandboxes together the kernel kills nothing, but has them wait: see limitAll.

const (
	heldPerFree = 8
	// While tenants hold under a quarter of what is free, they are not told apart.
	calmFreePerHeld = 4
	// Past that, each thing that serves no run may hold a quarter of what is free.
	freePerIdle = 4
	// fillRate is about the most bytes that one core can take in a second.
	fillRate                  = 4 << 30
	shortestRest, longestRest = 10 * time.Millisecond, 250 * time.Millisecond
)

// A Claim is what the worker knows of a tenant.
type Claim struct {
	Weight uint32
	// HeapBytes is what the tenant's runs hold inside the worker.
	HeapBytes int64
}

// A holder is one tenant's part in one round.
type holder struct {
	*Tenant
	sandboxes      []*Sandbox
	weight         float64
	inGroup, bytes int64
	// sizes has the sandboxes that are not yet evicted. It is nil until the tenant is in line to lose one.
	sizes map[*Sandbox]int64
}

// ShareMemory evicts sandboxes if memory is short. It must be called again after rest, and by one goroutine only.
// heapBytes is the sum of all claims'.
func (t *Tree) ShareMemory(heapBytes int64, claim func(tenant string) Claim) (rest time.Duration, err error) {
	held, free, err := t.room()
	if err == nil && t.trimIsDue(held+heapBytes, free) {
		t.trim(free/freePerIdle, claim)
		held, free, err = t.room()
		t.trimmedAt = free
	}
	if err != nil {
		return longestRest, err
	}
	t.freeBytes.Store(free)
	t.roomBytes = held + free
	held += heapBytes
	rest = time.Duration(float64(free-held/heldPerFree) / fillRate / float64(runtime.NumCPU()) * float64(time.Second))
	rest = min(max(rest, shortestRest), longestRest)
	calm := held < free/calmFreePerHeld
	if calm && !t.limited {
		return rest, nil
	}
	holders := t.holders(claim)
	evict(holders, held, free)

	var weights float64
	for _, h := range holders {
		if len(h.sandboxes) > 0 {
			weights += h.weight
		}
	}
	last := (held + free) / 16
	for _, h := range holders {
		limit := int64(unlimited)
		if !calm && len(h.sandboxes) > 0 {
			limit = max(int64(float64(held+free-last)*h.weight/weights), h.inGroup+max(free-last, 0))
		}
		err = errors.Join(err, h.limitMemory(limit))
	}
	t.limited = !calm || err != nil
	return rest, err
}

// TrimWith gives ShareMemory a way to free the worker's idle sandboxes and its caches, each down to some bytes.
// trim must return only once that is done. Only ShareMemory's goroutine may call this.
func (t *Tree) TrimWith(trim func(keptBytes int64)) { t.trimIdle = trim }

func (t *Tree) trimIsDue(held, free int64) bool {
	if held < free/calmFreePerHeld {
		t.trimmedAt = unlimited
		return false
	}
	t.trimmedAt = max(t.trimmedAt, free)
	return free < t.trimmedAt/4*3 || held > heldPerFree*free
}

func (t *Tree) trim(keptBytes int64, claim func(string) Claim) {
	if t.trimIdle != nil {
		t.trimIdle(keptBytes)
	}
	holders := t.holders(claim)
	inSandboxes, left := map[*holder]int64{}, int64(0)
	for _, h := range holders {
		for _, s := range h.sandboxes {
			inSandboxes[h] += t.version.held(s.path(memory, ""))
		}
		left += max(h.inGroup-inSandboxes[h], 0)
	}
	for _, h := range holders {
		// A tenant's own programs might not fit under the low limit, and the kernel frees its leftovers for those anyway.
		if left > keptBytes && inSandboxes[h] < h.inGroup/2 {
			limit := cmp.Or(h.memoryLimit, unlimited)
			left -= h.dropLeftovers(inSandboxes[h])
			t.limited = true
			_ = h.limitMemory(limit) // ShareMemory tries again
		}
	}
}

// RoomBytes returns what sandboxes held and could have taken when ShareMemory last looked. Only its goroutine may ask.
func (t *Tree) RoomBytes() int64 { return t.roomBytes }

// SpareBytes returns how much of what was then free could be taken before memory is short. Only its goroutine may ask.
func (t *Tree) SpareBytes() int64 { return t.FreeBytes() - (t.roomBytes-t.FreeBytes())/heldPerFree }

// FreeBytes returns how much more memory sandboxes could have taken when ShareMemory last looked.
func (t *Tree) FreeBytes() int64 { return t.freeBytes.Load() }

// Scarce reports whether ShareMemory last had to tell tenants apart. Only its goroutine may ask.
func (t *Tree) Scarce() bool { return t.limited }

func (t *Tree) holders(claim func(string) Claim) (holders []*holder) {
	t.mu.Lock()
	for _, tenant := range t.tenants {
		holders = append(holders, &holder{Tenant: tenant, sandboxes: slices.Collect(maps.Keys(tenant.sandboxes))})
	}
	t.mu.Unlock()
	for _, h := range holders {
		c := claim(h.name)
		h.weight, h.inGroup = float64(max(c.Weight, 1)), t.version.held(h.path(memory))
		h.bytes = h.inGroup + c.HeapBytes
	}
	return holders
}

// evict ends sandboxes until memory will no longer be short once they are gone. Those that are spare go first, and then the confined.
func evict(holders []*holder, held, free int64) {
	release := func(h *holder, bytes int64) { h.bytes, held, free = h.bytes-bytes, held-bytes, free+bytes }
	isSpare := func(s *Sandbox) bool { return s.isSpare != nil && s.isSpare() }
	isConfined := func(s *Sandbox) bool { return s.confined.Load() }
	if held > heldPerFree*free && (evictThose(isSpare, holders, held, free) || evictThose(isConfined, holders, held, free)) {
		return // the next round measures what that has freed
	}
	for len(holders) > 0 && held > heldPerFree*free {
		h := slices.MaxFunc(holders, func(a, b *holder) int { return cmp.Compare(float64(a.bytes)/a.weight, float64(b.bytes)/b.weight) })
		if h.sizes == nil {
			h.sizes = map[*Sandbox]int64{}
			var inSandboxes int64
			for _, s := range h.sandboxes {
				size := h.tree.version.held(s.path(memory, ""))
				if inSandboxes += size; s.Evicted() {
					release(h, size)
				} else {
					h.sizes[s] = size
				}
			}
			release(h, h.dropLeftovers(inSandboxes))
			continue
		}
		if len(h.sizes) == 0 {
			return // what it holds is on its way out, and nobody else is to pay for that
		}
		largest := slices.MaxFunc(slices.Collect(maps.Keys(h.sizes)), func(a, b *Sandbox) int { return cmp.Compare(h.sizes[a], h.sizes[b]) })
		largest.evict()
		release(h, h.sizes[largest])
		delete(h.sizes, largest)
	}
}

// evictThose ends some kind of sandboxes, largest first, until memory will no longer be short once they are gone.
// It reports whether it ended any, or those on their way out are enough.
func evictThose(isOfKind func(*Sandbox) bool, holders []*holder, held, free int64) (settled bool) {
	sizes := map[*Sandbox]int64{}
	for _, h := range holders {
		for _, s := range h.sandboxes {
			if !isOfKind(s) {
				continue
			}
			if size := h.tree.version.held(s.path(memory, "")); s.Evicted() {
				held, free = held-size, free+size
			} else {
				sizes[s] = size
			}
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(sizes), func(a, b *Sandbox) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		if held > heldPerFree*free {
			s.evict()
			held, free, settled = held-sizes[s], free+sizes[s], true
		}
	}
	return settled || held <= heldPerFree*free
}

func (s *Sandbox) evict() {
	s.evicted.Store(true)
	s.kill()
}

// dropLeftovers has the kernel free what sandboxes that are gone have left charged to a tenant, which no eviction would.
// That is its cache of names. It returns the bytes freed, and leaves a low limit that the caller must replace.
func (h *holder) dropLeftovers(inSandboxes int64) (freed int64) {
	for left := h.inGroup - inSandboxes; left > h.inGroup/16; left = h.inGroup - inSandboxes {
		// The other half is what a program that is growing meanwhile takes its memory from.
		_ = h.limitMemory(h.inGroup - left/2) // what has been freed is measured
		gained := h.inGroup - h.tree.version.held(h.path(memory))
		if gained < left/4 {
			break
		}
		h.inGroup, freed = h.inGroup-gained, freed+gained
	}
	return freed
}
