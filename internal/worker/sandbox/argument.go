package sandbox

import (
	"bytes"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// arguments reads those of a sandbox's system calls.
type arguments struct {
	initPID int
	files   threadFiles
}

// The files, by their place.
const callFile, memoryFile = 0, 1

var argumentFiles = []string{callFile: "syscall", memoryFile: "mem"}

// path returns what is probably the path in the system call that a thread waits in, given its id in the sandbox.
// A path in the workspace is made relative to it. The result is empty if the worker may not trace the thread.
func (a *arguments) path(thread uint32) string {
	return strings.TrimPrefix(a.files.look(a.initPID, thread, argumentFiles, readPath), confine.Workspace+"/")
}

func readPath(files []int) string {
	var buffer [512]byte
	count, _ := syscall.Pread(files[callFile], buffer[:], 0)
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
		if count, _ = syscall.Pread(files[memoryFile], buffer[have:min(len(buffer), have+pageBytes-at&(pageBytes-1))], int64(at)); count <= 0 {
			break
		}
		if path, _, ended := bytes.Cut(buffer[:have+count], []byte{0}); ended {
			return string(path)
		}
	}
	return ""
}
