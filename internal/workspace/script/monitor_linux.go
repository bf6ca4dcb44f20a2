package script

import (
	"syscall"
	"time"
)

// slowMonitor lets the kernel be very late with the timers of Go's other threads. Its monitor thread would otherwise
// poll for as long as the agent works, and pass the processor to another thread at each call that blocks. An agent has
// one goroutine, so neither is of any use. The caller's own sleeps stay exact, if it stays on its thread.
func slowMonitor() {
	const others, own = uintptr(time.Minute), uintptr(250 * time.Microsecond)
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, others, 0) // cgo forbids it
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, own, 0)           // it cannot fail
}
