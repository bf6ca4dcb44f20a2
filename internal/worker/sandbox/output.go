package sandbox

import (
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// An output copies a pipe to a writer.
type output struct {
	pipe syscall.RawConn

	// mutex is held from each read to its write, so that whoever takes it finds every byte in the pipe or passed on.
	mutex  sync.Mutex
	to     io.Writer // nil discards
	buffer []byte
}

// The buffer starts small, since most agents say little.
const smallestBuffer, largestBuffer = 1 << 10, 64 << 10

func newOutput(pipe *os.File, to io.Writer) *output {
	raw, _ := pipe.SyscallConn() // fails only for a nil file
	return &output{pipe: raw, to: to, buffer: make([]byte, smallestBuffer)}
}

// floodRest follows each read once a pipe has carried more than a run keeps. The worker's time has no tenant's weight.
const floodRest = 2 * time.Millisecond

// drain copies until the pipe ends or is closed.
func (o *output) drain() {
	count, total := 0, 0
	read := func(fd uintptr) bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		var err error
		count, err = o.copyOnce(fd)
		return err != syscall.EAGAIN //nolint:errorlint // it comes straight from the system call
	}
	for o.pipe.Read(read) == nil && count > 0 {
		if total += count; total > limits.OutputSize {
			time.Sleep(floodRest)
		}
	}
}

// catchUp passes on what the pipe holds now, without waiting for more.
func (o *output) catchUp() {
	_ = o.pipe.Control(func(fd uintptr) { // a closed pipe has been drained
		o.mutex.Lock()
		defer o.mutex.Unlock()
		left, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ) // any pipe can say
		for count := 1; left > 0 && count > 0; left -= count {
			count, _ = o.copyOnce(fd)
		}
	})
}

func (o *output) copyOnce(fd uintptr) (int, error) {
	count, err := syscall.Read(int(fd), o.buffer)
	if count > 0 && o.to != nil {
		if _, err := o.to.Write(o.buffer[:count]); err != nil {
			o.to = nil
		}
	}
	if count == len(o.buffer) && count < largestBuffer {
		o.buffer = make([]byte, 4*count)
	}
	return count, err
}
