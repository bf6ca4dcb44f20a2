// Package openbranch is a worker's side of a run that is driven from outside.
//
// All that a caller's progress depends on is here, and nothing at a gateway: which commands have started, how much input
// each has taken, the output that has not been acknowledged, and the answer to each request to commit. So any call
// may be repeated, through any gateway, and has its effect once.
package openbranch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/supervisor"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// hold is how long a call waits for news.
	hold = 5 * time.Second
	// maxCalls bounds the commands of one branch, and its requests to commit. Each is remembered until the run ends.
	maxCalls = 1 << 16

	program = confine.BinaryDir + "/branchyard"
)

// ErrEnded means that the run is over.
var ErrEnded = errors.New("the run has ended")

// Branch is one open branch. It is safe for concurrent use.
type Branch struct {
	// Abandon ends the run as closed, while it has no supervisor to do that. It is set before the first call.
	Abandon func()
	// Extend adds to the run's time limit. It is set before the first call.
	Extend func(ctx context.Context, more time.Duration) (time.Duration, error)

	socketOnly bool
	still      sync.Mutex // see pauseInTurn. It is taken before mu

	mu      sync.Mutex
	changed chan struct{} // closed, and replaced, whenever a field changes
	link    *link         // nil while no supervisor runs

	commands map[string]*command
	exited   []*command // those that still have output, oldest first
	unread   int        // the size of that output

	commits  map[string]*commit
	pending  *commit
	conflict *api.BranchConflict // the latest
	// No command has started since that conflict.
	unrepaired bool
	hearing    hearing

	worked        bool // a command has started since the branch was last fresh
	untold        bool // no caller has heard of the latest conflict
	closed, ended bool

	began      bool              // it has had a supervisor
	extensions map[string]uint32 // the limit that each call gave, in milliseconds
	extending  bool

	move       *move
	moving     bool   // it is on its way from or to another worker, and answers no call
	moveNotice string // for the next command's caller
}

// A commit is one request to commit, which any number of calls may wait for.
type commit struct {
	message string
	mends   bool
	lost    bool
	answer  *api.BranchConflict // the last that this worker gave
}

// New returns the branch for a run, and makes the supervisor that run's agent.
func New(spec *api.RunSpec, movesHere bool) *Branch {
	spec.Command = []string{program, supervisor.Command}
	if len(spec.RepairCommand) == 0 {
		spec.RepairCommand = spec.Command
	}
	return &Branch{
		changed: make(chan struct{}), commands: map[string]*command{}, commits: map[string]*commit{},
		extensions: map[string]uint32{}, moving: movesHere, socketOnly: spec.SocketOnly,
	}
}

// End answers every call with ErrEnded.
func (b *Branch) End() { b.update(func() { b.ended = true }) }

// Drive answers a call. Any error but ErrEnded is the caller's fault.
func (b *Branch) Drive(ctx context.Context, request *pb.Drive) (reply *api.BranchReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	b.mu.Lock()
	defer b.mu.Unlock()
	here := func() bool { return !b.moving }
	switch reply = new(api.BranchReply); {
	case !b.await(ctx, here):
	case request.GetExtend() != nil:
		err = b.extend(ctx, request.GetExtend(), reply)
	case request.GetExec() != nil:
		err = b.exec(ctx, request.GetExec(), reply)
	case request.GetInput() != nil:
		err = b.input(ctx, request.GetInput(), reply)
	case request.GetCommit() != nil:
		err = b.commit(ctx, request.GetCommit(), reply)
		b.await(ctx, func() bool { return !b.hearing.due }) // a running command may be set to repair at once
	case request.GetClose() != nil:
		if b.closed = true; b.link == nil && b.pending == nil && !b.worked {
			b.Abandon()
		}
		b.notify()
		b.await(ctx, func() bool { return false })
	}
	if !b.await(ctx, here) { // the next worker may know nothing of what the reply says
		reply, err = new(api.BranchReply), nil
	}
	if b.ended {
		return nil, ErrEnded
	}
	return reply, err
}

func (b *Branch) commit(ctx context.Context, request *api.CommitRequest, reply *api.BranchReply) error {
	if request.Heard {
		return b.confirm(request.Call, reply)
	}
	if b.commits[request.Call] == nil && !b.closed {
		if len(b.commits) == maxCalls {
			return fmt.Errorf("a branch may be asked to commit %d times at most", maxCalls)
		}
		if b.pending == nil {
			b.pending = &commit{message: request.Message, mends: request.Mends}
			b.notify()
		}
		b.commits[request.Call] = b.pending
	}
	if asked := b.commits[request.Call]; b.await(ctx, func() bool { return asked != nil && asked.lost }) && ctx.Err() == nil {
		if reply.Conflict, asked.answer = b.conflict, b.conflict; !request.Confirms {
			b.hear(false)
		}
	}
	return nil
}

// lose records a conflict, and answers the pending commit with it.
func (b *Branch) lose(conflict *api.BranchConflict) {
	b.conflict, b.unrepaired, b.worked = conflict, true, b.worked && !conflict.Restarted
	if b.untold = true; b.pending != nil {
		*b.pending, b.pending = commit{lost: true}, nil
	}
	b.notify()
}

// await waits until a condition holds, and reports whether it does. The lock is held before and after.
func (b *Branch) await(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if b.ended || ctx.Err() != nil {
			return false
		}
		changed := b.changed
		b.unlocked(func() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		})
	}
	return true
}

func (b *Branch) notify() {
	close(b.changed)
	b.changed = make(chan struct{})
}

func (b *Branch) update(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	b.notify()
}

func (b *Branch) unlocked(do func()) {
	b.mu.Unlock()
	defer b.mu.Lock()
	do()
}
