package ledger

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestChangesThatNoLongerApplyAreNoSixthAbort(t *testing.T) {
	apply := newCluster(t, Options{}).start("apply").losing(5)
	verdict := &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonConflict, Conflicts: []*api.Conflict{{Path: "misfit"}}}
	finish := &pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: verdict}}}
	receipt := apply.call(finish).is(pb.Response_ENDED).Receipt
	same(t, receipt.ConflictAborts, 5)
	same(t, receipt.Conflicts[len(receipt.Conflicts)-1].Path, "misfit")
}

// It should never happen, and must show if it does.
func TestALostSixthAttemptIsCounted(t *testing.T) {
	loser := newCluster(t, Options{}).start("loser").losing(5)
	finish := &pb.Finish{Receipt: &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonConflict}, LostRace: true}
	same(t, loser.call(&pb.Request{Call: &pb.Request_Finish{Finish: finish}}).is(pb.Response_ENDED).Receipt.ConflictAborts, 6)
}
