package storeclient

import (
	"cmp"
	"context"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A run that the leader ends during its automatic apply cannot store its changes. They are in its last snapshot.

// withKept returns such a run's end as if it had stored them.
func (c *Client) withKept(ctx context.Context, tenant string, end *pb.End, index uint64) (*pb.End, error) {
	holder, _, err := c.Receipt(ctx, tenant, end.KeptIn, index)
	if err != nil {
		return nil, err
	}
	if end.Collected = holder.GetKeptChanges() == nil; !end.Collected {
		end.KeptChanges = holder.KeptChanges
		end.KeptChanges.Snapshot = end.KeptIn
	}
	return end, nil
}

// explored returns the encoded pb.Kept that such a body stands for.
func (c *Client) explored(ctx context.Context, tenant string, body *pb.Body) ([]byte, error) {
	whole, saved := body.CloneVT(), &pb.SavedRun{}
	whole.Snapshot = ""
	encoded, err := c.RunBody(ctx, tenant, body.Snapshot, whole)
	err = cmp.Or(err, saved.UnmarshalVTUnsafe(pb.KeptMessage(encoded)))
	return saved.GetMove().GetExplored(), err
}
