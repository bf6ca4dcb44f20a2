package sandbox

import (
	"context"
	"errors"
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
	remote  []int
	local   []*os.File
	copying sync.WaitGroup
}

func openStreams(command *Command) (*streams, error) {
	s := &streams{}
	for _, localEnd := range []int{1, 0, 0} {
		if err := s.addPipe(localEnd); err != nil {
			confine.CloseAll(s.remote...)
			s.close()
			return nil, os.NewSyscallError("pipe", err)
		}
	}
	s.copying.Go(func() {
		_, _ = s.local[0].Write(command.Stdin) // a program need not read its input
		s.local[0].Close()
	})
	s.copying.Go(func() { drain(command.Stdout, s.local[1]) })
	s.copying.Go(func() { drain(command.Stderr, s.local[2]) })
	return s, nil
}

func (s *streams) addPipe(localEnd int) error {
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC); err != nil {
		return err
	}
	// A program that opens /dev/stdout needs the pipe's permission, and it may not be the pipe's owner.
	err := errors.Join(syscall.SetNonblock(ends[localEnd], true), syscall.Fchmod(ends[localEnd], 0o666))
	s.local = append(s.local, os.NewFile(uintptr(ends[localEnd]), "pipe"))
	s.remote = append(s.remote, ends[1-localEnd])
	return err
}

// drain copies a pipe to its end. The buffer starts small, since most agents say little.
func drain(to io.Writer, pipe *os.File) {
	const smallest, largest = 1 << 10, 64 << 10
	buffer := make([]byte, smallest)
	for {
		count, err := pipe.Read(buffer)
		if err != nil {
			return
		}
		if to != nil {
			if _, err := to.Write(buffer[:count]); err != nil {
				to = nil
			}
		}
		if count == len(buffer) && count < largest {
			buffer = make([]byte, 4*count)
		}
	}
}

// finish waits for the end of the output. That comes at once unless the command passed a pipe to
// another of its tenant's sandboxes, so the wait is bounded by ctx.
func (s *streams) finish(ctx context.Context) {
	s.local[0].Close()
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
