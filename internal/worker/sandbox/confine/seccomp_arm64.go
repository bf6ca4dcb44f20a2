package confine

import "golang.org/x/sys/unix"

// architecture is the only one whose system calls the seccomp filter lets through.
const architecture = unix.AUDIT_ARCH_AARCH64

var (
	olderLimitedCalls map[uint32]LimitedCall
	olderFreeingCalls []uint32
	duplicatingCalls  = []uint32{unix.SYS_DUP3}
)
