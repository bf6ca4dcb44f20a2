package verify

import (
	"bytes"
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/searchclient"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// checkSearches answers each of a commit's searches again, in full, at the version before it. So it relies on
// nothing of how the worker followed them, or of how the leader closed the gap.
func (m *model) checkSearches(ctx context.Context, run string, commit *pb.Commit) error {
	for _, spec := range commit.Searches {
		compiled, err := search.Compile(spec)
		if err != nil {
			return differs(commit.Version, "run %q has a search that makes no sense: %v", run, err)
		}
		source := searchclient.New(m.stores).For(tenant, memorypool.Share{}, func(time.Duration) {})
		result, _, err := search.Run(ctx, source, compiled, spec, commit.Version-1)
		if err != nil {
			return err
		}
		totaled := spec.GetVersions() != 0 // a worker of release 0.4 passes on a snapshot's zero
		if !bytes.Equal(result.Spec.Sum, spec.Sum) || totaled && result.Spec.GetVersions() != spec.GetVersions() {
			return differs(commit.Version, "run %q was given a result of %q that had changed when it committed", run, compiled.Name())
		}
	}
	return nil
}
