package lifecycle

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

const (
	// A first pause is this long, and each that runs out is followed by one twice as long.
	firstPause = 50 * time.Millisecond
	// After this many, the attempt counts as lost. The sixth needs none, since it holds its scope.
	mostPauses = 8
	// A pause is asked for once a round of following is this quick, or after this many rounds: it must be short.
	quickRound, slowRounds = 25 * time.Millisecond, 4
)

// Searches gives runs the committed workspace to search.
type Searches interface {
	For(tenant string, share memorypool.Share, charge func(time.Duration)) search.Source
}

func (r *Run) searchSource() search.Source {
	if r.host.Searches == nil {
		return nil
	}
	return r.host.Searches.For(r.spec.Tenant, r.host.Memory.For(r.spec.Tenant), func(used time.Duration) {
		if r.tally.cpu.Add(int64(used)); r.host.Charge != nil {
			r.host.Charge(used)
		}
	})
}

// submitSearches sends a submission, and follows its searches to the head for as long as the leader asks.
func (s *session) submitSearches(submit *pb.Submit, send func() (*pb.Response, error)) (*pb.Response, error) {
	submit.Commit.Searches, submit.Searched = s.branch.Searches()
	isBatch := submit.Shared != nil
	if isBatch {
		submit.Searched = s.rider.Searched(submit.Searched)
	}
	for round, pauses := 1, 0; ; round++ {
		response, err := send()
		if response.GetStatus() != pb.Response_SEARCH_AGAIN {
			return response, err
		}
		if response.Pause {
			pauses++
		}
		if pauses > mostPauses && isBatch {
			return nil, errSearchesMoved
		} else if pauses > mostPauses {
			return nil, s.branch.SearchConflict()
		}
		start := s.host.Clock.Now()
		if err := s.branch.FollowSearches(response.Head); err != nil {
			return nil, err
		} else if isBatch && !s.rider.FollowSearches(s.ctx, response.Head) {
			return nil, errSearchesMoved
		}
		submit.Commit.Searches, _ = s.branch.Searches()
		submit.Searched.Version = response.Head
		if round >= slowRounds || s.host.Clock.Now().Sub(start) < quickRound {
			submit.Searched.PauseMs = uint32(firstPause.Milliseconds()) << pauses
		}
	}
}
