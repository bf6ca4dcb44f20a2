package builtin

import (
	"context"
	"iter"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Stores is the History of a real cluster.
type Stores struct{ *storeclient.Client }

// At implements History.
func (s Stores) At(tenant string, version uint64) branch.Snapshot {
	return s.Client.At(tenant, version)
}

// Commits implements History.
func (s Stores) Commits(ctx context.Context, tenant string, first, last uint64) iter.Seq2[*pb.End, error] {
	return s.Client.At(tenant, last).History(ctx, first, false)
}
