package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

const (
	// A commit that waits for room asks every second or two. It has stopped once it has not for waiterSilence.
	waiterSilence = 5 * time.Second
	// blameTurn is well over the time in which a commit that a majority blames is given up.
	blameTurn = 2 * storeapi.OverfillPatience
)

// blame picks which of the commits that have filled the disk is to be given up: the largest, since the others may
// fit once it has gone. Replicas may each pick another, so for every turn in which none goes, one more is blamed.
type blame struct {
	mutex   sync.Mutex
	waiters map[uint64]waiter // by serial
	since   time.Time         // when the first came, or the last went
}

type waiter struct {
	bytes uint64
	asked time.Time
}

// refuse returns the error for a commit without whose bytes the disk would have room.
func (b *blame) refuse(serial, bytes uint64, now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters == nil {
		b.waiters, b.since = map[uint64]waiter{}, now
	}
	bytes = max(bytes, b.waiters[serial].bytes)
	larger := 0
	for other, w := range b.waiters {
		if now.Sub(w.asked) > waiterSilence {
			delete(b.waiters, other)
			b.since = now
		} else if cmp.Or(cmp.Compare(w.bytes, bytes), cmp.Compare(other, serial)) > 0 {
			larger++
		}
	}
	if b.waiters[serial] = (waiter{bytes, now}); now.Sub(b.since) < time.Duration(larger)*blameTurn {
		return storeapi.ErrAnotherOverfills
	}
	return storeapi.ErrOverfills
}
