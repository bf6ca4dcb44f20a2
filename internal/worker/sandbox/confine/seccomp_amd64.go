package confine

import "golang.org/x/sys/unix"

// architecture is the only one whose system calls the seccomp filter lets through.
const architecture = unix.AUDIT_ARCH_X86_64

// These include calls that newer architectures lack.
var (
	olderLimitedCalls = map[uint32]LimitedCall{unix.SYS_FORK: startsTask, unix.SYS_VFORK: startsTask, unix.SYS_INOTIFY_INIT: watchesFiles}
	olderRoomCalls    = []uint32{unix.SYS_CREAT, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK, unix.SYS_RENAME}
	openingCalls      = []openingCall{{unix.SYS_OPENAT, thirdArgument}, {unix.SYS_OPEN, secondArgument}}
	duplicatingCalls  = []uint32{unix.SYS_DUP2, unix.SYS_DUP3}
)
