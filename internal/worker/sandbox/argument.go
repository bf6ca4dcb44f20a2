package sandbox

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// arguments reads those of a sandbox's system calls. It keeps the last thread's files in /proc open for a moment, since opening them
// costs ten times as much as reading.
type arguments struct {
	initPID int

	mu     sync.Mutex
	thread uint32
	files  []int
}

const keepFilesFor = 50 * time.Millisecond

// The files, by their place.
const callFile, memoryFile = 0, 1

var threadFiles = []string{callFile: "syscall", memoryFile: "mem"}

// path returns what is probably the path in the system call that a thread waits in, given its id in the sandbox.
// A path in the workspace is made relative to it. The result is empty if the worker may not trace the thread.
func (a *arguments) path(thread uint32) (path string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.thread == thread {
		path = a.read()
	}
	if path == "" { // the thread may also have called exec
		a.open(thread)
		path = a.read()
	}
	return strings.TrimPrefix(path, confine.Workspace+"/")
}

func (a *arguments) open(thread uint32) {
	confine.CloseAll(a.files...)
	if len(a.files) == 0 {
		time.AfterFunc(keepFilesFor, a.close)
	}
	a.thread, a.files = thread, nil
	for _, name := range threadFiles {
		if fd, err := syscall.Open(fmt.Sprintf("/proc/%d/root/proc/%d/%s", a.initPID, thread, name), syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
			a.files = append(a.files, fd)
		}
	}
}

func (a *arguments) read() string {
	if len(a.files) < len(threadFiles) {
		return ""
	}
	var buffer [512]byte
	count, _ := syscall.Pread(a.files[callFile], buffer[:], 0)
	call := strings.Fields(string(buffer[:max(count, 0)])) // its number, and then its arguments
	if len(call) < 7 {
		return ""
	}
	address, _ := strconv.ParseUint(call[1], 0, 64) // nothing is at address 0
	if isDescriptor := address < 1<<16 || int32(address) == unix.AT_FDCWD; isDescriptor {
		address, _ = strconv.ParseUint(call[2], 0, 64)
	}
	// The kernel has just read the path, so its pages are present. The next may be one that the mount has yet to serve.
	const pageBytes = 4096
	for have := 0; have < len(buffer); have += count {
		at := int(address) + have
		if count, _ = syscall.Pread(a.files[memoryFile], buffer[have:min(len(buffer), have+pageBytes-at&(pageBytes-1))], int64(at)); count <= 0 {
			break
		}
		if path, _, ended := bytes.Cut(buffer[:have+count], []byte{0}); ended {
			return string(path)
		}
	}
	return ""
}

// close may wait for the mount to answer, or to be closed.
func (a *arguments) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	confine.CloseAll(a.files...)
	a.thread, a.files = 0, nil
}
