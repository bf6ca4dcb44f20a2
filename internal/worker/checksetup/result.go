package checksetup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// A Result is what a step has left.
type Result struct {
	keeper *Keeper
	kind   kind
	// Cache is the folder for /cache. It is the check's own, unless IsShared.
	Cache string
	// writes has the bytes of the files that the step made in the checkout, if there are any.
	writes branch.Spill
	record *seen.Record
	bytes  int64
	expiry *time.Timer
	// copiedBytes is its part of the keeper's copies.
	copiedBytes int64
	// onlyGo says that only Go's own tools have written to Cache, and lacksModules that they could not fetch all of those.
	onlyGo, lacksModules bool

	// The keeper's lock guards these. users counts the keeper too, while it keeps the result.
	users int
	// credit is the CPU that checks may yet use before Go's builds are renewed.
	credit time.Duration
	usedAt time.Time
	spare  *spare
}

// IsShared reports whether no program may write to the result's Cache.
func (r *Result) IsShared() bool { return r.onlyGo }

func (k *Keeper) newResult(kind kind, cache string) *Result {
	return &Result{keeper: k, kind: kind, Cache: cache, users: 1}
}

// unless releases a result if there is an error.
func (r *Result) unless(err error) (*Result, error) {
	if err != nil {
		r.Release(0)
		return nil, err
	}
	return r, nil
}

// make runs a step on the check's own checkout, and keeps a copy of the result if that can serve another.
func (k *Keeper) make(ctx context.Context, step *Step, kind kind) (*Result, error) {
	cache, err := k.Caches.NewFolder()
	if err != nil {
		return nil, err
	}
	own := k.newResult(kind, cache)
	step.Checkout.Observe()
	if _, err := step.Run(step.Argv, cache); err != nil {
		return own.unless(err)
	}
	record, err := seen.Take(step.Checkout)
	if err == nil && record.CanRedo() {
		k.keepCopy(ctx, step, own, record)
	}
	return own.unless(err)
}

// keepCopy does nothing if the copy does not fit or cannot be made. The next check then runs the step again.
func (k *Keeper) keepCopy(ctx context.Context, step *Step, of *Result, record *seen.Record) {
	bytes, most := k.Caches.Measure(of.Cache, step.Limit)
	most = min(most, k.Caches.Free()/2)
	if bytes += record.WrittenBytes(); bytes > most || !of.IsCurrent(step) {
		return
	}
	cache, err := k.Caches.Clone(ctx, of.Cache, most)
	copied := k.newResult(of.kind, cache)
	defer copied.Release(0)
	if copied.record, copied.bytes = record, bytes; err == nil && copied.saveWrites(step) == nil {
		k.keep(copied, step)
	}
}

func (r *Result) saveWrites(step *Step) error {
	if r.record.WrittenBytes() == 0 {
		return nil
	}
	writes, err := step.NewSpill()
	if err != nil {
		return err
	}
	r.writes = writes
	buffered := bufio.NewWriterSize(io.NewOffsetWriter(writes, 0), 1<<20)
	return cmp.Or(r.record.SaveWrites(step.Checkout, buffered), buffered.Flush())
}

// compile is make for a step that only compiles Go. It starts from an earlier result that has the same modules, if it is
// given one: Go knows a module's files only by its path and version. It runs apart, so that the check does not meet every
// other run for having read the whole project. It returns nil if the step must run as any other does.
func (k *Keeper) compile(step *Step, kind kind, argv []string, earlier *Result) (*Result, error) {
	cache, err := k.Caches.NewFolder()
	if err != nil {
		return nil, err
	}
	r := k.newResult(kind, cache)
	r.onlyGo = true
	err = step.Apart(func(place Place) error { return r.compileIn(place, argv, earlier) })
	if exited, ok := errors.AsType[Exited](err); ok && exited.Code == gotool.NotHereCode {
		r.Release(0)
		return nil, nil
	} else if err != nil {
		return r.unless(err)
	}
	if earlier != nil {
		k.drop(earlier)
	}
	var most int64
	if r.bytes, most = k.Caches.Measure(cache, step.Limit); r.bytes <= most && r.IsCurrent(step) {
		k.keep(r, step)
	}
	holds, _, err := r.record.HoldsOn(step.Checkout)
	if err == nil && !holds { // the trunk's modules have just changed
		r.Release(0)
		return nil, nil
	}
	return r.unless(err)
}

func (r *Result) compileIn(place Place, argv []string, earlier *Result) (err error) {
	if earlier != nil {
		if err := buildcache.SeedGo(earlier.Cache, r.Cache); err != nil {
			return err
		}
	}
	place.Checkout.Observe()
	r.credit, err = place.Run(argv, r.Cache)
	if exited, ok := errors.AsType[Exited](err); err != nil && (!ok || exited.Code == gotool.NotHereCode) {
		return err
	}
	if earlier != nil {
		r.credit *= workPerRenewal
	}
	_, absent := os.Lstat(filepath.Join(r.Cache, lackingMark))
	r.lacksModules = absent == nil
	// A tree that does not compile has not used all that others need.
	if err := buildcache.SealGo(r.Cache, err == nil); err != nil {
		return err
	}
	r.record, err = moduleRecord(place.Checkout)
	return err
}

func (r *Result) isDue() bool {
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	return r.onlyGo && r.credit <= 0
}

// lend gives a check what a kept result stands for, in place of that. It returns nil if the result is of no more use.
func (r *Result) lend(ctx context.Context, step *Step) (*Result, error) {
	k := r.keeper
	if k.touch(r); r.onlyGo {
		return r, nil
	}
	own, err := r.copyCache(ctx, step)
	if err != nil {
		if ctx.Err() == nil {
			k.drop(r)
		}
		r.Release(0)
		return nil, context.Cause(ctx)
	}
	return own.unless(r.record.Redo(step.Checkout, loan{r.writes, sync.OnceFunc(func() { r.Release(0) })}))
}

// A loan is a result's writes, for as long as a branch may read them.
type loan struct {
	io.ReaderAt
	end func()
}

func (l loan) Close() error {
	l.end()
	return nil
}

// Release says that a check has ended, and what CPU it used. The result may be nil.
func (r *Result) Release(cpu time.Duration) {
	if r == nil {
		return
	}
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	r.credit -= cpu
	if r.users--; r.users > 0 {
		return
	}
	r.keeper.copies.remove(r.copiedBytes, 0)
	if r.spare != nil {
		go r.spare.discard(r.keeper.Caches)
	}
	if r.Cache != "" {
		r.keeper.Caches.Discard(r.Cache)
	}
	if r.writes != nil {
		_ = r.writes.Close() // it is a temporary file
	}
}
