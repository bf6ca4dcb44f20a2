package script

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Clock passes time for a script. An error, such as that of a killed attempt, ends the script.
type Clock interface {
	// Sleep waits. A script that hangs sleeps for Forever, again and again.
	Sleep(d time.Duration) error
	// Burn spins until it has used d of CPU time.
	Burn(d time.Duration) error
}

// Forever outlasts every time limit.
const Forever = 100 * 365 * 24 * time.Hour

// RealClock is the Clock of a real agent. It stops when its context ends.
type RealClock struct {
	Context context.Context
}

// Sleep implements Clock.
func (c RealClock) Sleep(d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-c.Context.Done():
		return context.Cause(c.Context)
	}
}

// Burn implements Clock with the CPU time of the calling thread.
func (c RealClock) Burn(d time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start); err != nil {
		return err
	}
	for c.Context.Err() == nil {
		// Reading the thread's clock is a system call, so most of the time passes in this loop.
		for until := time.Now().Add(20 * time.Microsecond); time.Now().Before(until); {
			continue
		}
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
			return err
		}
		if time.Duration(now.Nano()-start.Nano()) >= d {
			return nil
		}
	}
	return context.Cause(c.Context)
}
