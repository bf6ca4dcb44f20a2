// Package checksetup runs a tenant's set-up step before its checks, and keeps the results.
//
// The invariant: a check ends as it would if the step had just run on its own checkout, with an empty /cache.
// So a step starts with an empty folder, and each check has a copy of what it left there. A result goes only to a checkout
// on which its seen.Record holds, in a sandbox with the same programs. gostep.go has the one kind of step that needs less.
package checksetup

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

const (
	// mostResults bounds a tenant's results on one worker, and so the comparisons that a check makes.
	mostResults = 4
	// mostAge bounds how old the answers of a registry can be in a result.
	mostAge = 24 * time.Hour
	// mostWait bounds a check's wait for another's step, which may never end.
	mostWait = 2 * time.Minute
	// Go's builds are renewed once checks have used this many times the CPU that the last renewal did.
	workPerRenewal = 8
)

// A Step is the set-up of one check.
type Step struct {
	Tenant string
	Argv   []string
	// Sandbox returns a digest of all else that the step depends on, as that is now.
	Sandbox func() [sha256.Size]byte
	// Limit bounds the bytes of the tenant's results. Zero means the default.
	Limit uint64
	// Place is the check's own.
	Place
	// Apart calls a function with another like it, whose reads and writes count for nothing.
	Apart func(use func(Place) error) error
	// NewSpill returns an encrypted temporary file, since a step may write a secret to the workspace.
	NewSpill func() (branch.Spill, error)
	// Waiting is called before a wait for another check's step. It is nil if this check may not wait.
	Waiting func() (done func())
}

// A Place is where a step can run.
type Place struct {
	// Checkout has been used by no program yet.
	Checkout *branch.Checkout
	// Run runs a command there, with a folder as its /cache. The error is Exited if only the exit code was wrong.
	Run func(argv []string, cache string) (cpu time.Duration, err error)
}

// Exited says that a step's exit code was not 0.
type Exited struct {
	Why  error
	Code int
}

func (e Exited) Error() string { return e.Why.Error() }

// A Keeper has the results of one worker. It is safe for concurrent use.
type Keeper struct {
	Caches *buildcache.Caches

	// added counts the results that have been kept.
	added  atomic.Uint64
	roots  sync.Map // of *root, by path
	copies copies

	mu sync.Mutex
	// kept has each tenant's results, the last used first. They share nothing with another's.
	kept map[string][]*Result
	// running has the steps that others may wait for.
	running map[flight]chan struct{}
	// memories has what each tenant's checks have made by package.
	memories map[string]*memory
}

// A kind is what two steps must have in common, besides what they see.
type kind struct {
	tenant, command string
	sandbox         [sha256.Size]byte
}

// A flight stands for the steps that are likely to see the same: their checkouts first differ from a known record in the same way.
type flight struct {
	kind
	shown seen.Digest
}

// Prepare leaves a checkout as the step would, and returns the cache for its check. The caller must release that.
func (k *Keeper) Prepare(ctx context.Context, step *Step) (*Result, error) {
	waited := map[flight]bool{}
	for round := 0; ; round++ {
		added := k.added.Load()
		f := flight{kind: kind{step.Tenant, strings.Join(step.Argv, "\x00"), step.Sandbox()}}
		found, err := k.find(step.Checkout, &f)
		if err != nil {
			return nil, err
		}
		serves := found != nil && !found.lacksModules
		var ended <-chan struct{}
		isFirst := false
		if !serves || found.isDue() {
			ended, isFirst = k.board(f)
		}
		switch {
		case serves && !isFirst: // if it is due, it is being renewed
			if lent, err := found.lend(ctx, step); lent != nil || err != nil {
				return lent, err
			}
		case !isFirst && !waited[f] && step.Waiting != nil:
			found.Release(0)
			waited[f] = true
			if err := wait(ctx, step, ended); err != nil {
				return nil, err
			}
		case isFirst && round < mostResults && found == nil && k.added.Load() != added: // a step may have ended since the search
			k.land(f)
		default:
			if isFirst {
				defer k.land(f)
			}
			defer found.Release(0)
			return k.run(ctx, step, f.kind, found)
		}
	}
}

// run runs a step. earlier is nil, or a result of Go's that is to be renewed.
func (k *Keeper) run(ctx context.Context, step *Step, kind kind, earlier *Result) (*Result, error) {
	if argv, isGo := compileOnly(step.Argv); isGo {
		if compiled, err := k.compile(step, kind, argv, earlier); compiled != nil || err != nil {
			return compiled, err
		}
	}
	return k.make(ctx, step, kind)
}

// find returns the result that holds on a checkout, which the caller must release. If there is none, it says what the
// checkout showed to the last used of its kind.
func (k *Keeper) find(checkout *branch.Checkout, f *flight) (found *Result, err error) {
	k.mu.Lock()
	candidates := slices.DeleteFunc(slices.Clone(k.kept[f.tenant]), func(r *Result) bool { return r.kind != f.kind })
	for _, r := range candidates {
		r.users++
	}
	k.mu.Unlock()
	for i, r := range candidates {
		if found == nil && err == nil {
			var holds bool
			var shown seen.Digest
			if holds, shown, err = r.record.HoldsOn(checkout); holds || i == 0 {
				f.shown = shown
			}
			if holds {
				found = r
				continue
			}
		}
		r.Release(0)
	}
	return found, err
}

// board returns a channel that is closed when the flight's first step has ended. If that is the caller's, it must call land.
func (k *Keeper) board(f flight) (ended <-chan struct{}, isFirst bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.running == nil {
		k.running, k.kept, k.memories = map[flight]chan struct{}{}, map[string][]*Result{}, map[string]*memory{}
	}
	if isFirst = k.running[f] == nil; isFirst {
		k.running[f] = make(chan struct{})
	}
	return k.running[f], isFirst
}

func (k *Keeper) land(f flight) {
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.running[f])
	delete(k.running, f)
}

func wait(ctx context.Context, step *Step, ended <-chan struct{}) error {
	defer step.Waiting()()
	select {
	case <-ended:
	case <-time.After(mostWait):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// keep adds a result to its tenant's, and drops the longest unused that do not fit.
func (k *Keeper) keep(r *Result, step *Step) {
	most := k.Caches.Most(step.Limit)
	k.mu.Lock()
	r.users++
	r.expiry, r.usedAt = time.AfterFunc(mostAge, func() { k.drop(r) }), time.Now()
	all := slices.Concat([]*Result{r}, k.kept[step.Tenant])
	k.kept[step.Tenant] = slices.Clone(all)
	k.added.Add(1)
	k.mu.Unlock()
	for i, kept := range all {
		if most -= kept.bytes; most < 0 || i >= mostResults {
			k.drop(kept)
		}
	}
}

// touch makes a result the last used.
func (k *Keeper) touch(r *Result) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := k.kept[r.kind.tenant]
	if at := slices.Index(kept, r); at >= 0 {
		copy(kept[1:], kept[:at])
		kept[0], r.usedAt = r, time.Now()
	}
}

func (k *Keeper) drop(r *Result) {
	k.mu.Lock()
	at := slices.Index(k.kept[r.kind.tenant], r)
	if at >= 0 {
		k.kept[r.kind.tenant] = slices.Delete(k.kept[r.kind.tenant], at, at+1)
		r.expiry.Stop()
	}
	k.mu.Unlock()
	if at >= 0 {
		r.Release(0)
	}
}

// FitIn drops the longest unused results, of any tenant, until all take no more than the room that is free on the disk.
// They only save time.
func (k *Keeper) FitIn(free int64) {
	k.mu.Lock()
	all := slices.Concat(slices.Collect(maps.Values(k.kept))...)
	slices.SortFunc(all, func(x, y *Result) int { return y.usedAt.Compare(x.usedAt) })
	k.mu.Unlock()
	for _, r := range all {
		if free -= r.bytes + r.spareBytes(); free >= 0 {
			continue
		}
		if k.drop(r); r.onlyGo {
			k.forget(r.kind.tenant)
		}
	}
}
