package limitwatch

import (
	"bytes"
	"fmt"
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

// neverRefused are calls whose results only look like refusals. One says ENOSPC of the processor's protection keys, and the
// other returns whatever was in a register when a signal came.
var neverRefused = []uint64{unix.SYS_PKEY_ALLOC, unix.SYS_RT_SIGRETURN}

// refusal returns the limit that a call's error stands for, or "".
func (t *tracer) refusal(tid int, c *call, errno unix.Errno) string {
	if t.metOwnLimit(tid, c, errno) || asksForHugePages(c) || slices.Contains(neverRefused, c.number) {
		return ""
	}
	if limited, found := confine.LimitedCalls[uint32(c.number)]; found && slices.Contains(limited.Errors, errno) {
		return "it could not " + limited.What
	}
	switch errno {
	case unix.ENOMEM:
		if t.options.LimitsData && (c.number == unix.SYS_MMAP || c.number == unix.SYS_MPROTECT) {
			return "one of its processes used up its memory"
		}
	case unix.EFAULT: // a page of a mapping may have found no room
		t.noteIfFull()
	case unix.EMFILE, unix.ENFILE:
		if errno == unix.ENFILE || tookLastDescriptor(tid) { // or else it has lowered its own limit
			return noFiles
		}
	case unix.ENOSPC, unix.EDQUOT:
		written := c.arguments[0]
		switch c.number {
		case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
			written = c.arguments[2]
		case unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR: // any disk says so of a long value
			t.noteIfFull()
			return ""
		}
		if targetOf(tid, written) != "/dev/full" {
			return noRoomOrTerminals
		}
	}
	return ""
}

// metOwnLimit reports whether a call failed for an rlimit that a program had set below the sandbox's, as a test of its errors does.
func (t *tracer) metOwnLimit(tid int, c *call, errno unix.Errno) bool {
	softLimit := func(tid, resource int) uint64 {
		limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
		_ = unix.Prlimit(tid, resource, nil, &limit) // one that is gone has none
		return limit.Cur
	}
	switch {
	case errno == unix.EAGAIN && confine.LimitedCalls[uint32(c.number)].StartsTask:
		return softLimit(tid, unix.RLIMIT_NPROC) <= min(uint64(len(t.threads)), softLimit(t.options.Init, unix.RLIMIT_NPROC)-1)
	case errno == unix.ENOMEM && (c.number == unix.SYS_MMAP || c.number == unix.SYS_MPROTECT):
		return min(softLimit(tid, unix.RLIMIT_DATA), softLimit(tid, unix.RLIMIT_AS)) < softLimit(t.options.Init, unix.RLIMIT_DATA)
	}
	return false
}

// asksForHugePages is true of a call that most machines refuse to anyone. PostgreSQL, for one, tries it and goes on.
func asksForHugePages(c *call) bool {
	const sharedHugePages = 0o4000 // SHM_HUGETLB
	return c.number == unix.SYS_MMAP && c.arguments[3]&unix.MAP_HUGETLB != 0 || c.number == unix.SYS_SHMGET && c.arguments[2]&sharedHugePages != 0
}

// mayBeForExec is true of an error that Linux also gives for a new thread while another is in exec (copy_fs in kernel/fork.c).
func mayBeForExec(c *call, errno unix.Errno) bool {
	return c.number == unix.SYS_CLONE && errno == unix.EAGAIN && c.arguments[0]&unix.CLONE_FS != 0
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
