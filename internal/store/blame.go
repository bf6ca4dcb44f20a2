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

// blame picks which of the commits that have filled the disk are to be given up: the largest, as many as must go for
// it to have room, since the others may fit then. Replicas may each pick others, so for every turn in which none goes, as
// many more are blamed.
type blame struct {
	mutex   sync.Mutex
	waiters map[uint64]waiter // by serial
	since   time.Time         // when the first came, or the last went
}

type waiter struct {
	bytes uint64
	asked time.Time
}

// refuse returns the error for a commit that has staged some bytes, on a disk that lacks some of its margin.
func (b *blame) refuse(serial, bytes, lacking uint64, now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters == nil {
		b.waiters, b.since = map[uint64]waiter{}, now
	}
	bytes, lacking = max(bytes, b.waiters[serial].bytes), max(lacking, 1)
	b.waiters[serial] = waiter{bytes, now}
	var all, larger uint64
	for other, w := range b.waiters {
		if now.Sub(w.asked) > waiterSilence {
			delete(b.waiters, other)
			b.since = now
		} else if all += w.bytes; cmp.Or(cmp.Compare(w.bytes, bytes), cmp.Compare(other, serial)) > 0 {
			larger += min(w.bytes, lacking)
		}
	}
	switch {
	case all < lacking: // something else has filled it
		b.since = now
		return errDiskFull
	case now.Sub(b.since) < time.Duration(larger/lacking)*blameTurn:
		return storeapi.ErrAnotherOverfills
	}
	return storeapi.ErrOverfills
}
