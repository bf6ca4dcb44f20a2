package logfeed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// CatchUpBytes is how much of the log a store may lack before it counts as catching up.
const CatchUpBytes = 16 << 20

// keepFor is how long after the last store has caught up another may begin, and still find the log parsed.
const keepFor = time.Minute

// CatchUp gives turns to the stores that are far behind, as many are after a zone is lost. Commits may wait for the
// same sequencer, so all of those stores together get only a few cores. They must still gain on the log, and so share each parse:
//
//   - While any is catching up, Recent keeps far more.
//   - Every other turn goes to the hindmost, which so joins those ahead of it, however little is kept.
//   - The rest go to the foremost, which may be a store that readers wait for.
//
// It is safe for concurrent use. journal/repair-and-the-feed.md has what each part gains.
type CatchUp struct {
	recent *Recent
	bytes  int64
	shrink *time.Timer

	mutex    sync.Mutex
	free     int
	waiting  []waiter // by from
	foremost bool     // had the last turn
}

type waiter struct {
	from uint64
	turn chan struct{}
}

// NewCatchUp allows so many turns at once, and has recent keep so many bytes for them.
func NewCatchUp(recent *Recent, turns int, bytes int64) *CatchUp {
	c := &CatchUp{recent: recent, bytes: bytes, free: turns}
	c.shrink = time.AfterFunc(keepFor, func() { recent.resize(0) })
	c.shrink.Stop()
	return c
}

// Begin waits for a turn to read the log from an index. Call End after it, unless it fails.
func (c *CatchUp) Begin(ctx context.Context, from uint64) error {
	c.shrink.Reset(keepFor)
	c.recent.resize(c.bytes)
	w := waiter{from, make(chan struct{})}
	c.change(func() {
		at, _ := slices.BinarySearchFunc(c.waiting, from, func(other waiter, from uint64) int { return cmp.Compare(other.from, from) })
		c.waiting = slices.Insert(c.waiting, at, w)
	})
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
	}
	c.change(func() {
		if at := slices.Index(c.waiting, w); at >= 0 {
			c.waiting = slices.Delete(c.waiting, at, at+1)
		} else {
			c.free++
		}
	})
	return ctx.Err()
}

// End gives up a turn.
func (c *CatchUp) End() { c.change(func() { c.free++ }) }

// change hands out the turns that are free afterwards.
func (c *CatchUp) change(edit func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for edit(); c.free > 0 && len(c.waiting) > 0; c.free-- {
		at := 0
		if c.foremost = !c.foremost; c.foremost {
			at = len(c.waiting) - 1
		}
		close(c.waiting[at].turn)
		c.waiting = slices.Delete(c.waiting, at, at+1)
	}
}
