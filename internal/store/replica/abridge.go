package replica

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Abridged receipts
//
// A run's row is what keeps its id from running twice, so it stays for ever. Below the horizon it shrinks to what a
// repeated request needs: whose run it was, of what kind, and how it ended. Every field that is left has its first value,
// but for the summary and the detail. The row leaves out the id, which is its key, and the version, which is its head.
// It counts the fork back from that.
//
// The snapshot that an automatic apply takes for itself has an id that nobody is told, or can ask for again. Its row goes,
// but a pass later, so that whoever was reading its changes is told that they are gone.

const abridgedDetail = "It is older than the history that the cluster retains, so only its outcome is kept."

// expireReceipt frees what a run that ended below the horizon has left.
func (c *Collection) expireReceipt(batch *pebble.Batch, key, value []byte) error {
	end := &pb.End{}
	if err := end.UnmarshalVTUnsafe(value); err != nil || end.Head >= c.expired {
		return err
	} else if end.Receipt.GetAbridged() {
		if end.Receipt.Bookkeeping && access.IsPrivateSnapshot(string(key[tablePrefix:])) {
			c.deleteRow(batch, key, value)
		}
		return nil
	}
	hasBodies := end.Output != nil || end.KeptChanges != nil
	if !hasBodies && !c.thorough {
		return nil
	} else if pinned, err := c.replica.isPinned(c.shard, end); pinned || err != nil {
		return err
	}
	for _, body := range []*pb.Body{end.Output, end.KeptChanges} {
		piecesOf(c.shard.number, body, func(id pieceID) { _ = batch.Delete(id.key(tablePieces), nil) })
	}
	if end.Output, end.KeptChanges, end.Collected = nil, nil, end.Collected || hasBodies; c.thorough {
		end = abridged(end)
	}
	c.shard.deleted.Add(uint64(len(key) + len(value)))
	setMessage(batch, key, end)
	return nil
}

func abridged(end *pb.End) *pb.End {
	r := end.Receipt
	return &pb.End{
		// A snapshot that has the run's changes is older still.
		Head: end.Head, Collected: end.Collected || end.KeptIn != "", OutputLost: end.OutputLost, DefaultsOwn: end.DefaultsOwn,
		Receipt: &api.Receipt{
			Tenant: r.Tenant, Outcome: r.Outcome, Reason: r.Reason, ExitCode: r.ExitCode, Attempts: r.Attempts, ConflictAborts: r.ConflictAborts,
			Summary: summary.Abridge(r.Summary), ChangesKept: r.ChangesKept, Operators: r.Operators, Bookkeeping: r.Bookkeeping,
			NeverStarted: r.NeverStarted, DryRun: r.DryRun, Fork: end.Head - r.Fork, Abridged: true,
		},
	}
}

// completeReceipt puts back what the row of an abridged receipt leaves out.
func completeReceipt(run string, end *pb.End) {
	if r := end.GetReceipt(); r.GetAbridged() {
		if r.Id, r.Detail, r.Fork = run, abridgedDetail, end.Head-r.Fork; r.Outcome == api.Committed {
			r.Version = end.Head
		}
	}
}
