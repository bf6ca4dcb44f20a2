package confine

import "golang.org/x/sys/unix"

// architecture is the only one whose system calls the seccomp filter lets through.
const architecture = unix.AUDIT_ARCH_AARCH64

var (
	olderLimitedCalls map[uint32]LimitedCall
	olderRoomCalls    []uint32
	openingCalls      = []openingCall{{unix.SYS_OPENAT, thirdArgument}}
	duplicatingCalls  = []uint32{unix.SYS_DUP3}
)
