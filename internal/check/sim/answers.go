package sim

import (
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An answerAudit takes every answer of a leader for a linearizable read of the head, as a refresh does, and every
// answered amendment for a durable write.
type answerAudit struct {
	head     uint64                   // the newest that any answer has named
	heads    map[uint64]bool          // that any answer has named
	amended  map[uint64][]*pb.Request // by how much was committed when each was answered
	accepted map[uint64]*pb.Accepted  // by serial, as far as the log has been replayed
}

// auditAnswer is called as a request arrives, and its result with the answer.
func (n *sequencerNode) auditAnswer(request *pb.Request) func(*pb.Response) {
	a := &n.sim.ledgerAudit.answers
	acknowledged := a.head
	return func(response *pb.Response) {
		if response.Status == pb.Response_NOT_LEADER {
			return
		}
		a.heads[response.Head], a.heads[response.GetAhead().GetVersion()] = true, true
		if a.head = max(a.head, response.Head); response.Head < acknowledged {
			n.sim.failf("%s answered as of version %d, though %d was acknowledged before the call", n.Name, response.Head, acknowledged)
		}
		if request.GetCheck().GetAmend() != nil && response.Status == pb.Response_OK {
			_, committed := n.core.Group().Leading()
			a.amended[committed] = append(a.amended[committed], request)
		}
	}
}

func (a *answerAudit) take(record *pb.Record) {
	for _, accepted := range []*pb.Accepted{record.GetAccepted(), record.GetRestarted().GetAccepted(), record.GetHeld().GetAmended()} {
		if accepted != nil {
			a.accepted[accepted.Serial] = accepted
		}
	}
}

// judgeBatches wants runs that shared a check to land in one entry, with no other between them and no answer from within.
func (a *answerAudit) judgeBatches(entry *pb.Batch) error {
	var open *api.Receipt
	for _, record := range entry.Records {
		receipt := record.GetEnd().GetReceipt()
		if open != nil && (receipt.GetCheckedBy() != open.CheckedBy || receipt.Tenant != open.Tenant || a.heads[open.Version]) {
			break
		}
		if open = nil; receipt.GetCheckedVersion() > receipt.GetVersion() {
			open = receipt
		}
	}
	if open != nil {
		return fmt.Errorf("version %d was the head, though it is only part of a batch", open.Version)
	}
	return nil
}

// judge follows the replay of an entry.
func (a *answerAudit) judge(index uint64) error {
	for _, request := range a.amended[index] {
		want, got := request.GetCheck().Amend, a.accepted[request.Attempt.Serial]
		if got == nil || got.TimeoutMs < want.TimeoutMs || got.ClosedMove < want.ClosedMove ||
			got.SnapshotSerial < want.SnapshotSerial || got.PinnedVersion == nil && want.PinnedVersion != nil {
			return fmt.Errorf("an amendment of %s was answered before it was committed", request.Attempt.Run)
		}
	}
	return nil
}
