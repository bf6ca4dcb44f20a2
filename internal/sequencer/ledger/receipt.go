package ledger

import (
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// freeReceipt is how much of a receipt its tenant is not charged for.
	freeReceipt = 4 << 10
	// smallReceipt leaves room within that for all the ledger's facts about a run that has had no conflict.
	smallReceipt = 1 << 10
)

// receiptFacts is what the ledger adds to the receipt of a run that has ended. Any thread may write them.
type receiptFacts struct {
	run         *run
	endedUnixNs int64
}

// writeTo is given the run's commit, or nil.
func (f receiptFacts) writeTo(receipt *api.Receipt, commit *pb.Commit) {
	r := f.run
	receipt.Id, receipt.Tenant, receipt.Summary, receipt.Operators = r.Run, r.Tenant, r.Summary, r.Operators
	receipt.Worker, receipt.LostWorker = r.Node, r.LostWorker
	receipt.Interruptions = r.began.GetInterruptions()
	receipt.Attempts, receipt.ConflictAborts, receipt.Conflicts = r.attempt(), r.aborts, r.conflicts
	receipt.AcceptedUnixNs, receipt.EndedUnixNs = r.UnixNs, max(r.UnixNs, f.endedUnixNs)
	if commit != nil {
		receipt.Outcome, receipt.Fork, receipt.Version = api.Committed, commit.Fork, commit.Version
	}
}
