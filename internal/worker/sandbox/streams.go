package sandbox

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// streams carries a command's standard input, output and error through pipes.
type streams struct {
	tenant string
	// remote are the program's ends, which the caller must close.
	remote  []int
	local   []*os.File
	outputs []*output
	copying sync.WaitGroup
}

func openStreams(command *Command, initPID int) (*streams, error) {
	s := &streams{tenant: command.Tenant}
	stdout, stderr := &output{to: command.Stdout}, &output{to: command.Stderr}
	if err := errors.Join(s.addInput(command.Stdin, initPID), s.addOutput(stdout), s.addOutput(stderr)); err != nil {
		confine.CloseAll(s.remote...)
		s.close()
		return nil, fmt.Errorf("opening standard streams: %w", err)
	}
	return s, nil
}

// addInput needs a goroutine only for what the pipe cannot hold.
func (s *streams) addInput(input []byte, initPID int) error {
	if input == nil {
		return s.addNull(initPID)
	}
	fd, err := s.addPipe(1)
	if err != nil {
		return err
	}
	written, _ := syscall.Write(fd, input) // after an error, all of it is left
	if input = input[max(written, 0):]; len(input) == 0 {
		return syscall.Close(fd)
	}
	pipe := os.NewFile(uintptr(fd), "pipe")
	s.local = append(s.local, pipe)
	s.copying.Go(func() {
		_, _ = pipe.Write(input) // a program need not read its input
		pipe.Close()
	})
	return nil
}

// addNull opens the sandbox's own /dev/null. Through the host's, a program could set the device's times for others to see.
func (s *streams) addNull(initPID int) error {
	fd, err := syscall.Open(fmt.Sprintf("/proc/%d/root/dev/null", initPID), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err == nil {
		s.remote = append(s.remote, fd)
	}
	return err
}

func (s *streams) addOutput(o *output) error {
	fd, err := s.addPipe(0)
	if err != nil {
		return err
	}
	o.tenant, s.outputs = s.tenant, append(s.outputs, o)
	return o.start(fd)
}

// addPipe returns the worker's end of a new pipe.
func (s *streams) addPipe(localEnd int) (int, error) {
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC); err != nil {
		return 0, err
	}
	s.remote = append(s.remote, ends[1-localEnd])
	_, err := unix.FcntlInt(uintptr(ends[localEnd]), unix.F_SETFL, unix.O_NONBLOCK)
	// A program that opens /dev/stdout needs the pipe's permission, and it may not be the pipe's owner.
	err = errors.Join(err, syscall.Fchmod(ends[localEnd], 0o666))
	if err != nil {
		confine.CloseAll(ends[localEnd])
	}
	return ends[localEnd], err
}

// catchUp passes on all that the command has written so far.
func (s *streams) catchUp() {
	for _, output := range s.outputs {
		output.catchUp()
	}
}

// finish passes on the last of the output. The command's processes must be gone.
func (s *streams) finish() {
	s.catchUp()
	s.close()
}

func (s *streams) close() {
	for _, pipe := range s.local {
		pipe.Close()
	}
	for _, output := range s.outputs {
		output.close()
	}
	s.copying.Wait()
}
