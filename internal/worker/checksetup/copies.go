package checksetup

import (
	"context"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

// roomPoll is how often a check that waits for room looks at the disk.
const roomPoll = 100 * time.Millisecond

// copies counts the bytes of those that checks have of kept results.
type copies struct {
	mu sync.Mutex
	// held has them all, and pending those that are not yet on the disk.
	held, pending int64
}

// tryAdd refuses a copy if all of them would take more room than they leave. A lone one may.
func (c *copies) tryAdd(bytes, free int64, always bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !always && c.held > 0 && c.held+bytes > free-c.pending-bytes {
		return false
	}
	c.held, c.pending = c.held+bytes, c.pending+bytes
	return true
}

func (c *copies) remove(held, pending int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held, c.pending = c.held-held, c.pending-pending
}

// copyCache returns a check's own copy of a kept result's cache. It first waits for other checks to give back room.
func (r *Result) copyCache(ctx context.Context, step *Step) (*Result, error) {
	k, bytes := r.keeper, r.bytes-r.record.WrittenBytes()
	if !k.copies.tryAdd(bytes, k.Caches.Free(), step.Waiting == nil) {
		done := step.Waiting()
		for began := time.Now(); !k.copies.tryAdd(bytes, k.Caches.Free(), ctx.Err() != nil || time.Since(began) > mostWait); {
			sleep.For(ctx, roomPoll)
		}
		done()
	}
	var err error
	cache := r.takeSpare(ctx)
	if cache == "" {
		cache, err = k.Caches.Clone(ctx, r.Cache, k.Caches.Free())
	}
	k.copies.remove(0, bytes)
	if room := min(k.Caches.Most(step.Limit), k.Caches.Free()) / roomPerSpare; err == nil && bytes >= leastSpareBytes && bytes <= room {
		r.makeSpare(room)
	}
	own := k.newResult(r.kind, cache)
	own.copiedBytes = bytes
	return own.unless(err)
}
