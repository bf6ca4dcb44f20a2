package queue

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// move adds a run that a worker had no room for, and does not wait.
func move(t *testing.T, s *Service, id string) {
	go func() {
		call := &pb.QueueCall{Tenant: "red", Unhurried: true, Call: &pb.QueueCall_Add{Add: &api.RunSpec{Id: id, Command: []string{"wait"}}}}
		if _, err := s.Call(t.Context(), call); err != nil {
			t.Error(err)
		}
	}()
	synctest.Wait()
}

func TestAGrowingBacklogIsStoredInFewCommits(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		s := newService(ctx, cluster)
		for i := range 300 {
			move(t, s, strconv.Itoa(i))
			time.Sleep(gatherTime / 100)
		}
		time.Sleep(gatherTime)
		if commits, _, _ := cluster.Head(ctx); commits > 5 {
			t.Errorf("three seconds of runs took %d commits", commits)
		}
		if _, listed := s.Lookup("red", "299"); !listed {
			t.Error("the last is not stored")
		}
	})
}

func TestCancellingAllReachesRunsThatWaitToBeStored(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		s := newService(ctx, cluster)
		move(t, s, "first")
		move(t, s, "second")
		ask(t, s, &pb.QueueCall{Call: &pb.QueueCall_CancelAll{CancelAll: &api.Empty{}}})
		time.Sleep(2 * gatherTime)
		if receipt := cluster.receipt("second"); receipt.GetOutcome() != api.Killed {
			t.Errorf("its receipt is %v", receipt)
		}
	})
}
