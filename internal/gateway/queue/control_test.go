package queue

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestALatePauseDoesNotUndoAResume(t *testing.T) {
	for name, c := range map[string]struct{ resent, moved bool }{
		"it was sent again meanwhile": {resent: true},
		"the resume changed nothing":  {},
		"another gateway has it":      {resent: true, moved: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
				fenced := func(id string, action api.ControlCampaignRequest_Action) *pb.QueueCall {
					call := controlCall("c", action)
					call.GetControl().FenceId = id
					_, call.GetControl().FencePosition, _ = cluster.Head(ctx)
					return call
				}
				s := newService(ctx, cluster)
				ask(t, s, startCall("c", `{"id": "a", "command": ["wait"]}`, `{"id": "b", "command": ["wait"], "after": ["a"]}`))
				late := fenced("pause", api.ControlCampaignRequest_ACTION_PAUSE)
				if c.resent {
					ask(t, s, late.CloneVT())
				}
				ask(t, s, fenced("resume", api.ControlCampaignRequest_ACTION_RESUME))
				if c.moved {
					s = newService(ctx, cluster)
				}
				late.Tenant = "red"
				_, err := s.Call(ctx, late)
				close(cluster.release)
				if synctest.Wait(); cluster.receipt("b").GetOutcome() != api.Committed {
					t.Fatalf("the campaign stopped after the late pause, whose error was %v", err)
				}
			})
		})
	}
}
