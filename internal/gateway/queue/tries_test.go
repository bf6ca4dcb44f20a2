package queue

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAJobThatAnotherRetryMayHaveDoneIsNeitherRedoneNorCounted(t *testing.T) {
	const job = `{"id": "x", "command": ["false"]}`
	for _, startsFirst := range []bool{false, true} {
		for command, redone := range map[string]bool{"false": false, "another job": true} {
			t.Run(fmt.Sprint(startsFirst, " ", command), func(t *testing.T) {
				inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
					s := newService(ctx, cluster)
					cluster.receipts["x"] = &api.Receipt{Outcome: api.Aborted, Summary: "false"}
					if startsFirst {
						ask(t, s, startCall("c", job))
					}
					cluster.mutex.Lock()
					cluster.receipts["x.retry1"] = &api.Receipt{Outcome: api.Aborted, Summary: "false"}
					cluster.receipts["x.retry2"] = &api.Receipt{Outcome: api.Committed, Summary: command}
					cluster.mutex.Unlock()
					ask(t, s, startCall("c", job))
					retry := controlCall("c", api.ControlCampaignRequest_ACTION_RETRY)
					retry.Tenant = "red"
					if _, err := s.Call(ctx, retry); (err == nil) != redone || !redone && connect.CodeOf(err) != connect.CodeAlreadyExists {
						t.Fatalf("the retry gave %v", err)
					}
					synctest.Wait()
					get := &pb.QueueCall{Call: &pb.QueueCall_Get{Get: &api.GetCampaignRequest{Name: "c"}}}
					if status := ask(t, s, get).Campaigns[0]; slices.Contains(cluster.sent, "x.retry3") != redone || status.Committed > 0 {
						t.Fatalf("%v were sent, and the status is %v", cluster.sent, status)
					}
				})
			})
		}
	}
}

func TestTwoCampaignsDoNotRetryOneJobAtOnce(t *testing.T) {
	const job = `{"id": "x", "command": ["false"]}`
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		s := newService(ctx, cluster)
		ask(t, s, startCall("first", job, `{"command": ["wait"]}`))
		ask(t, s, startCall("other", job))
		ask(t, s, controlCall("first", api.ControlCampaignRequest_ACTION_PAUSE))
		ask(t, s, controlCall("first", api.ControlCampaignRequest_ACTION_RETRY))
		again := controlCall("other", api.ControlCampaignRequest_ACTION_RETRY)
		again.Tenant = "red"
		if _, err := s.Call(ctx, again); connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Fatalf("the second retry gave %v", err)
		}
	})
}
