// Package goruntime sets up Go's runtime for a process that serves. journal/runtime-tuning.md has what each part gains.
package goruntime

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	lookEvery = 100 * time.Millisecond
	// A process is idle after idleLooks in a row found it using less than idleUse of a core.
	idleLooks, idleUse = 10, 0.25
	// It is not while more than lateShare of its goroutines' waits for a processor pass lateWait, as on a crowded machine.
	lateWait, lateShare = 10 * time.Millisecond, 0.05
)

// Cores is how many processors the process started with.
var Cores = runtime.GOMAXPROCS(0)

// RestWhenIdle keeps a nearly idle process on one processor, with lazy timers, until ctx ends.
//
// Whenever a goroutine becomes ready and a processor is idle, Go wakes a thread for it. A process that handles
// a message every few milliseconds spends more on that than on the messages.
func RestWhenIdle(ctx context.Context) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	var idle idleness
	for before := measure(); ctx.Err() == nil; <-ticker.C {
		now, rested := measure(), idle.rests()
		idle.look(before, now)
		before = now
		switch {
		case idle.rests() && !rested:
			runtime.GOMAXPROCS(1)
			LazyTimers(true)
		case rested && !idle.rests():
			runtime.GOMAXPROCS(Cores)
			LazyTimers(false)
		}
	}
}

// A reading holds totals since the process started.
type reading struct {
	at               time.Time
	cpu              time.Duration
	waits, lateWaits uint64
}

func measure() reading {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	r, waits := reading{at: time.Now(), cpu: CPU()}, samples[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if r.waits += count; waits.Buckets[i] >= lateWait.Seconds() {
			r.lateWaits += count
		}
	}
	return r
}

// idleness counts the looks in a row that found the process idle.
type idleness int

func (i *idleness) look(before, now reading) {
	busy := float64(now.cpu-before.cpu) >= idleUse*float64(now.at.Sub(before.at))
	late := float64(now.lateWaits-before.lateWaits) > lateShare*float64(now.waits-before.waits)
	if *i = min(*i+1, idleLooks); busy || late {
		*i = 0
	}
}

func (i idleness) rests() bool { return i == idleLooks }
