package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/sandbox/confine"
)

var killed = Result{ExitCode: 128 + int(syscall.SIGKILL), Killed: true}

// run runs one command in a ready sandbox.
func (s *sandbox) run(ctx context.Context, command *Command) (Result, error) {
	services, err := s.serve(ctx, command)
	defer services.stop()
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCannotStart, err)
	}
	streams, err := openStreams(command, s.init)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCannotStart, err)
	}
	defer streams.finish(ctx)
	if command.Streaming != nil {
		command.Streaming(streams.catchUp)
	}

	result, err := s.execute(ctx, command, streams.remote)
	if err != nil {
		// Nothing of the command may run on once the caller has its answer.
		s.init.kill()
		err = errors.Join(err, s.init.wait())
	}
	var groupErr error
	result.OutOfMemory, groupErr = s.group.OutOfMemory()
	result.Evicted = result.OutOfMemory && s.group.Evicted()
	if err != nil && (ctx.Err() != nil || result.OutOfMemory) {
		return Result{ExitCode: killed.ExitCode, Killed: ctx.Err() != nil, OutOfMemory: result.OutOfMemory, Evicted: result.Evicted}, nil
	}
	return result, errors.Join(err, groupErr)
}

// execute has init start the program, and waits until all of its processes are gone.
func (s *sandbox) execute(ctx context.Context, command *Command, streams []int) (Result, error) {
	// Until the program has started, the only way to stop it is to give up the sandbox.
	spare := context.AfterFunc(ctx, s.init.kill)
	fds, err := s.start(command, streams)
	if !spare() && err == nil {
		confine.CloseAll(fds...)
		err = ctx.Err()
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCannotStart, err)
	}
	program := openProcess(fds[0])
	defer program.Close()
	spare = context.AfterFunc(ctx, program.kill)
	exited, _, err := s.control.Receive(0)
	result := Result{ExitCode: exited.Status.ExitStatus(), CPU: exited.CPU, Killed: !spare()}
	if exited.Status.Signaled() {
		result.ExitCode = 128 + int(exited.Status.Signal())
	}
	return result, err
}

// start returns the descriptors of the Started message.
func (s *sandbox) start(command *Command, streams []int) (fds []int, err error) {
	name, env := command.Argv[0], environment(command)
	programs, search := []string{name}, ""
	searched := !strings.Contains(name, "/")
	if searched {
		search, programs = searchPath(name, env)
	}
	if err = s.control.Start(programs, command.Argv, env, streams); err == nil {
		_, fds, err = s.control.Receive(1)
	}
	if failure, ok := errors.AsType[confine.Failure](err); ok && searched && failure.NoProgram() {
		err = fmt.Errorf("no such program on the sandbox's PATH (%s)", search)
	}
	if err != nil {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	return fds, nil
}
