package dashboard

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/client"
)

// runLinks has those of the runs named on a page that its viewer can open. The rest are other tenants', or are forgotten.
type runLinks []string

type runLink struct {
	ID    string
	Opens bool
}

// To is for the template "other run".
func (l runLinks) To(id string) runLink { return runLink{id, slices.Contains(l, id)} }

func findRuns(ctx context.Context, cluster *client.Client, ids []string) runLinks {
	const mostLinks, atOnce = 128, 16
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	found := make(runLinks, min(len(ids), mostLinks))
	var lookups errgroup.Group
	lookups.SetLimit(atOnce)
	for i, id := range ids[:len(found)] {
		if id == "" {
			continue
		}
		lookups.Go(func() error {
			_, err := cluster.GetRun(ctx, id, false)
			if err == nil {
				found[i] = id
			}
			return err
		})
	}
	_ = lookups.Wait() // a run that cannot be found gets no link
	return found
}
