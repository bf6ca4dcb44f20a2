package bench

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

// findBookkeeping returns the versions that no run's receipt has, and that the log leaves out as the durable queue's.
// A run that committed without saying so is in the log, so its version stays unexplained.
func findBookkeeping(ctx context.Context, c *client.Client, history *checker.History) ([]uint64, error) {
	explained := make([]bool, history.Head-min(history.Base, history.Head)+1)
	for _, r := range history.Records {
		if i := r.Version - history.Base; r.Outcome == api.Committed && i < uint64(len(explained)) {
			explained[i] = true
		}
	}
	var versions []uint64
	for i := uint64(1); i < uint64(len(explained)); i++ {
		if !explained[i] {
			versions = append(versions, history.Base+i)
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(8)
	for i, version := range versions {
		reads.Go(func() error {
			commits, err := c.Log(ctx, "", &version, 1)
			if len(commits) > 0 && commits[0].Version == version {
				versions[i] = 0
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(versions, func(version uint64) bool { return version == 0 }), err
}
