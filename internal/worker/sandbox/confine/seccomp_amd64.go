package confine

import "golang.org/x/sys/unix"

// architecture is the only one whose system calls the seccomp filter lets through.
const architecture = unix.AUDIT_ARCH_X86_64
