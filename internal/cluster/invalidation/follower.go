package invalidation

import (
	"context"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Screen is served by gateways. It tells an agent that refreshes whether the leader would have anything to say.
var Screen = rpc.Method[pb.Subscription, pb.Screened]{ID: 85, Name: "gateway.screen"}

// Fetches are meanGap apart on average, which bounds the leader's work however many agents refresh. Up to fetchBurst
// may come sooner, so that below that rate no refresh waits. A run would add up those waits over all its turns.
const meanGap, fetchBurst = 4 * time.Millisecond, 25

// A Follower keeps an Index up to date. It fetches the leader's changes once in each Period, or sooner for those who
// wait to be screened. It is safe for concurrent use.
type Follower struct {
	index *Index
	// fetch returns the leader's answer, or nil if there is no leader.
	fetch  func(context.Context, *pb.GetChanges) *pb.Response
	wanted chan struct{}

	mutex   sync.Mutex
	waiting []screening
}

type screening struct {
	*pb.Subscription
	reply func(*pb.Screened)
}

// NewFollower returns a follower that has yet to Run.
func NewFollower(index *Index, fetch func(context.Context, *pb.GetChanges) *pb.Response) *Follower {
	return &Follower{index: index, fetch: fetch, wanted: make(chan struct{}, 1)}
}

// Screen calls reply after the next fetch that has not begun yet. reply must not block.
func (f *Follower) Screen(subscription *pb.Subscription, reply func(*pb.Screened)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiting = append(f.waiting, screening{subscription, reply})
	select {
	case f.wanted <- struct{}{}:
	default:
	}
}

func (f *Follower) takeWaiting() (waiting []screening) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	waiting, f.waiting = f.waiting, nil
	return waiting
}

// nextFetch returns when a fetch is allowed, given when the last one was.
func nextFetch(last, now time.Time) time.Time {
	saved := min(now.Sub(last), fetchBurst*meanGap)
	return now.Add(meanGap - saved)
}

// Run follows the leader until ctx ends, for as long as any worker would hear of a change.
func (f *Follower) Run(ctx context.Context) {
	next, roundEnd := &pb.GetChanges{}, time.Now()
	for allowed := time.Now(); sleep.For(ctx, time.Until(allowed)); allowed = nextFetch(allowed, time.Now()) {
		select {
		case <-ctx.Done():
		case <-f.wanted:
		case <-time.After(Period):
		}
		waiting := f.takeWaiting()
		if len(waiting) == 0 && f.index.Idle() {
			continue
		}
		response := f.fetch(ctx, next)
		if batches := response.GetChanges(); len(batches) > 0 {
			next.AfterIndex = batches[len(batches)-1].Index
			f.index.Note(batches)
		}
		for _, s := range waiting {
			s.reply(&pb.Screened{Unchanged: response != nil && f.index.Unchanged(s.Subscription), Head: response.GetHead()})
		}
		// While there is no leader, nothing changes, and the index still answers its calls.
		if now := time.Now(); len(waiting) == 0 || now.Sub(roundEnd) >= Period {
			f.index.Advance(now)
			roundEnd = now
		}
	}
}
