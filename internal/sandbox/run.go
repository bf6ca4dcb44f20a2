package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/mount"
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
	streams, err := openStreams(command)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrCannotStart, err)
	}
	defer streams.finish(ctx)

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

// searchPath returns the PATH in env, and where it says to look for a program. Relative entries start at the workspace.
func searchPath(name string, env []string) (search string, programs []string) {
	for _, pair := range env {
		if value, ok := strings.CutPrefix(pair, "PATH="); ok {
			search = value
		}
	}
	for folder := range strings.SplitSeq(search, ":") {
		if !path.IsAbs(folder) {
			folder = path.Join(confine.Workspace, folder)
		}
		programs = append(programs, path.Join(folder, name))
	}
	return search, programs
}

// services is what the worker serves to one command.
type services struct {
	listeners []*listener
	mount     *mount.Mount
}

// serve takes over the sandbox's furnishings. The caller must stop the services, even after an error.
func (s *sandbox) serve(ctx context.Context, command *Command) (*services, error) {
	handlers := []func(context.Context, net.Conn){func(_ context.Context, conn net.Conn) {
		if command.Socket != nil {
			command.Socket(conn)
		}
	}}
	if s.shape.proxy {
		handlers = append(handlers, command.Proxy)
	}
	running := &services{}
	for _, handle := range handlers {
		l, err := startListener(ctx, s.takeFurnishing(), handle)
		if err != nil {
			return running, err
		}
		running.listeners = append(running.listeners, l)
	}
	if s.device != nil {
		running.mount = s.device.Serve(command.Branch)
	}
	return running, nil
}

func (s *sandbox) takeFurnishing() int {
	fd := s.furnishings[0]
	s.furnishings = s.furnishings[1:]
	return fd
}

func (s *services) stop() {
	for _, l := range s.listeners {
		l.stop()
	}
	if s.mount != nil {
		s.mount.Close()
	}
}

var defaultEnvironment = []string{
	"PATH=" + confine.BinaryDir + ":/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:/usr/local/go/bin",
	"HOME=" + confine.Home,
	"PWD=" + confine.Workspace,
	"USER=agent",
	"LANG=C.UTF-8",
	agent.SocketVariable + "=" + confine.SocketPath,
	"XDG_CACHE_HOME=" + confine.Cache,
	"GOCACHE=" + confine.Cache + "/go-build",
	"GOMODCACHE=" + confine.Cache + "/go-mod",
	"PYTHONPATH=" + confine.PythonDir,
	// Otherwise importing a module would write bytecode into the workspace.
	// A cache in /tmp would hide the standard library's, which every run would then compile again.
	"PYTHONDONTWRITEBYTECODE=1",
}

var proxyEnvironment = []string{
	"HTTPS_PROXY=http://" + confine.ProxyAddress, "https_proxy=http://" + confine.ProxyAddress,
	"NO_PROXY=localhost", "no_proxy=localhost",
}

// environment returns the program's variables, each name once with its last value.
func environment(command *Command) []string {
	lists := [][]string{defaultEnvironment, nil, command.Env}
	if command.Proxy != nil {
		lists[1] = proxyEnvironment
	}
	var pairs []string
	positions := map[string]int{}
	for _, list := range lists {
		for _, pair := range list {
			name, _, _ := strings.Cut(pair, "=")
			if at, ok := positions[name]; ok {
				pairs[at] = pair
			} else {
				positions[name], pairs = len(pairs), append(pairs, pair)
			}
		}
	}
	return pairs
}
