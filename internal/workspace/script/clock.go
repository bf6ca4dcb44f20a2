package script

import (
	"context"
	"errors"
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

// A paidClock adds up the time that passes on another.
type paidClock struct {
	Clock
	paid time.Duration
}

func (c *paidClock) Sleep(d time.Duration) error {
	c.paid += d
	return c.Clock.Sleep(d)
}

func (c *paidClock) Burn(d time.Duration) error {
	c.paid += d
	return c.Clock.Burn(d)
}

// RealClock is the Clock of an agent that runs inside a worker. It stops when its context ends.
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
	return burn(c.Context, unix.CLOCK_THREAD_CPUTIME_ID, d)
}

// processClock is the Clock of an agent that has a process to itself. It needs none of the threads that
// Go starts for timers and for locking a goroutine to a thread.
type processClock struct{}

func (processClock) Sleep(d time.Duration) error {
	left := unix.NsecToTimespec(int64(d))
	for {
		if err := unix.Nanosleep(&left, &left); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (processClock) Burn(d time.Duration) error {
	return burn(context.Background(), unix.CLOCK_PROCESS_CPUTIME_ID, d)
}

func burn(ctx context.Context, clock int32, d time.Duration) error {
	var start, now unix.Timespec
	if err := unix.ClockGettime(clock, &start); err != nil {
		return err
	}
	for ctx.Err() == nil {
		// Reading a CPU clock is a system call, so most of the time passes in this loop.
		for until := time.Now().Add(20 * time.Microsecond); time.Now().Before(until); {
			continue
		}
		if err := unix.ClockGettime(clock, &now); err != nil {
			return err
		}
		if time.Duration(now.Nano()-start.Nano()) >= d {
			return nil
		}
	}
	return context.Cause(ctx)
}
