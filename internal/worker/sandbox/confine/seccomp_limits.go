package confine

import (
	"maps"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// openFiles is how many descriptors a process may have.
const openFiles = 16384

// WatchedFiles is that number in a watched sandbox, where the rlimit allows one more. It is a power of two, as the size of a
// table of descriptors is, so a table grows past it only when that last one is taken.
var WatchedFiles = sync.OnceValue(func() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only on a bad address
	return min(openFiles, uint64(1)<<(bits.Len64(limit.Max-1)-1))
})

// A LimitedCall asks for something of which a sandbox has only so many.
type LimitedCall struct {
	// What completes "it could not".
	What string
	// Errors are how the kernel refuses it for a limit, whether that is the sandbox's, its tenant's or the machine's.
	Errors     []unix.Errno
	StartsTask bool
}

var (
	startsTask   = LimitedCall{What: "start another process or thread", Errors: []unix.Errno{unix.EAGAIN, unix.ENOMEM}, StartsTask: true}
	watchesFiles = LimitedCall{What: "watch more files", Errors: []unix.Errno{unix.EMFILE, unix.ENOSPC, unix.ENOMEM}}
	makesIPC     = LimitedCall{What: "make another IPC object", Errors: []unix.Errno{unix.EMFILE, unix.ENOSPC, unix.ENOMEM}}
)

// LimitedCalls stop for the tracer of a watched sandbox.
var LimitedCalls = func() map[uint32]LimitedCall {
	calls := map[uint32]LimitedCall{
		unix.SYS_CLONE: startsTask, unix.SYS_INOTIFY_INIT1: watchesFiles, unix.SYS_INOTIFY_ADD_WATCH: watchesFiles,
		unix.SYS_SHMGET: makesIPC, unix.SYS_SEMGET: makesIPC, unix.SYS_MSGGET: makesIPC, unix.SYS_MQ_OPEN: makesIPC,
		unix.SYS_TIMER_CREATE: {What: "make another timer", Errors: []unix.Errno{unix.EAGAIN}},
	}
	maps.Copy(calls, olderLimitedCalls)
	return calls
}()

var freeingCalls = append([]uint32{unix.SYS_UNLINKAT, unix.SYS_TRUNCATE, unix.SYS_FTRUNCATE}, olderFreeingCalls...)

// FreesRoom reports whether a call stops for the tracer only because it could hide that a file system was full.
func FreesRoom(call uint32) bool { return slices.Contains(freeingCalls, call) }

// The reasons for which the filter stops a call for the tracer.
const (
	// MayBeRefused is for one of LimitedCalls, and for a request for memory if an rlimit bounds that.
	MayBeRefused = iota
	// ChoosesDescriptor is for a call that asks for a high number.
	ChoosesDescriptor
	// OpensTerminal is for the call that follows the opening of a pseudo-terminal.
	OpensTerminal
	// MayFreeRoom is for a call of which FreesRoom is true.
	MayFreeRoom
)

// traced returns the verdict on a call that a watched sandbox stops at, and any other allows.
func traced(features *Features, reason uint32) filter {
	if !features.Watched {
		return verdict(unix.SECCOMP_RET_ALLOW)
	}
	return verdict(unix.SECCOMP_RET_TRACE | reason)
}

// watchedCalls returns the filter's rules for the calls that have no other.
func watchedCalls(features *Features) (rules filter) {
	if !features.Watched {
		return nil
	}
	allow, refusable := verdict(unix.SECCOMP_RET_ALLOW), traced(features, MayBeRefused)
	for _, call := range slices.Sorted(maps.Keys(LimitedCalls)) {
		rules = append(rules, ifEqual(call, refusable)...)
	}
	for _, call := range freeingCalls {
		rules = append(rules, ifEqual(call, traced(features, MayFreeRoom))...)
	}
	ifHigh := func(argument uint32) filter {
		return join(load(argument), when(unix.BPF_JGE, uint32(WatchedFiles()/2), traced(features, ChoosesDescriptor)), allow)
	}
	for _, call := range duplicatingCalls {
		rules = append(rules, ifEqual(call, ifHigh(secondArgument))...)
	}
	rules = append(rules, ifEqual(unix.SYS_FCNTL, load(secondArgument),
		ifEqual(unix.F_DUPFD, ifHigh(thirdArgument)), ifEqual(unix.F_DUPFD_CLOEXEC, ifHigh(thirdArgument)), allow)...)
	if features.DataBytes != 0 {
		ifWritable := join(load(thirdArgument), when(unix.BPF_JSET, unix.PROT_WRITE, refusable), allow)
		rules = join(rules, ifEqual(unix.SYS_MMAP, ifWritable), ifEqual(unix.SYS_MPROTECT, ifWritable))
	}
	return rules
}
