package queue

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAQueueHoldsItsOwnSnapshotsWhileItsRunsMayStart(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		cluster.receipts["snap-foreign"] = &api.Receipt{Reason: api.ReasonSnapshot, Tenant: "blue", Fork: 1}
		cluster.receipts["snap-older"] = &api.Receipt{Reason: api.ReasonSnapshot, Tenant: "red", Fork: 3}
		cluster.receipts["snap-newer"] = &api.Receipt{Reason: api.ReasonSnapshot, Tenant: "red", Fork: 7}
		holds := func(want uint64) {
			t.Helper()
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			if got := *cmp.Or(cluster.held, new(uint64(0))); got != want {
				t.Fatalf("it holds version %d, not %d", got, want)
			}
		}
		from := func(snapshot string) *pb.QueueCall {
			call := startCall(snapshot, `{"command": ["wait"]}`)
			call.GetStart().Defaults = &api.RunSpec{FromSnapshot: snapshot}
			return call
		}
		s := newService(ctx, cluster)
		ask(t, s, from("snap-foreign"))
		holds(0)
		single := &api.RunSpec{Id: "single", Command: []string{"wait"}, FromSnapshot: "snap-newer"}
		ask(t, s, &pb.QueueCall{Call: &pb.QueueCall_Add{Add: single}})
		holds(7)
		ask(t, s, from("snap-older"))
		holds(3)

		s = newService(ctx, cluster) // another gateway takes over
		ask(t, s, startCall("plain", `{"command": ["wait"]}`))
		holds(3)
		cluster.paused.Store(true) // so that nothing is saved after the order itself
		ask(t, s, controlCall("snap-older", api.ControlCampaignRequest_ACTION_CANCEL))
		holds(7)
		cluster.paused.Store(false)
		ask(t, s, controlCall("snap-older", api.ControlCampaignRequest_ACTION_RETRY))
		holds(3)

		close(cluster.release)
		time.Sleep(4 * saveInterval)
		synctest.Wait()
		holds(0)
	})
}
