// Package checksetup runs a tenant's set-up step before its checks, and keeps the results.
//
// The invariant: a check ends as it would if the step had just run on its own checkout, with an empty /cache.
// So a step starts with an empty folder, which never changes once it has ended, and checks get overlays on it. A result
// goes only to a checkout on which its seen.Record holds. gostep.go has the one kind of step that needs less.
package checksetup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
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
	// mostAge bounds how old the answers of a registry, or the worker's own programs, can be in a result.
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
type Exited struct{ Why error }

func (e Exited) Error() string { return e.Why.Error() }

// A Keeper has the results of one worker. It is safe for concurrent use.
type Keeper struct {
	Caches *buildcache.Caches

	// added counts the results that have been kept.
	added atomic.Uint64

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

// A Result is what a step has left.
type Result struct {
	keeper *Keeper
	kind   kind
	// Cache is the folder that was its /cache, or empty for none. No program may write to it.
	Cache string
	// writes is a folder for the bytes of the files that it wrote to the checkout.
	writes string
	record *seen.Record
	bytes  int64
	expiry *time.Timer
	// onlyGo says that only Go's own tools have written to Cache.
	onlyGo bool

	// The keeper's lock guards these. users counts the keeper too, while it keeps the result.
	users int
	// credit is the CPU that checks may yet use before Go's builds are renewed.
	credit time.Duration
}

// Prepare leaves a checkout as the step would, and returns the cache for its check. The caller must release that.
func (k *Keeper) Prepare(ctx context.Context, step *Step) (*Result, error) {
	goCommand, isGo := compileOnly(step.Argv)
	waited := map[flight]bool{}
	for round := 0; ; round++ {
		added := k.added.Load()
		f := flight{kind: kind{step.Tenant, strings.Join(step.Argv, "\x00"), step.Sandbox()}}
		nearest, holds, err := k.find(step.Checkout, &f)
		if err != nil {
			return nil, err
		}
		if holds && (!isGo || !nearest.isDue()) {
			return nearest.redo(step.Checkout)
		}
		ended, isFirst := k.board(f)
		if holds && !isFirst { // it is being renewed
			return nearest.redo(step.Checkout)
		}
		if !isFirst && !waited[f] && step.Waiting != nil {
			nearest.Release(0)
			waited[f] = true
			if err := wait(ctx, step, ended); err != nil {
				return nil, err
			}
			continue
		}
		if isFirst && round < mostResults && !holds && k.added.Load() != added { // a step may have ended since the search
			k.land(f)
			nearest.Release(0)
			continue
		}
		if isFirst {
			defer k.land(f)
		}
		defer nearest.Release(0)
		made := &Result{keeper: k, kind: f.kind, users: 1, onlyGo: isGo}
		if made.Cache, err = k.Caches.NewFolder(); err == nil && isGo {
			return made.compile(step, goCommand, nearest, holds)
		} else if err == nil {
			err = made.make(step)
		}
		return made.unless(err)
	}
}

// find returns the result that holds on a checkout, or else the last used of its kind, and says what the checkout
// showed to that one. The caller must release it.
func (k *Keeper) find(checkout *branch.Checkout, f *flight) (nearest *Result, holds bool, err error) {
	k.mu.Lock()
	candidates := slices.DeleteFunc(slices.Clone(k.kept[f.tenant]), func(r *Result) bool { return r.kind != f.kind })
	for _, r := range candidates {
		r.users++
	}
	k.mu.Unlock()
	for _, r := range candidates {
		if r.isGone() { // an operator has freed the room
			k.drop(r)
		} else if !holds && err == nil {
			var shown seen.Digest
			if holds, shown, err = r.record.HoldsOn(checkout); holds || nearest == nil {
				nearest, r, f.shown = r, nearest, shown
			}
		}
		r.Release(0)
	}
	if err != nil {
		nearest.Release(0)
		return nil, false, err
	}
	return nearest, holds, nil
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

// unless releases a result if there is an error.
func (r *Result) unless(err error) (*Result, error) {
	if err != nil {
		r.Release(0)
		return nil, err
	}
	return r, nil
}

// make runs a step on the check's own checkout, and keeps the result if that can serve another.
func (r *Result) make(step *Step) (err error) {
	step.Checkout.Observe()
	if _, err := step.Run(step.Argv, r.Cache); err != nil {
		return err
	}
	if r.record, err = seen.Take(step.Checkout); err == nil && r.record != nil {
		r.keeper.keep(r, step)
	}
	return err
}

// compile is make for a step that only compiles Go. It starts from an earlier result, if there is one.
// It runs apart, so that the check does not meet every other run for having read the whole project.
func (r *Result) compile(step *Step, argv []string, earlier *Result, sameModules bool) (*Result, error) {
	err := step.Apart(func(place Place) (err error) {
		if earlier != nil {
			if err := buildcache.SeedGo(earlier.Cache, r.Cache, sameModules); err != nil {
				return err
			}
		}
		place.Checkout.Observe()
		r.credit, err = place.Run(argv, r.Cache)
		if _, exited := errors.AsType[Exited](err); err != nil && !exited {
			return err
		}
		// A tree that does not compile has not used all that others need.
		if err := buildcache.SealGo(r.Cache, err == nil); err != nil {
			return err
		}
		r.record, err = moduleRecord(place.Checkout)
		return err
	})
	if err != nil {
		return r.unless(err)
	}
	if earlier != nil {
		r.credit *= workPerRenewal
	}
	if sameModules {
		r.keeper.drop(earlier)
	}
	r.keeper.keep(r, step)
	holds, _, err := r.record.HoldsOn(step.Checkout)
	if err == nil && !holds { // the trunk's modules have just changed, and the check does without
		r.Release(0)
		return &Result{keeper: r.keeper, users: 1}, nil
	}
	return r.unless(err)
}

func (r *Result) writesPath() string { return filepath.Join(r.writes, "bytes") }

func (r *Result) saveWrites(checkout *branch.Checkout) (err error) {
	if r.writes, err = r.keeper.Caches.NewFolder(); err != nil {
		return err
	}
	file, err := os.Create(r.writesPath())
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	return cmp.Or(r.record.SaveWrites(checkout, buffered), buffered.Flush(), file.Close())
}

// keep adds a result to its tenant's, and drops the longest unused that do not fit.
func (k *Keeper) keep(r *Result, step *Step) {
	bytes, most := k.Caches.Measure(r.Cache, step.Limit)
	if r.bytes = bytes + r.record.WrittenBytes(); r.bytes > most || step.Sandbox() != r.kind.sandbox || r.saveWrites(step.Checkout) != nil {
		return // the next check runs the step again
	}
	k.mu.Lock()
	r.users++
	r.expiry = time.AfterFunc(mostAge, func() { k.drop(r) })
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

func (r *Result) isGone() bool {
	_, cacheErr := os.Stat(r.Cache)
	_, writesErr := os.Stat(r.writesPath())
	return cacheErr != nil || writesErr != nil
}

func (r *Result) isDue() bool {
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	return r.credit <= 0
}

// redo gives a checkout the step's writes, and makes the result the last used.
func (r *Result) redo(checkout *branch.Checkout) (*Result, error) {
	r.keeper.mu.Lock()
	kept := r.keeper.kept[r.kind.tenant]
	if at := slices.Index(kept, r); at > 0 {
		copy(kept[1:], kept[:at])
		kept[0] = r
	}
	r.keeper.mu.Unlock()
	file, err := os.Open(r.writesPath())
	if err == nil {
		err = r.record.Redo(checkout, file)
	}
	return r.unless(err)
}

// Release says that a check has ended, and what CPU it used. The result may be nil.
func (r *Result) Release(cpu time.Duration) {
	if r == nil {
		return
	}
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	r.credit -= cpu
	r.users--
	for _, folder := range []string{r.Cache, r.writes} {
		if r.users == 0 && folder != "" {
			r.keeper.Caches.Discard(folder)
		}
	}
}
