package schedule

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAResentControlDoesNotUndoALaterOne(t *testing.T) {
	c := New(&pb.CampaignHeader{Status: &api.Campaign{}})
	pause := &api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_PAUSE, FenceId: "p"}
	resume := &api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_RESUME, FenceId: "r"}
	cancelAll := &api.ControlCampaignRequest{Action: api.ControlCampaignRequest_ACTION_CANCEL}
	for _, request := range []*api.ControlCampaignRequest{pause, resume, cancelAll} {
		if err := c.Control(request, nil); err != nil {
			t.Fatal(err)
		}
	}
	if stored, _ := c.Changes(); New(stored).IsChangedBy(pause) {
		t.Error("the next scheduler would pause it again")
	}
}
