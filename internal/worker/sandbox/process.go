package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/kernelfile"
)

// process is a pidfd. Unlike a process id, it can never come to mean another process.
type process struct {
	*os.File
	// usedLandlock is set before one of its descendants makes a set of rules.
	usedLandlock atomic.Bool
}

func openProcess(pidfd int) *process { return &process{File: os.NewFile(uintptr(pidfd), "pidfd")} }

func (p *process) kill() {
	// It fails only if the process is gone.
	_ = p.call(func(fd int) error { return unix.PidfdSendSignal(fd, unix.SIGKILL, nil, 0) })
}

// id returns the process's id as the worker sees it.
func (p *process) id() (pid int, err error) {
	err = p.call(func(fd int) error {
		var buffer [256]byte
		info, err := kernelfile.Read(fmt.Sprint("/proc/self/fdinfo/", fd), buffer[:])
		if err == nil {
			_, rest, _ := strings.Cut(string(info), "\nPid:")
			_, err = fmt.Sscan(rest, &pid)
		}
		return err
	})
	return pid, err
}

// wait returns once the process has ended. An init ends only after everything else in its namespace.
func (p *process) wait() error {
	_, err := p.poll(-1)
	return err
}

// poll reports whether the process ends within a time, which is endless if negative.
func (p *process) poll(milliseconds int) (ended bool, err error) {
	err = p.call(func(fd int) error {
		for {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, milliseconds)
			if ended = ready > 0; !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	})
	return ended, err
}

func (p *process) call(use func(fd int) error) error {
	conn, err := p.SyscallConn()
	if err != nil {
		return err
	}
	var useErr error
	err = conn.Control(func(fd uintptr) { useErr = use(int(fd)) })
	return errors.Join(err, useErr)
}
