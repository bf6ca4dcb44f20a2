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

// These calls are those that a full file system can refuse. If the kernel marks refusals of room, only doubtfulCalls stop for the tracer.
var (
	// PlainWrites have their length in the third argument, and VectorWrites their number of pieces.
	PlainWrites  = []uint32{unix.SYS_WRITE, unix.SYS_PWRITE64}
	VectorWrites = []uint32{unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}
	namingCalls  = append([]uint32{
		unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_MSYNC, unix.SYS_OPENAT2, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT,
		unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_BIND,
	}, olderRoomCalls...)
	// doubtfulCalls end short, or say that there is no room, for other reasons too.
	doubtfulCalls = []uint32{
		unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_SUBMIT, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR,
	}
	// MarkedCalls are those besides writes whose refusals the kernel must mark.
	MarkedCalls = func() []uint32 {
		calls := slices.Clone(namingCalls)
		for _, call := range openingCalls {
			calls = append(calls, call.number)
		}
		return calls
	}()
)

// MostMarkedPieces is the longest vector that the kernel must add up. A write of a longer one stops for the tracer.
const MostMarkedPieces = 16

// An openingCall has its flags in an argument.
type openingCall struct{ number, flags uint32 }

// The reasons for which the filter stops a call for the tracer.
const (
	// MayBeRefused is for one of LimitedCalls, for one that takes room, and for a request for memory if an rlimit bounds that.
	MayBeRefused = iota
	// ChoosesDescriptor is for a call that asks for a high number.
	ChoosesDescriptor
	// OpensTerminal is for the call that follows the opening of a pseudo-terminal.
	OpensTerminal
	// MapsFile is for a shared mapping of a file.
	MapsFile
	// ResizesMapping is for mremap.
	ResizesMapping
	// MakesHole is for a call that can leave part of a file without room of its own.
	MakesHole
)

// traced returns the verdict on a call that a watched sandbox stops at, and any other allows.
func traced(features *Features, reason uint32) filter {
	if !features.Watched {
		return verdict(unix.SECCOMP_RET_ALLOW)
	}
	return verdict(unix.SECCOMP_RET_TRACE | reason)
}

// watchedCalls returns the filter's rules for the calls that have no other. Init furnishes the sandbox before it has a tracer.
func watchedCalls(features *Features, ifInit filter) (rules filter) {
	if !features.Watched {
		return nil
	}
	allow, refusable := verdict(unix.SECCOMP_RET_ALLOW), traced(features, MayBeRefused)
	for _, call := range slices.Sorted(maps.Keys(LimitedCalls)) {
		rules = append(rules, ifEqual(call, refusable)...)
	}
	rules = append(rules, roomRules(features, ifInit)...)
	ifHigh := func(argument uint32) filter {
		return join(load(argument), when(unix.BPF_JGE, uint32(WatchedFiles()/2), traced(features, ChoosesDescriptor)), allow)
	}
	for _, call := range duplicatingCalls {
		rules = append(rules, ifEqual(call, ifHigh(secondArgument))...)
	}
	rules = append(rules, ifEqual(unix.SYS_FCNTL, load(secondArgument),
		ifEqual(unix.F_DUPFD, ifHigh(thirdArgument)), ifEqual(unix.F_DUPFD_CLOEXEC, ifHigh(thirdArgument)), allow)...)
	ifWritable := func(then ...filter) filter {
		return join(load(thirdArgument), when(unix.BPF_JSET, unix.PROT_WRITE, then...), allow)
	}
	takesMemory := allow
	if features.DataBytes != 0 {
		takesMemory = refusable
		rules = append(rules, ifEqual(unix.SYS_MPROTECT, ifWritable(refusable))...)
	}
	return join(rules, ifEqual(unix.SYS_MREMAP, traced(features, ResizesMapping)),
		ifEqual(unix.SYS_MMAP, load(fourthArgument), when(unix.BPF_JSET, unix.MAP_ANONYMOUS, ifWritable(takesMemory)),
			when(unix.BPF_JSET, unix.MAP_SHARED, traced(features, MapsFile)), ifWritable(takesMemory)))
}

// roomRules returns the rules for the calls that take room.
func roomRules(features *Features, ifInit filter) (rules filter) {
	allow, refusable := verdict(unix.SECCOMP_RET_ALLOW), traced(features, MayBeRefused)
	stopAt := func(calls []uint32, rule ...filter) {
		for _, call := range calls {
			rules = append(rules, ifEqual(call, rule...)...)
		}
	}
	stopAt(doubtfulCalls, ifInit, refusable)
	if features.Marked {
		stopAt(VectorWrites, load(thirdArgument), when(unix.BPF_JGT, MostMarkedPieces, refusable), allow)
		stopAt([]uint32{unix.SYS_FTRUNCATE, unix.SYS_TRUNCATE}, ifInit, traced(features, MakesHole))
		stopAt([]uint32{unix.SYS_MADVISE}, load(thirdArgument), ifEqual(unix.MADV_REMOVE, traced(features, MakesHole)), allow)
		return rules
	}
	stopAt(slices.Concat(PlainWrites, VectorWrites, namingCalls), ifInit, refusable)
	for _, call := range openingCalls {
		const makesFile = unix.O_CREAT | unix.O_TMPFILE&^unix.O_DIRECTORY
		rules = append(rules, ifEqual(call.number, load(call.flags), when(unix.BPF_JSET, makesFile, ifInit, refusable), allow)...)
	}
	return rules
}
