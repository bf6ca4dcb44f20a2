package sandbox

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// threadFiles keeps some of the last thread's files in /proc open for a moment, since opening them costs ten times as
// much as reading. One whose thread has ended reads as empty, even if another has its id.
type threadFiles struct {
	mu     sync.Mutex
	thread uint32
	fds    []int
}

const keepFilesFor = 50 * time.Millisecond

// look returns what read finds in a thread's files, or nothing, given the thread's id in a sandbox. The names must never change.
func (f *threadFiles) look(initPID int, thread uint32, names []string, read func(fds []int) string) (found string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thread == thread && len(f.fds) == len(names) {
		found = read(f.fds)
	}
	if found == "" { // the thread may also have called exec
		if f.open(initPID, thread, names); len(f.fds) == len(names) {
			found = read(f.fds)
		}
	}
	return found
}

func (f *threadFiles) open(initPID int, thread uint32, names []string) {
	confine.CloseAll(f.fds...)
	if len(f.fds) == 0 {
		time.AfterFunc(keepFilesFor, f.close)
	}
	f.thread, f.fds = thread, nil
	for _, name := range names {
		if fd, err := syscall.Open(fmt.Sprintf("/proc/%d/root/proc/%d/%s", initPID, thread, name), syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
			f.fds = append(f.fds, fd)
		}
	}
}

// close may wait for the mount to answer, or to be closed.
func (f *threadFiles) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	confine.CloseAll(f.fds...)
	f.thread, f.fds = 0, nil
}
