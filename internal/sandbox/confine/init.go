package confine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// commandsPerSandbox is how many commands one init runs. It then exits, so its heap never needs collecting.
const commandsPerSandbox = 64

// sandbox is the state of an init.
type sandbox struct {
	Setup
	worker  Channel
	spawner *spawner
	// fuseDevice names the host's FUSE device, which the sandbox's root does not hold.
	fuseDevice string
}

// supervise is init: it builds the sandbox and runs the worker's commands in it.
func supervise(worker Channel) error {
	s := &sandbox{worker: worker}
	err := s.serve()
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return worker.Send(Report{Error: err.Error()})
}

func (s *sandbox) serve() error {
	if _, err := s.worker.Receive(&s.Setup); err != nil {
		return err
	}
	if err := s.build(); err != nil {
		return err
	}
	for range commandsPerSandbox {
		fds, err := s.furnish()
		if err != nil {
			return err
		}
		if err := s.worker.Send(Report{}, fds...); err != nil {
			return err
		}
		if err := s.runCommand(); err != nil {
			return err
		}
		// Unmounting would drop the writes of mapped pages that the worker has yet to take.
		if _, err := s.worker.Receive(&struct{}{}); err != nil {
			return err
		}
		// Sockets outlive their processes, so a network that was used is never used again.
		if used, err := networkUsed(); used || err != nil {
			return err
		}
		if err := s.clear(); err != nil {
			return err
		}
	}
	return nil
}

func (s *sandbox) build() error {
	syscall.Umask(0o022)
	if s.Mount {
		fd, err := unix.Open("/dev/fuse", unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return explainFUSE(err)
		}
		s.fuseDevice = fmt.Sprintf("/proc/self/fd/%d", fd)
	}
	// When the machine runs out of memory, the kernel should pick a sandbox and not the worker.
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0); err != nil {
		return err
	}
	var err error
	if s.spawner, err = startSpawner(s.JoinFiles); err != nil {
		return err
	}
	if err := buildRoot(&s.Setup); err != nil {
		return err
	}
	return errors.Join(
		os.NewSyscallError("sethostname", unix.Sethostname([]byte(hostname))),
		os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)),
		raiseLoopback(),
		s.setLimits(),
	)
}

// setLimits lowers init's own rlimits, which programs inherit and cannot raise.
func (s *sandbox) setLimits() error {
	const openFiles = 16384
	limits := map[int]uint64{
		unix.RLIMIT_CORE: 0, unix.RLIMIT_NOFILE: openFiles, unix.RLIMIT_FSIZE: s.FileBytes, unix.RLIMIT_NPROC: s.Processes,
	}
	if s.DataBytes != 0 {
		limits[unix.RLIMIT_DATA] = s.DataBytes
	}
	for resource, value := range limits {
		var limit syscall.Rlimit
		err := syscall.Getrlimit(resource, &limit)
		if err == nil {
			value = min(value, limit.Max)
			err = syscall.Setrlimit(resource, &syscall.Rlimit{Cur: value, Max: value})
		}
		if err != nil {
			return fmt.Errorf("set rlimit %d: %w", resource, err)
		}
	}
	return nil
}

// runCommand starts the worker's next command, and reports when all of its processes are gone.
func (s *sandbox) runCommand() error {
	var start Start
	streams, err := s.worker.Receive(&start)
	if err != nil {
		return err
	}
	pid, pidfd, err := s.spawner.spawn(&start, streams)
	CloseAll(streams...)
	if err != nil {
		return s.worker.Send(Report{Error: err.Error()})
	}
	if err := s.worker.Send(Report{}, pidfd); err != nil {
		return err
	}
	exited, err := reap(pid)
	if err != nil {
		return err
	}
	return s.worker.Send(exited)
}

// reap collects children until there are none. Once the program has ended, it kills all the others.
func reap(program int) (Report, error) {
	var exited Report
	for {
		var status syscall.WaitStatus
		var usage syscall.Rusage
		pid, err := syscall.Wait4(-1, &status, unix.WALL, &usage)
		switch {
		case errors.Is(err, syscall.EINTR):
			continue
		case errors.Is(err, syscall.ECHILD):
			return exited, nil
		case err != nil:
			return exited, os.NewSyscallError("wait4", err)
		}
		exited.CPU += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		if pid != program {
			continue
		}
		program = 0
		if exited.ExitCode = status.ExitStatus(); status.Signaled() {
			exited.ExitCode = 128 + int(status.Signal())
		}
		// One call is enough: the kernel fails any fork that races with it.
		if err := syscall.Kill(-1, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
			return exited, os.NewSyscallError("kill", err)
		}
	}
}
