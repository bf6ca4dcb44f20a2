package limitwatch

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const noFiles = "one of its processes used up its open files"

// A call is the part of struct ptrace_syscall_info that a stop before a call fills in.
type call struct {
	number    uint64
	arguments [6]uint64
}

// refusal returns the limit that a call's error stands for, or "".
func (t *tracer) refusal(tid int, c *call, errno unix.Errno) string {
	if limited, found := confine.LimitedCalls[uint32(c.number)]; found && slices.Contains(limited.Errors, errno) {
		return "it could not " + limited.What
	}
	switch errno {
	case unix.ENOMEM:
		if t.options.LimitsData && (c.number == unix.SYS_MMAP || c.number == unix.SYS_MPROTECT) {
			return "one of its processes used up its memory"
		}
	case unix.EMFILE, unix.ENFILE:
		if errno == unix.ENFILE || tookLastDescriptor(tid) { // or else it has lowered its own limit
			return noFiles
		}
	case unix.ENOSPC, unix.EDQUOT:
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", tid, int32(c.arguments[0]))); target != "/dev/full" {
			return noRoom + ", or it had too many terminals"
		}
	}
	return ""
}

// noteDescriptors looks at a thread's table, unless that may have grown for a number that a program chose.
func (t *tracer) noteDescriptors(tid int) {
	if !t.choseNumber && tookLastDescriptor(tid) {
		t.note(noFiles)
	}
}

// tookLastDescriptor reports whether a thread has ever had the one descriptor that lies past confine.WatchedFiles.
// The kernel gives out the lowest free number, and doubles a table when it needs to.
func tookLastDescriptor(tid int) bool {
	size, _ := strconv.ParseUint(statusOf(tid, "FDSize"), 10, 64) // one that is gone has none
	return size > confine.WatchedFiles()
}

// statusOf returns one of the first fields of a thread's status, or "" if the thread is gone.
func statusOf(tid int, field string) string {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/status", tid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(fd)
	var status [512]byte
	size, _ := unix.Read(fd, status[:])
	_, rest, _ := bytes.Cut(status[:max(size, 0)], []byte("\n"+field+":\t")) // a line feed in its name is escaped
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(value)
}
