package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/sandbox/confine"
)

// drainTime is how long a killed command's output may take to end.
const drainTime = time.Second

// streams carries a command's standard input, output and error through pipes.
type streams struct {
	// remote are the program's ends, which the caller must close.
	remote []int
	local  []*os.File
	// input is among the local ends, unless it is nil because all has been written.
	input   *os.File
	outputs []*output
	copying sync.WaitGroup
}

func openStreams(command *Command, init *process) (*streams, error) {
	s := &streams{}
	if err := errors.Join(s.addInput(command.Stdin, init), s.addOutput(command.Stdout), s.addOutput(command.Stderr)); err != nil {
		confine.CloseAll(s.remote...)
		s.close()
		s.copying.Wait()
		return nil, fmt.Errorf("opening standard streams: %w", err)
	}
	return s, nil
}

// addInput needs a goroutine only for what the pipe cannot hold.
func (s *streams) addInput(input []byte, init *process) error {
	if input == nil {
		return s.addNull(init)
	}
	fd, err := s.addPipe(1)
	if err != nil {
		return err
	}
	written, _ := syscall.Write(fd, input) // after an error, all of it is left
	if input = input[max(written, 0):]; len(input) == 0 {
		return syscall.Close(fd)
	}
	s.input = os.NewFile(uintptr(fd), "pipe")
	s.local = append(s.local, s.input)
	s.copying.Go(func() {
		_, _ = s.input.Write(input) // a program need not read its input
		s.input.Close()
	})
	return nil
}

// addNull opens the sandbox's own /dev/null. Through the host's, a program could set the device's times for others to see.
func (s *streams) addNull(init *process) error {
	pid, err := init.id()
	if err != nil {
		return err
	}
	fd, err := syscall.Open(fmt.Sprintf("/proc/%d/root/dev/null", pid), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err == nil {
		s.remote = append(s.remote, fd)
	}
	return err
}

func (s *streams) addOutput(to io.Writer) error {
	fd, err := s.addPipe(0)
	if err == nil {
		pipe := os.NewFile(uintptr(fd), "pipe")
		output := newOutput(pipe, to)
		s.local, s.outputs = append(s.local, pipe), append(s.outputs, output)
		s.copying.Go(output.drain)
	}
	return err
}

// addPipe returns the worker's end of a new pipe.
func (s *streams) addPipe(localEnd int) (int, error) {
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC); err != nil {
		return 0, err
	}
	s.remote = append(s.remote, ends[1-localEnd])
	// A program that opens /dev/stdout needs the pipe's permission, and it may not be the pipe's owner.
	err := errors.Join(syscall.SetNonblock(ends[localEnd], true), syscall.Fchmod(ends[localEnd], 0o666))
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

// finish waits for the end of the output. That comes at once unless the command passed a pipe to
// another of its tenant's sandboxes, so the wait is bounded by ctx.
func (s *streams) finish(ctx context.Context) {
	s.input.Close()
	stop := context.AfterFunc(ctx, func() {
		for _, pipe := range s.local {
			_ = pipe.SetDeadline(time.Now().Add(drainTime)) // it may be closed already
		}
	})
	s.copying.Wait()
	stop()
	s.close()
}

func (s *streams) close() {
	for _, pipe := range s.local {
		pipe.Close()
	}
}
