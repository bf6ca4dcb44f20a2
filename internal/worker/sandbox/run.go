package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
)

var killed = Result{ExitCode: 128 + int(syscall.SIGKILL), Killed: true}

// run runs one command in a ready sandbox.
func (s *sandbox) run(ctx context.Context, command *Command) (result Result, err error) {
	if command.Rooted != nil {
		ended := command.Rooted(s.root())
		defer func() { ended(err == nil && result.ExitCode == 0 && !result.Killed) }()
	}
	s.running.Store(command)
	defer s.running.Store(nil)
	defer s.serve(ctx, command).stop()
	streams, err := openStreams(command, s.initPID)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCannotStart, err)
	}
	defer streams.finish()
	if command.Streaming != nil {
		command.Streaming(streams.catchUp)
	}

	result, err = s.execute(ctx, command, streams.remote)
	if s.temporary != nil {
		result.ScratchFull = s.temporary.Check()
	}
	if err == nil && s.watch != nil {
		s.refused(s.watch.Met())
	}
	if err != nil {
		// Nothing of the command may run on once the caller has its answer.
		s.init.kill()
		err = errors.Join(err, s.init.wait())
	}
	if failure := result.ScratchFull; failure != nil && !errors.Is(failure, tempdisk.ErrFull) {
		result.ScratchFull, err = nil, errors.Join(failure, err)
	} else if failure != nil && err != nil { // it was killed for lack of a volume
		return Result{ExitCode: killed.ExitCode, ScratchFull: failure}, nil
	}
	var groupErr error
	result.OutOfMemory, groupErr = s.group.OutOfMemory()
	result.Evicted = result.OutOfMemory && s.group.Evicted()
	if err != nil && (ctx.Err() != nil || result.OutOfMemory) {
		return Result{ExitCode: killed.ExitCode, Killed: ctx.Err() != nil, OutOfMemory: result.OutOfMemory, Evicted: result.Evicted}, nil
	}
	return result, errors.Join(err, groupErr)
}

// stopPatience is how long init has to kill a command, before the whole sandbox is killed.
const stopPatience = 2 * time.Second

// execute has init start the program, and waits until all of its processes are gone.
func (s *sandbox) execute(ctx context.Context, command *Command, streams []int) (Result, error) {
	name, env := command.Argv[0], environment(command)
	programs, search := []string{name}, ""
	searched := !strings.Contains(name, "/")
	if searched {
		search, programs = searchPath(name, env)
	}
	// Until init has the whole message, the only way to stop it is to give up the sandbox.
	sent := make(chan struct{})
	spare := context.AfterFunc(ctx, func() {
		select {
		case <-sent:
		case <-time.After(stopPatience):
			s.init.kill()
		}
	})
	err := s.control.Start(programs, command.Argv, env, streams)
	close(sent)
	spare()
	if err != nil {
		return Result{}, fmt.Errorf("%w: %q: %w", ErrCannotStart, name, err)
	}
	result, err := s.await(ctx)
	if failure, ok := errors.AsType[confine.Failure](err); ok {
		if searched && failure.NoProgram() {
			err = fmt.Errorf("no such program on the sandbox's PATH (%s)", search)
		}
		return Result{}, fmt.Errorf("%w: %q: %w", ErrCannotStart, name, err)
	}
	return result, err
}

// await returns the command's end, which it brings about if ctx ends first.
func (s *sandbox) await(ctx context.Context) (result Result, err error) {
	stopping := make(chan *time.Timer, 1)
	spare := context.AfterFunc(ctx, func() {
		impatience := time.AfterFunc(stopPatience, s.init.kill)
		_ = s.control.Stop() // if init is gone, Receive says so
		stopping <- impatience
	})
	var listener []int
	if s.exited, listener, err = s.control.Receive(0); len(listener) > 0 {
		if s.heldCalls, err = serveHeldCalls(listener[0], s.decide); err == nil {
			s.exited, _, err = s.control.Receive(0)
		}
	}
	result = Result{ExitCode: s.exited.Status.ExitStatus(), CPU: max(s.exited.CPU, s.finishCPU()), Killed: !spare()}
	if s.exited.Status.Signaled() {
		result.ExitCode = 128 + int(s.exited.Status.Signal())
	}
	if result.Killed && !(<-stopping).Stop() && err == nil {
		err = ctx.Err()
	}
	return result, err
}
