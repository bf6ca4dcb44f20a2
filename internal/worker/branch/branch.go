// Package branch records what one attempt reads and changes.
//
// A Branch is a snapshot with the attempt's own changes on top. The typed calls (agent.Calls) and the file
// system calls (FS) work on the same table of paths, so they see each other's changes, and whatever either
// one is served is recorded before it is returned. Seal turns the table into net effects.
//
// The invariant is that everything served so far is true at Version, and is proved by a recorded key.
// That is what makes validation sound, and what lets the snapshot advance.
//
// One lock covers each call, so none sees the snapshot move under it. A call that only reads gives it up while it
// waits for a store: see query.
// The package starts no goroutine and reads no clock of its own.
package branch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// World is everything outside a branch.
type World interface {
	// At returns the snapshot at a version.
	At(version uint64) Snapshot
	// Settings returns a configuration that is at least as new as every version that the branch was given.
	Settings() *Settings
	Now() time.Time
	// NewLock returns a lock that may be held while a call to the world blocks.
	NewLock() sync.Locker
	// NewSpill returns an empty temporary file.
	NewSpill() (Spill, error)
	// Failed hears, once, why the branch can serve no more. It must not call the branch.
	Failed(cause error)
}

// Options say whose branch it is, and where it starts.
type Options struct {
	Version uint64
	Tenant  *api.Tenant
	// Operator lifts the tenant's path prefixes, and the privacy of mailboxes and context keys.
	Operator bool
	// Tenants are those that existed when the run began, which give mailboxes' names their meaning. Nil means the current ones.
	Tenants map[string]*api.Tenant
	// UsesMailbox, if set, hears of each of Effects.OwnMailboxes when it is first used.
	UsesMailbox func(ctx context.Context, name string) error
	// WriteTimes, if set, is shared by all the branches of a worker.
	WriteTimes *filetime.Issuer
	// Resumes says that the branch will be loaded from a saved one, which may be older than the leader remembers.
	Resumes bool
	// Open says that nobody could make the branch's changes again from the start.
	Open bool
	// RepairsByCommand says that a conflict is left to a command, in a new sandbox.
	RepairsByCommand bool
	// DryRun says that the branch will not be submitted.
	DryRun bool
	// RunsChecks says that the checks of merge rules will be run. Otherwise files under those rules do not merge.
	RunsChecks bool
	// Oversize lets the effects pass the limits of one commit, for a caller that will Split them.
	Oversize bool
	// MaxReads is how many keys the run may read. Zero means no quota.
	MaxReads int
	// Counted, if set, has the keys that the run's attempts have read so far. The branch adds its own.
	Counted map[keys.Key]struct{}
	Guard   Guard
	// Memory bounds what all the tenant's branches hold together.
	Memory memorypool.Share
	// AwaitMemory, if set, lets a moment pass after Memory has refused, and reports whether to ask again.
	AwaitMemory func() bool
	// Charge, if set, hears of the CPU time spent parsing, diffing and merging.
	Charge func(time.Duration)
	// Searches, if set, answers searches of the snapshot.
	Searches search.Source
}

// Branch is one attempt's private view of the workspace. It is safe for concurrent use.
type Branch struct {
	ctx     context.Context
	world   World
	options Options
	rules   access.Rules
	started int64 // the modification time of directories, until the branch changes them

	mu           sync.Locker
	failure      error
	sealed       *Effects
	moving       atomic.Bool // see SetMoving
	verdict      sync.Locker // see AwaitVerdict
	releaseCalls func()      // of the last AwaitVerdict
	// repository supplies the files under GitDir. It may be nil.
	repository Repository
	// lostWrite is set once the seal has refused a write whose program cannot be told.
	lostWrite bool
	// granted has the files that a check's branch may change outside its tenant's prefixes.
	granted map[string]bool
	// checking is set on a branch that ForCheck made, and leftOut is what was scratch in the one before.
	checking bool
	leftOut  Ignored
	mirror   atomic.Pointer[Mirror]
	left     atomic.Pointer[leftTraits]
	notices  []string // paths that the mirror is yet to hear of

	caller
	// disturbances counts the moves of the snapshot, and the calls other than queries.
	disturbances uint64

	view
	overlay
	readSet

	data   data
	space  space
	guard  guardState
	pauses pauses
	times  times
	sights Sights

	old oldFiles
	// droppedBy has, for each file whose change was dropped, the version that the branch was moving to.
	droppedBy map[string]uint64

	debts
	looks      uint64 // see Looks
	beganStale bool   // from a snapshot, as any new attempt would
	repairs    bool   // it will settle a conflict by itself
	refreshes  bool   // the agent has asked for one
}

var _ agent.Calls = (*Branch)(nil)

// New returns a branch with no changes. Its calls fail once ctx ends. The caller must Close it.
func New(ctx context.Context, world World, options Options) *Branch {
	now := world.Now()
	b := &Branch{ctx: ctx, world: world, options: options, mu: world.NewLock()}
	b.rules = access.Rules{Tenant: options.Tenant, Operator: options.Operator}
	b.space = space{world: world, limit: spaceLimit(options.Tenant), share: options.Memory, await: options.AwaitMemory}
	b.guard = guardState{Guard: options.Guard, checked: now}
	b.moveTo(options.Version)
	b.takeHanded()
	if b.clear(); options.RepairsByCommand {
		b.leaveSecond()
	}
	return b
}

// clear forgets every read and change.
func (b *Branch) clear() {
	b.overlay, b.readSet = newOverlay(), readSet{}
	b.data = data{space: &b.space, oversize: b.options.Oversize}
	b.debts, b.times, b.droppedBy = debts{}, times{}, nil
	b.space.retained, b.space.values, b.space.names, b.space.searches, b.space.dropped = 0, 0, 0, 0, 0
	now := b.world.Now()
	b.pauses, b.times.View = pauses{began: now, lastKey: now}, filetime.Begin(now.UnixNano(), b.version)
	b.started = now.UnixNano()
}

// Version returns the version at which everything that the branch has served is true.
func (b *Branch) Version() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.version
}

// Close frees the branch's memory and temporary file. Every later call fails.
func (b *Branch) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure == nil {
		b.failure = errOver
	}
	b.space.close()
}

var (
	errOver   = fmt.Errorf("the attempt is over: %w", syscall.ESTALE)
	errSealed = fmt.Errorf("the branch has been submitted: %w", syscall.ESTALE)
)

// enter starts a call. The caller must leave, even after an error.
func (b *Branch) enter(program func() string) error {
	b.lockForCall()
	return b.beginCall(program)
}

// beginCall is enter for a caller that has the lock.
func (b *Branch) beginCall(program func() string) error {
	b.program = program
	if tenant := b.world.Settings().Tenants[b.options.Tenant.GetName()]; tenant != nil {
		b.rules.Tenant = tenant // its prefixes bind from when they are set
	}
	b.rules.OwnsGitDir = b.ownsGitDir()
	return b.refusal()
}

// refusal returns why the branch takes no call, or nil if it does.
func (b *Branch) refusal() error {
	switch {
	case b.failure != nil:
		return b.failure
	case b.sealed != nil:
		return errSealed
	case b.ctx.Err() != nil:
		return errOver
	}
	return nil
}

func (b *Branch) leave() {
	if !b.mayUnlock {
		b.disturbances++
	}
	b.caller = caller{}
	b.space.repay()
	b.mu.Unlock()
}

// call runs body as one call on a path or key.
func call[T any](b *Branch, program func() string, verb, name string, body func() (T, error)) (result T, err error) {
	defer b.leave()
	if err = b.enter(program); err == nil {
		counted := len(b.options.Counted)
		b.interruptible = true
		result, err = body()
		if total := len(b.options.Counted); total > counted && total > b.options.MaxReads {
			result, err = *new(T), b.passQuota(name)
		}
	}
	if err != nil {
		err = &fs.PathError{Op: verb, Path: name, Err: err}
	}
	return result, err
}

// do is call for a body with no result.
func (b *Branch) do(program func() string, verb, name string, body func() error) error {
	_, err := call(b, program, verb, name, func() (struct{}, error) { return struct{}{}, body() })
	return err
}

// fail ends the branch. An agent that ignored a failed read must not go on to commit.
func (b *Branch) fail(cause error) error {
	if b.failure == nil {
		b.failure = cause
		b.world.Failed(cause)
	}
	return b.failure
}

// Errno returns the errno that stands for an error of this package: 0 for nil, and EIO if it has none.
func Errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return syscall.EIO
}

// withErrno gives an error an errno, and keeps its message.
func withErrno(err error, errno syscall.Errno) error {
	if err == nil {
		return nil
	}
	return errnoError{err, errno}
}

type errnoError struct {
	error
	errno syscall.Errno
}

func (e errnoError) Unwrap() []error { return []error{e.error, e.errno} }
