// Package batching makes batches larger when a process is busy, and adds no delay when it is not.
//
// A loop that sends whatever has gathered since its last send finds one or two items each time, even at
// full load, because sending is quick. But each send costs system calls and wakes threads at both ends,
// which is more than the items cost. So a loop that carries many items, in a process that carries many,
// rests between batches. The rest ends as soon as either rate falls, so it cannot hold a caller below them.
package batching

import (
	"sync"
	"time"
)

const (
	// Rates are counted over windows of this length.
	window = 20 * time.Millisecond
	// Items in a window that make a loop busy, and a process: 1,000 and 8,000 a second.
	busyLoop, busyProcess = 20, 160
)

// The time between the batches of a busy loop that sends, and of one that also syncs a disk.
const (
	Gap     = time.Millisecond
	SyncGap = 2 * time.Millisecond
)

// A busy loop whose items are slow anyway may add this part to the time that they take, up to longestGap.
const (
	slowShare  = 12
	longestGap = 4 * time.Millisecond
)

var (
	origin  = time.Now()
	process struct {
		sync.Mutex
		rate
	}
)

// A rate counts items in this window and the one before.
type rate struct {
	window          time.Duration
	current, before int
}

// add returns the larger count.
func (r *rate) add(now time.Duration, items int) int {
	switch number := now / window; {
	case number == r.window+1:
		*r = rate{window: number, before: r.current}
	case number > r.window:
		*r = rate{window: number}
	}
	r.current += items
	return max(r.current, r.before)
}

// A Pacer paces one loop. Its zero value is ready.
type Pacer struct {
	rate rate
	next time.Duration
}

// Took says that the loop has taken a batch, and how long it should leave before the next if it is busy.
func (p *Pacer) Took(items int, gap time.Duration) { p.took(time.Since(origin), items, gap) }

// TookOf is Took for a loop that sends requests, or their answers, and knows how many are under way.
// That and their rate say how long each takes. When it is long, as under overload, the loop rests for longer.
func (p *Pacer) TookOf(items, underWay int) { p.Took(items, p.gapFor(underWay)) }

func (p *Pacer) gapFor(underWay int) time.Duration {
	each := window * time.Duration(underWay) / time.Duration(max(p.rate.current, p.rate.before, 1))
	return min(max(each/slowShare, Gap), longestGap)
}

func (p *Pacer) took(now time.Duration, items int, gap time.Duration) {
	process.Lock()
	all := process.add(now, items)
	process.Unlock()
	if p.next = 0; p.rate.add(now, items) >= busyLoop && all >= busyProcess {
		p.next = now + gap
	}
}

// Busy reports whether the loop was busy at its last batch.
func (p *Pacer) Busy() bool { return p.next != 0 }

// Left returns how long it is until the next batch is due. It is not positive if that is now.
func (p *Pacer) Left() time.Duration { return p.next - time.Since(origin) }

// Rest waits until the next batch is due.
func (p *Pacer) Rest() { time.Sleep(p.Left()) }
