package store

import (
	"errors"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A store lets in brakeRuns new runs for each stretch of the log that it applies, or each brakeRest without one.
	// That is over 100,000 a second while applying is quick.
	brakeRuns = 256
	brakeRest = 2 * time.Millisecond
)

var errBraking = errors.New("the store is busy applying the log, and new runs must wait")

// A brake ties the rate of new runs to the rate at which the store applies the log.
//
// A run that reads waits for its version, and so slows down by itself. One that only adds to counters or sends
// messages does not, and could leave the stores ever further behind. But every run starts by asking a store
// whether its id has a receipt. A store with a backlog refuses to say no, so the caller turns to another replica,
// and waits if they all refuse. Afterwards it says no only a few times for each stretch, or the runs
// that waited would start together and make a larger backlog. A store that has just started says nothing of receipts until
// it has caught up and filled its cache, or runs that read nothing would have the cluster to themselves after a blackout.
type brake struct {
	mutex    sync.Mutex
	backlog  uint64 // the commit index when the log last had more than one reply could take
	applying bool
	passed   int // runs, since refilled
	refilled time.Time
}

// begin and end go around the applying of each reply.
func (b *brake) begin(reply *pb.FeedReply) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.applying = true; reply.ThroughIndex < reply.CommitIndex {
		b.backlog = reply.CommitIndex
	}
}

func (b *brake) end(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applying, b.passed, b.refilled = false, 0, now
}

// pass reports whether the store may say that a run has no receipt at an index.
func (b *brake) pass(index uint64, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.applying && now.Sub(b.refilled) >= brakeRest {
		b.passed, b.refilled = 0, now
	}
	if index < b.backlog || b.passed == brakeRuns {
		return false
	}
	b.passed++
	return true
}
