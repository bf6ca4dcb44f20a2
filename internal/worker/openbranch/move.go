package openbranch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// commandGrace is how long a move waits for running commands to end. The shortest notices of clouds are 30 s.
const commandGrace = 5 * time.Second

// commitGrace is how long it waits for a commit.
const commitGrace = time.Second

var errMoved = errors.New("the branch moved to another worker before the command ended, and its processes were lost")

var errBusy = errors.New("a command is running in it")

const emptiedNotice = "the branch's processes were killed for a move to another worker, which then failed. Its files are kept."

// A move is a request to leave this worker.
type move struct {
	to   lifecycle.Destination
	done bool
	err  error
}

// Move waits until no commit is making progress, and offers the branch to another worker. It returns nil if the
// run is no longer this worker's. After an error the branch goes on here. Calls must not overlap.
func (b *Branch) Move(to lifecycle.Destination) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.askToLeave(to)
}

// MoveWhenIdle is a Move that cuts no command short. It fails if ctx ends while one is running.
func (b *Branch) MoveWhenIdle(ctx context.Context, to lifecycle.Destination) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.await(ctx, b.isIdle) && !b.ended {
		return errBusy
	}
	return b.askToLeave(to)
}

// askToLeave keeps new commands from starting until the move has been tried.
func (b *Branch) askToLeave(to lifecycle.Destination) error {
	asked := &move{to: to}
	b.move = asked
	b.notify()
	for !asked.done && !b.ended {
		soon, cancel := context.WithTimeout(context.Background(), commitGrace)
		done := b.await(soon, func() bool { return asked.done })
		cancel()
		if l := b.link; !done && l != nil && b.pending != nil {
			l.open.WhileCommitWaits(func() { b.update(func() { b.leave(l) }) })
		}
	}
	return asked.err
}

// AwaitIdle waits until no command is running, or the branch or ctx ends.
func (b *Branch) AwaitIdle(ctx context.Context) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.await(ctx, b.isIdle)
}

func (b *Branch) isIdle() bool {
	for _, c := range b.commands {
		if c.process != nil {
			return false
		}
	}
	return true
}

// leave makes the move that was asked for, and reports whether the run has gone.
//
// No call is answered once it saves them. A caller that heard that a command had ended would count on effects which the
// saved branch may lack.
func (b *Branch) leave(l *link) bool {
	committing := b.pending
	grace, cancel := context.WithTimeout(l.ctx, commandGrace)
	defer cancel()
	b.await(grace, func() bool { return len(b.ungraced()) == 0 })
	for _, p := range b.ungraced() {
		p.graced = true
	}
	if b.pending != committing || b.closed || b.extending {
		return false
	}
	if l.ctx.Err() != nil {
		return false // only the next supervisor can pack the scratch space
	}
	asked, calls, untold := b.move, b.saveCalls(), b.moveNotice
	b.moving = true
	b.unlocked(func() {
		if committing == nil { // or else the commit has its turn already
			b.still.Lock()
			defer b.still.Unlock()
		}
		if asked.err = l.open.Move(calls, untold, asked.to); asked.err != nil {
			l.sandbox.resume()
		}
	})
	b.move, b.moving, asked.done = nil, asked.err == nil, true
	b.notify()
	return b.moving
}

// ungraced returns the running commands for which no move has waited yet.
func (b *Branch) ungraced() (running []*process) {
	for _, c := range b.commands {
		if c.process != nil && !c.process.graced {
			running = append(running, c.process)
		}
	}
	return running
}

func (b *Branch) saveCalls() *pb.SavedCalls {
	calls := &pb.SavedCalls{
		Extensions: maps.Clone(b.extensions),
		Conflict:   b.conflict, Unrepaired: b.unrepaired, Worked: b.worked, Untold: b.untold, PassedOn: !b.hearing.due,
	}
	for call, asked := range b.commits {
		if asked.lost { // the caller of one that waits asks the next worker
			calls.Commits = append(calls.Commits, call)
		}
	}
	for call, c := range b.commands {
		calls.Commands = append(calls.Commands, &pb.SavedCalls_Command{
			Call: call, Masked: c.masked, ExitCode: c.exitCode, CutOff: c.cutOff != nil || c.process != nil,
			OutputStart: c.output.start, Output: c.output.from(c.output.start),
		})
	}
	return calls
}

// takeOver reports whether a branch that is arriving has become this worker's. unready is why its sandbox is not ready, if it is not.
func (b *Branch) takeOver(l *link, unready error) bool {
	if unready != nil {
		l.open.Refuse(fmt.Errorf("its sandbox could not be made ready: %w", unready))
		return false
	}
	var move *pb.SavedMove
	if b.unlocked(func() { move = l.open.TakeOver() }); move != nil {
		b.arrive(move)
	}
	return move != nil
}

// arrive takes over the calls of a branch that has moved here.
func (b *Branch) arrive(move *pb.SavedMove) {
	calls := move.Calls
	b.conflict, b.unrepaired = calls.GetConflict(), calls.GetUnrepaired()
	b.worked, b.untold = calls.GetWorked(), calls.GetUntold()
	b.hearing.due = b.conflict != nil && !calls.GetPassedOn() // to do so twice would count later news as heard
	maps.Copy(b.extensions, calls.GetExtensions())
	for _, call := range calls.GetCommits() {
		b.commits[call] = &commit{lost: true}
	}
	for _, saved := range calls.GetCommands() {
		c := &command{masked: saved.Masked, exitCode: saved.ExitCode, output: backlog{start: saved.OutputStart, end: saved.OutputStart}}
		if saved.CutOff {
			c.cutOff = errMoved
		}
		for _, frame := range saved.Output {
			c.output.add(frame.Stderr, frame.Data)
		}
		b.commands[saved.Call], b.exited, b.unread = c, append(b.exited, c), b.unread+c.output.size()
	}
	b.moving, b.moveNotice = false, move.Notice
}
