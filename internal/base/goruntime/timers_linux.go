package goruntime

import (
	"syscall"
	"time"
)

// LazyTimers says whether the kernel may be a quarter of a millisecond late with the process's timers.
//
// After each system call that might block, Go's monitor thread wakes every 20 µs for as long as the process has
// work. For a process that wakes often and does little each time, that is a seventh of its CPU.
func LazyTimers(lazy bool) {
	slack := 50 * time.Microsecond // the kernel's own
	if lazy {
		slack = 250 * time.Microsecond
	}
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0) // a build with cgo cannot
}
