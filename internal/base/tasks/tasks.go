// Package tasks lets code that starts goroutines and waits for them also run in a simulation, on one thread.
//
// Such code takes its time, randomness and goroutines from a Runtime, and blocks only in that. It may use channels
// without blocking, and may hold a mutex only while it does not block.
package tasks

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A Simulator runs one task at a time, in an order that its seed decides.
type Simulator interface {
	Go(task func())
	Now() time.Time
	// After calls f later. It must not block.
	After(delay time.Duration, f func())
	// Await suspends the calling task until ready returns true, which it is asked after anything has happened.
	Await(ready func() bool)
	Uint64() uint64
}

// A Runtime with no Simulator is Go's own.
type Runtime struct{ Simulator Simulator }

// Go starts a task.
func (r Runtime) Go(task func()) {
	if r.Simulator != nil {
		r.Simulator.Go(task)
		return
	}
	go task()
}

// Now is time.Now.
func (r Runtime) Now() time.Time {
	if r.Simulator != nil {
		return r.Simulator.Now()
	}
	return time.Now()
}

// Since is time.Since.
func (r Runtime) Since(t time.Time) time.Duration {
	if r.Simulator != nil {
		return r.Simulator.Now().Sub(t)
	}
	return time.Since(t)
}

// ToMultiple returns the time until the clock's next multiple of period. Loops that wait for so long wake together.
func (r Runtime) ToMultiple(period time.Duration) time.Duration {
	return period - time.Duration(r.Now().UnixNano())%period
}

// Uint64 returns a random number.
func (r Runtime) Uint64() uint64 {
	if r.Simulator != nil {
		return r.Simulator.Uint64()
	}
	return rand.Uint64()
}

// Text returns a random text that no other call will.
func (r Runtime) Text() string {
	if r.Simulator != nil {
		return fmt.Sprintf("%016X", r.Simulator.Uint64())
	}
	return cryptorand.Text()
}

// A Timer ends one Wait each time that it is set. It belongs to one task.
type Timer struct {
	real      *time.Timer
	simulator Simulator
	deadline  time.Time // zero unless it is set
}

// NewTimer returns one that is set.
func (r Runtime) NewTimer(delay time.Duration) Timer {
	if r.Simulator == nil {
		return Timer{real: time.NewTimer(delay)}
	}
	t := Timer{simulator: r.Simulator}
	t.Reset(delay)
	return t
}

// Reset sets the timer anew.
func (t *Timer) Reset(delay time.Duration) {
	if t.real != nil {
		t.real.Reset(delay)
		return
	}
	t.deadline = t.simulator.Now().Add(delay)
	t.simulator.After(max(delay, 0), func() {})
}

// Stop frees the timer.
func (t *Timer) Stop() {
	if t.real != nil {
		t.real.Stop()
	}
}

// A Wakeup says what ended a Wait.
type Wakeup int

// The wakeups.
const (
	First Wakeup = iota
	Second
	TimedOut
	Cancelled
)

// Wait receives from the first channel or the second, unless the timer or ctx ends before. All but ctx may be nil.
func (r Runtime) Wait(ctx context.Context, timer *Timer, first, second <-chan struct{}) Wakeup {
	if r.Simulator != nil {
		return r.simulateWait(ctx, timer, first, second)
	}
	var timeout <-chan time.Time
	if timer != nil {
		timeout = timer.real.C
	}
	select {
	case <-first:
		return First
	case <-second:
		return Second
	case <-timeout:
		return TimedOut
	case <-ctx.Done():
		return Cancelled
	}
}

// simulateWait looks at the cases from a random one on, since a select may take any that is ready.
func (r Runtime) simulateWait(ctx context.Context, timer *Timer, first, second <-chan struct{}) Wakeup {
	var deadline time.Time
	if timer != nil {
		deadline = timer.deadline
	}
	cases := [...]<-chan struct{}{First: first, Second: second, Cancelled: ctx.Done()}
	wakeup := Wakeup(r.Uint64() % uint64(len(cases)))
	r.Simulator.Await(func() bool {
		for range cases {
			wakeup = (wakeup + 1) % Wakeup(len(cases))
			if tryReceive(cases[wakeup]) || wakeup == TimedOut && !deadline.IsZero() && r.Since(deadline) >= 0 {
				return true
			}
		}
		return false
	})
	if wakeup == TimedOut {
		timer.deadline = time.Time{}
	}
	return wakeup
}

func tryReceive(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Receive receives from a channel, and returns false if ctx ends first.
func (r Runtime) Receive(ctx context.Context, channel <-chan struct{}) bool {
	return r.Wait(ctx, nil, channel, nil) == First
}

// ReceiveWithin is Receive, for a limited time.
func (r Runtime) ReceiveWithin(ctx context.Context, channel <-chan struct{}, longest time.Duration) bool {
	timer := r.NewTimer(longest)
	defer timer.Stop()
	return r.Wait(ctx, &timer, channel, nil) == First
}

// Sleep waits for a time or the end of ctx, and reports whether that is still live.
func (r Runtime) Sleep(ctx context.Context, length time.Duration) bool {
	r.ReceiveWithin(ctx, nil, length)
	return ctx.Err() == nil
}

// Acquire sends to a buffered channel, unless ctx ends first.
func (r Runtime) Acquire(ctx context.Context, semaphore chan<- struct{}) error {
	if r.Simulator != nil {
		r.Simulator.Await(func() bool { return len(semaphore) < cap(semaphore) || ctx.Err() != nil })
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WithTimeout is context.WithTimeout, except that the context's error may be either of that package's.
func (r Runtime) WithTimeout(ctx context.Context, longest time.Duration) (context.Context, context.CancelFunc) {
	if r.Simulator == nil {
		return context.WithTimeout(ctx, longest)
	}
	ctx, cancel := context.WithCancel(ctx)
	r.Simulator.After(longest, cancel)
	return ctx, cancel
}

// WithBoth returns a context that ends as soon as either does. It has the values of the first.
func (r Runtime) WithBoth(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if r.Simulator == nil {
		stop := context.AfterFunc(other, cancel)
		return ctx, func() {
			stop()
			cancel()
		}
	}
	r.Go(func() {
		r.Receive(ctx, other.Done())
		cancel()
	})
	return ctx, cancel
}

// Each calls do for every number below count at once, waits for all, and returns the first error.
func (r Runtime) Each(count int, do func(int) error) (first error) {
	switch count {
	case 0:
		return nil
	case 1:
		return do(0)
	}
	var ended atomic.Int64
	var failure sync.Once
	done := make(chan struct{})
	for i := range count {
		r.Go(func() {
			if err := do(i); err != nil {
				failure.Do(func() { first = err })
			}
			if ended.Add(1) == int64(count) {
				close(done)
			}
		})
	}
	r.Receive(context.Background(), done)
	return first
}
