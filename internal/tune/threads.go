package tune

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"time"
)

// Threads
//
// Whenever a goroutine becomes ready and a processor is idle, Go wakes a thread for it. A process that only passes
// messages on readies a few goroutines for each, which have some microseconds of work apiece. With many processors it
// spends more on waking threads and putting them to sleep than on that work. With only as many as the work needs,
// the goroutines take turns on threads that are already awake, and what they send leaves in larger batches.
//
// So a steadily loaded process gives up the processors that it does not need. It takes more as soon as its use
// rises, and takes all of them when goroutines wait for long, whatever the cause, or when it is nearly idle.
const (
	lookEvery = 100 * time.Millisecond
	// Processors are given up after this many looks in a row found them spare.
	steadyLooks = 10
	// fullUse is the part of its processors' time that a process plans to use.
	fullUse = 0.7
	// A process that uses less of one core than idleUse has nothing to save.
	idleUse = 0.15
	// Goroutines wait for long if more than lateShare of their waits for a processor pass lateWait.
	lateWait, lateShare = 10 * time.Millisecond, 0.05
)

// Cores is how many processors the process started with.
var Cores = runtime.GOMAXPROCS(0)

// FitThreads keeps GOMAXPROCS as low as the load allows, but no lower than least, until ctx ends.
func FitThreads(ctx context.Context, least int) {
	defer runtime.GOMAXPROCS(Cores)
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	f, before := fit{least: least, most: Cores, processors: Cores}, measure()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := measure()
		used := float64(now.cpu-before.cpu) / float64(now.at.Sub(before.at))
		runtime.GOMAXPROCS(f.next(used, float64(now.lateWaits-before.lateWaits) > lateShare*float64(now.waits-before.waits)))
		before = now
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

// A fit chooses the number of processors.
type fit struct {
	least, most, processors int
	spareLooks, needed      int // in a row, and the most that any of those needed
}

// next takes the cores that were used since the last look, and whether goroutines waited for long.
func (f *fit) next(used float64, late bool) int {
	need := min(max(int(math.Ceil(used/fullUse)), f.least), f.most)
	if late || used < idleUse {
		need = f.most
	}
	f.spareLooks, f.needed = f.spareLooks+1, max(f.needed, need)
	if need >= f.processors || f.spareLooks == steadyLooks {
		f.processors, f.spareLooks, f.needed = f.needed, 0, 0
	}
	return f.processors
}
