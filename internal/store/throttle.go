package store

import (
	"sync"
	"time"
)

const (
	// longestRest keeps a copy well within the time after which the leader calls it stalled.
	longestRest = 3 * time.Second
	// Latencies are averaged over about recentWindow, and compared with their average over usualWindow without copies.
	recentWindow, usualWindow = time.Second, 10 * time.Second
	// A copy's rest is a multiple of its work: restGain times the relative rise in latency, and at most mostRest.
	restGain, mostRest = 6, 3
)

// A copyThrottle keeps the copying of shards from crowding out commits.
//
// Copies compete with staging for the CPU and the disk, so the latency of staging shows what they cost, whichever is
// short. They rest for as far as it has risen since they began. A store with room to spare, or no commits, copies at
// full speed.
type copyThrottle struct {
	mutex         sync.Mutex
	recent, usual float64 // seconds
	observed      time.Time
	copied        time.Time // when a page last came or went
}

// observe takes the time from the arrival of some pieces until they were synced.
func (t *copyThrottle) observe(now time.Time, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := now.Sub(t.observed)
	t.observed = now
	t.recent += (latency.Seconds() - t.recent) * min(1, float64(elapsed)/float64(recentWindow))
	if now.Sub(t.copied) > copyGrace {
		t.usual += (latency.Seconds() - t.usual) * min(1, float64(elapsed)/float64(usualWindow))
	}
}

// notePage records that a page came or went, and returns how many times as long as it took the copy should rest.
func (t *copyThrottle) notePage(now time.Time) float32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.copied = now
	if t.usual == 0 || now.Sub(t.observed) > recentWindow {
		return 0
	}
	return float32(min(max(restGain*(t.recent/t.usual-1), 0), mostRest))
}
