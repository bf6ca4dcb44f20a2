package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/follow"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Parked requests
//
// A stream may have any number of runs in the durable queue, so their requests wait with no goroutine and no call of
// their own: see package follow. Only memory bounds them, and a tenant that has more than its part of that is refused.

// waiterBytes is about what a parked request holds beside its spec, here and at the scheduler.
const waiterBytes = 2 << 10

// errStored says that a run has been moved to the durable queue.
var errStored = errors.New("the run is in the durable queue")

func hasRoomToWait(tenant string, spec *api.RunSpec) bool {
	pool, size := processPools()[forWaiters], int64(waiterBytes+spec.SizeVT())
	fits := pool.TryTake(tenant, size)
	if fits {
		pool.Give(tenant, size)
	}
	return fits
}

// rejoin parks a request that was sent again, if its run seems to be queued, and reports whether it did.
func (s *runStream) rejoin(ctx context.Context, who *caller, request *api.RunRequest) bool {
	if !request.Resent || request.Detach {
		return false
	}
	tenant := cmp.Or(request.Spec.GetTenant(), who.tenant)
	place, listed := s.gateway.queue.Lookup(tenant, request.Spec.GetId())
	return listed && place.Tenant == tenant && who.owns(tenant) && s.park(ctx, who, tenant, request)
}

// park answers a request once its run has left the queue. It does nothing, and reports that, if there is no memory.
func (s *runStream) park(ctx context.Context, who *caller, tenant string, request *api.RunRequest) bool {
	pool, size := processPools()[forWaiters], int64(waiterBytes+request.SizeVT())
	if !pool.TryTake(tenant, size) {
		return false
	}
	kind := summary.KindOfSpec(request.Spec)
	s.parked.Watch(followerOf(s.gateway, tenant), request.Spec.Id, func(result *api.RunResult, err error) {
		defer pool.Give(tenant, size)
		switch {
		case err != nil:
			s.answer(resultOfError(request.Tag, request.Spec.Id, afterAcceptance(err)))
		case result == nil:
			s.askAgain(ctx, who, request)
		case result.Receipt != nil && who.asking(kind).Repeats(request.Spec.Id, result.Receipt, nil) != nil:
			s.askAgain(ctx, who, request) // which finds the receipt, and says what is wrong
		default:
			result = result.CloneVT()
			result.Tag = request.Tag
			s.answer(result)
		}
	})
	return true
}

// askAgain takes a request the way of any whose run may have been accepted.
func (s *runStream) askAgain(ctx context.Context, who *caller, request *api.RunRequest) {
	request = request.CloneVT() // its first try may still be kept for a restart
	request.Resent = true
	s.take(ctx, who, request, false)
}

func followerOf(g *gateway, tenant string) *follow.Follower {
	q := g.quotas.of(tenant)
	q.following.Do(func() {
		q.follower.Ask = func(round *pb.Follow) (*pb.Followed, error) {
			reply, err := g.askScheduler(g.lifetime, tenant, &pb.QueueCall{Call: &pb.QueueCall_Find{Find: &pb.FindQueued{Follow: round}}})
			return reply.GetFollowed(), err
		}
	})
	return &q.follower
}
