package bench

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Commits are measured for probeTime, from probersPerCore callers for each core.
const probeTime, probersPerCore = 2 * time.Second, 32

// measureCapacity returns the workers' cores, and how many small commits the cluster lands a second with no agent to run.
// It leaves keys in the context store.
func measureCapacity(ctx context.Context, c *client.Client) (fairness.Capacity, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return fairness.Capacity{}, err
	}
	cores := coresOf(status.Nodes)
	pipeline, err := c.NewPipeline(ctx)
	if err != nil {
		return fairness.Capacity{}, err
	}
	defer pipeline.Close()
	var commits atomic.Int64
	var probers errgroup.Group
	began := time.Now()
	for i := range probersPerCore * cores {
		probers.Go(func() error {
			put := &api.Effect{Kind: api.Effect_KIND_CONTEXT_PUT, Key: "capacity/" + strconv.Itoa(i), Value: []byte("0")}
			for ; time.Since(began) < probeTime; commits.Add(1) {
				result, err := pipeline.Run(&api.RunSpec{Message: commitMessage, Effects: []*api.Effect{put}})
				if err := landed(result.GetReceipt(), err); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err = probers.Wait()
	return fairness.Capacity{Cores: float64(cores), Commits: float64(commits.Load()) / time.Since(began).Seconds()}, err
}

// coresOf takes the workers of one machine to share their cores.
func coresOf(nodes []*api.NodeStatus) (cores int) {
	byMachine := map[string]uint32{}
	for _, node := range nodes {
		if machine := pb.Machine(node.Address); node.Role == identity.Worker && node.State == "up" {
			byMachine[machine] = max(byMachine[machine], node.Cores)
		}
	}
	for _, count := range byMachine {
		cores += int(count)
	}
	return cores
}
