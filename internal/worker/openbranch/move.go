package openbranch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ownCall names the worker's own commands. No caller may use it.
const ownCall = ""

// commandGrace is how long a move waits for running commands to end. The shortest notices of clouds are 30 s.
const commandGrace = 5 * time.Second

var errMoved = errors.New("the branch moved to another worker before the command ended, and its processes were lost")

// A move is a request to leave this worker.
type move struct {
	send func(*pb.Execute) error
	done bool
	err  error
}

// Move waits until no commit is under way, and offers the branch to another worker through send. It returns nil if the
// run is no longer this worker's. After an error the branch goes on here, with its processes. Calls must not overlap.
func (b *Branch) Move(send func(*pb.Execute) error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	asked := &move{send: send}
	b.move = asked
	b.notify()
	b.await(context.Background(), func() bool { return asked.done })
	return asked.err
}

// leave makes the move that was asked for, and reports whether the run has gone.
//
// No call is answered once it saves them. A caller that heard that a command had ended would count on effects which the
// snapshot may lack.
func (b *Branch) leave(l *link) bool {
	grace, cancel := context.WithTimeout(l.ctx, commandGrace)
	defer cancel()
	b.await(grace, func() bool { return !b.hasRunningCommand() })
	if b.pending != nil || b.closed || b.extending {
		return false
	}
	if l.ctx.Err() != nil {
		return false // only the next supervisor can pack the scratch space
	}
	asked, calls := b.move, b.saveCalls()
	b.moving = true
	pack := func(whole bool) []byte { return b.packScratch(l, whole) }
	b.unlocked(func() { asked.err = l.open.Move(pack, calls, asked.send) })
	b.move, b.moving, asked.done = nil, asked.err == nil, true
	b.notify()
	return b.moving
}

func (b *Branch) hasRunningCommand() bool {
	for _, c := range b.commands {
		if c.process != nil {
			return true
		}
	}
	return false
}

func (b *Branch) saveCalls() *pb.SavedCalls {
	calls := &pb.SavedCalls{
		Commits: slices.Collect(maps.Keys(b.commits)), Extensions: maps.Clone(b.extensions),
		Conflict: b.conflict, Unrepaired: b.unrepaired, Worked: b.worked, Untold: b.untold,
	}
	for call, c := range b.commands {
		calls.Commands = append(calls.Commands, &pb.SavedCalls_Command{
			Call: call, ExitCode: c.exitCode, CutOff: c.cutOff != nil || c.process != nil,
			OutputStart: c.output.start, Output: c.output.from(c.output.start),
		})
	}
	return calls
}

// arrive takes over the calls of a branch that has moved here.
func (b *Branch) arrive(move *pb.SavedMove) {
	calls := move.Calls
	b.conflict, b.unrepaired = calls.GetConflict(), calls.GetUnrepaired()
	b.worked, b.untold = calls.GetWorked(), calls.GetUntold()
	maps.Copy(b.extensions, calls.GetExtensions())
	for _, call := range calls.GetCommits() {
		b.commits[call] = &commit{lost: true}
	}
	for _, saved := range calls.GetCommands() {
		c := &command{exitCode: saved.ExitCode, output: backlog{start: saved.OutputStart, end: saved.OutputStart}}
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

// packScratch is a lifecycle.Packer.
func (b *Branch) packScratch(l *link, whole bool) []byte {
	var archive bytes.Buffer
	collect := writerFunc(func(data []byte) {
		if archive.Len() <= limits.SnapshotBytes {
			archive.Write(data)
		}
	})
	packed := b.runOwn(l, collect, "scratch", "pack", "--whole="+strconv.FormatBool(whole))
	if !packed || archive.Len() > limits.SnapshotBytes {
		return nil
	}
	return archive.Bytes()
}

// runOwn runs one of the binary's own commands in the sandbox, and reports whether it exited 0. The lock is not held.
func (b *Branch) runOwn(l *link, stdout io.Writer, arguments ...string) (succeeded bool) {
	pipes, err := sandbox.OpenPipes(false, stdout, l.log[1])
	if err != nil {
		return false
	}
	defer pipes.Close()
	p := &process{pipes: pipes}
	b.update(func() { b.commands[ownCall] = &command{process: p} })
	b.follow(l, &api.ExecRequest{Call: ownCall, Command: append([]string{program}, arguments...)}, p)
	pipes.CatchUp()
	b.update(func() {
		delete(b.commands, ownCall)
		succeeded = p.code != nil && *p.code == 0
	})
	return succeeded
}
