package openbranch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/supervisor"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// maxPiped bounds the commands that run at once, with those that left a process which holds their output open.
	maxPiped = 64
	// killedCode is the exit code of a command that its caller killed.
	killedCode = 128 + int32(syscall.SIGKILL)
)

var (
	errUntold      = errors.New("the branch has lost work to a conflict: ask it to commit to learn more, then do that work again")
	errUntoldCheck = errors.New("a check has failed on the branch's work: ask it to commit to learn more")
	errCutOff      = errors.New("the branch's sandbox ended before the command did")
)

// A command is what its caller sees of one program. Its fields are guarded by Branch.mu.
type command struct {
	process  *process // nil once it has exited
	exitCode int32
	cutOff   error  // set if it ended with its sandbox, and has no exit code
	moved    string // see api.BranchReply
	masked   bool   // likewise
	output   backlog
}

// A process is a command that is running.
type process struct {
	pipes      *sandbox.Pipes
	writesFile bool
	// Guarded by Branch.mu.
	code   *int32
	killed bool
	graced bool // a move has waited for it

	feeding     sync.Mutex
	taken       uint64
	inputClosed bool
	tickets     tickets
}

func (b *Branch) exec(ctx context.Context, request *api.ExecRequest, reply *api.BranchReply) error {
	ready := func() bool { return b.commands[request.Call] != nil || b.takesCommands() }
	if !b.await(ctx, ready) {
		return nil
	}
	if b.commands[request.Call] == nil {
		if err := b.start(request); err != nil {
			return err
		}
	}
	c := b.commands[request.Call]
	if c.process != nil && c.output.holds(request.Received) {
		c.output.dropTo(request.Received)
		b.notify()
	}
	b.await(ctx, func() bool { return c.process == nil || c.output.end != request.Received })
	if !c.output.holds(request.Received) {
		return fmt.Errorf("the branch has the command's output from byte %d to %d, not from %d", c.output.start, c.output.end, request.Received)
	}
	reply.Moved, reply.Masked = c.moved, c.masked
	switch reply.Output = c.output.from(request.Received); {
	case c.process != nil:
	case c.cutOff == nil:
		reply.ExitCode = new(c.exitCode)
	case len(reply.Output) == 0 && b.await(ctx, func() bool { return b.link != nil && b.link.ctx.Err() == nil }): // or else the run ends
		return c.cutOff
	}
	return nil
}

func (b *Branch) takesCommands() bool {
	return b.link != nil && !b.hearing.due && b.pending == nil && b.move == nil && !b.moving && !b.closed
}

func (b *Branch) start(request *api.ExecRequest) error {
	argv, isFileCall := b.argvOf(request)
	hasInput := request.HasInput || request.WriteFile != ""
	switch {
	case len(argv) == 0:
		return errors.New("there is no command to start")
	case b.untold && b.conflict.GetFailedCheck() != nil:
		return errUntoldCheck
	case b.untold:
		return errUntold
	case len(b.commands) >= maxCalls:
		return fmt.Errorf("a branch runs %d commands at most", maxCalls)
	case b.link.piped == maxPiped:
		return fmt.Errorf("%d commands are running, or have left a process that holds their output open: end one first", maxPiped)
	}
	l, c := b.link, &command{}
	streams := [2]*stream{b.newStream(l, c, false), b.newStream(l, c, true)}
	secrets, expected := strings.Join(l.open.Secrets(), "\x00"), 0
	if isFileCall {
		secrets, expected, streams[0].masked = "", limits.FileSize, b.toCaller(l, c, false)
	}
	pipes, err := sandbox.OpenPipes(l.tenant, hasInput, expected, streams[0], streams[1])
	if err != nil {
		return fmt.Errorf("the worker cannot open the command's streams: %w", err)
	}
	p := &process{pipes: pipes, writesFile: request.WriteFile != ""}
	c.process, b.commands[request.Call], b.worked, b.unrepaired = p, c, true, false
	if c.moved, b.moveNotice = b.moveNotice, ""; l.emptied {
		c.moved = lifecycle.JoinNotices(c.moved, emptiedNotice)
	}
	l.open.Renew()
	l.piped++
	l.started, l.emptied = true, false
	verb := supervisor.Start
	if hasInput {
		verb = supervisor.StartWithInput
	}
	l.working.Go(func() {
		defer b.update(func() { l.piped-- })
		defer pipes.Close()
		b.follow(l, verb, append([]string{secrets}, argv...), p)
		pipes.CatchUp()
		streams[0].flush()
		streams[1].flush()
		b.update(func() { b.exit(l, c) })
		if pipes.Input != nil {
			pipes.Input.Close()
		}
		// What it left running writes to the run's log, and must not die of a closed pipe.
		defer context.AfterFunc(l.ctx, pipes.Close)()
		pipes.Wait()
		streams[0].flush()
		streams[1].flush()
	})
	return nil
}

// follow has the supervisor start a command, and returns when it has exited.
func (b *Branch) follow(l *link, verb string, argv []string, p *process) {
	name, forget := b.name(l, p)
	defer forget()
	l.send(p.pipes, append([]string{verb, name}, argv...)...)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.await(l.ctx, func() bool { return p.code != nil || p.killed }) && p.code == nil {
		b.unlocked(func() { l.send(nil, supervisor.Kill, name) })
		b.await(l.ctx, func() bool { return p.code != nil })
	}
}

// exit keeps a command's last output in case a reply is lost, at the cost of the oldest that is kept.
func (b *Branch) exit(l *link, c *command) {
	if c.exitCode = killedCode; c.process.code != nil {
		c.exitCode = *c.process.code
	}
	if c.process.code == nil && !c.process.killed {
		c.cutOff, l.cutOff = errCutOff, append(l.cutOff, c)
	}
	c.process = nil
	b.exited, b.unread = append(b.exited, c), b.unread+c.output.size()
	for b.unread > maxPiped*window {
		oldest := &b.exited[0].output
		b.exited, b.unread = b.exited[1:], b.unread-oldest.size()
		oldest.dropTo(oldest.end)
	}
}

func (b *Branch) input(ctx context.Context, request *api.ExecInputRequest, reply *api.BranchReply) (err error) {
	if request.Kill && b.commands[request.Call] == nil && len(b.commands) < maxCalls {
		b.commands[request.Call] = &command{exitCode: killedCode} // its start may yet arrive
		b.notify()
	}
	if !b.await(ctx, func() bool { return b.commands[request.Call] != nil }) {
		return nil
	}
	switch p := b.commands[request.Call].process; {
	case p == nil:
		reply.InputClosed = true
	case request.Kill:
		if p.writesFile {
			b.letFinishWriting(ctx, b.commands[request.Call])
		}
		p.killed, reply.InputClosed = true, true
		b.notify()
	case p.pipes.Input == nil:
		err = errors.New("the command was started without has_input")
	default:
		deadline, _ := ctx.Deadline()
		b.unlocked(func() { err = p.feed(request, deadline, reply) })
	}
	return err
}

// feed writes the part of a request's input that the process has not had, as far as it takes it in time.
func (p *process) feed(request *api.ExecInputRequest, deadline time.Time, reply *api.BranchReply) error {
	p.feeding.Lock()
	defer p.feeding.Unlock()
	if request.Offset > p.taken {
		return fmt.Errorf("the command has had %d bytes of input, so the next cannot be at %d", p.taken, request.Offset)
	}
	if had := p.taken - request.Offset; !p.inputClosed && had <= uint64(len(request.Data)) {
		pipe := p.pipes.Input
		_ = pipe.SetWriteDeadline(deadline) // the write fails too
		written, err := pipe.Write(request.Data[had:])
		p.taken += uint64(written)
		if p.inputClosed = !errors.Is(err, os.ErrDeadlineExceeded) && (err != nil || request.Last && p.tickets.accept(request.Ticket)); p.inputClosed {
			pipe.Close()
		}
	}
	reply.InputTaken, reply.InputClosed = p.taken, p.inputClosed
	if p.writesFile && !p.inputClosed {
		p.tickets.issue(reply)
	}
	return nil
}

// A stream is a command's standard output or error, on its way to the caller and to the run's log.
type stream struct {
	mu     sync.Mutex
	masked io.WriteCloser
}

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) {
	f(p)
	return len(p), nil
}

func (writerFunc) Close() error { return nil }

func (b *Branch) newStream(l *link, c *command, stderr bool) *stream {
	log := l.log[0]
	if stderr {
		log = l.log[1]
	}
	masked := func() { b.update(func() { c.masked = true }) }
	return &stream{masked: l.open.Masking(io.MultiWriter(log, b.toCaller(l, c, stderr)), masked)} // the log takes everything
}

func (b *Branch) toCaller(l *link, c *command, stderr bool) writerFunc {
	return func(data []byte) {
		b.mu.Lock()
		defer b.mu.Unlock()
		// A command goes no faster than its caller reads. The caller of one that was killed has gone.
		b.await(l.ctx, func() bool { return c.process == nil || c.process.killed || c.output.size() < window })
		if c.process != nil && !c.process.killed && len(data) > 0 {
			c.output.add(stderr, data)
			b.notify()
		}
	}
}

func (s *stream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.masked.Write(p)
}

func (s *stream) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.masked.Close()
}
