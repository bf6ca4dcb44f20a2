// Package follow tells gateways when the queued runs end that their callers wait for.
//
// A backlog may have a million callers. If each had a call open at the scheduler, waiting would cost more than running,
// and a lost stream would start them all again at once. So a gateway has one Follower for each tenant, which asks the
// scheduler's Book in rounds. A caller who waits then costs an entry in each.
//
// Every run that is watched is reported once, unless its Wait is cancelled. If a round is lost, or another scheduler
// takes over, the follower names all of its runs again.
package follow

import (
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// perRound bounds the runs in a request and in a reply.
	perRound = 2048
	// largestResult is the most that a Book keeps of a run. A larger result is looked up.
	largestResult = 4 << 10
	// A Book forgets a follower that has been silent for this long.
	forgetAfter = 30 * time.Second
)

// A Book is what one scheduler knows of its followers. The zero value is ready. It is not safe for concurrent use.
type Book struct{ readers map[uint64]*reader }

type reader struct {
	rounds uint64
	heard  time.Time
	runs   map[string]struct{}
	left   []*api.RunResult
}

// Answer takes a round. queued reports whether a run is in the queue, so that Ended will hear of it.
func (b *Book) Answer(now time.Time, round *pb.Follow, queued func(id string) bool) *pb.Followed {
	b.forgetSilent(now)
	if b.readers == nil {
		b.readers = map[uint64]*reader{}
	}
	if round.Round == 0 && b.readers[round.Follower] == nil {
		b.readers[round.Follower] = &reader{runs: map[string]struct{}{}}
	}
	r := b.readers[round.Follower]
	if r == nil || r.rounds != round.Round {
		delete(b.readers, round.Follower)
		return &pb.Followed{Lost: true}
	}
	r.rounds, r.heard = r.rounds+1, now
	for _, id := range round.Runs {
		if queued(id) {
			r.runs[id] = struct{}{}
		} else {
			r.left = append(r.left, &api.RunResult{Id: id})
		}
	}
	count := min(len(r.left), perRound)
	reply := &pb.Followed{Left: r.left[:count:count]}
	r.left = r.left[count:]
	return reply
}

// Ended says that a run has its receipt. The result may be nil, and must not change afterwards.
func (b *Book) Ended(now time.Time, id string, result *api.RunResult) {
	b.forgetSilent(now)
	for _, r := range b.readers {
		if _, follows := r.runs[id]; follows {
			if result == nil || result.SizeVT() > largestResult {
				result = &api.RunResult{Id: id}
			}
			delete(r.runs, id)
			r.left = append(r.left, result)
		}
	}
}

func (b *Book) forgetSilent(now time.Time) {
	for id, r := range b.readers {
		if now.Sub(r.heard) > forgetAfter {
			delete(b.readers, id)
		}
	}
}
