package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// listPatience is how long a listing of runs waits for a worker's queue.
const listPatience = 500 * time.Millisecond

// killQueued returns nil once no run that it names is queued: each has its receipt, was refused, or is live.
// An empty id or tenant matches any.
func (g *gateway) killQueued(ctx context.Context, fence *pb.Fence, id, tenant string) error {
	_, err := g.askQueues(ctx, stopPatience, &pb.Queued{Run: id, Tenant: tenant, Kill: true, Fence: fence})
	return err
}

// askQueues asks every worker, since a run may have come through any gateway.
func (g *gateway) askQueues(ctx context.Context, patience time.Duration, request *pb.Queued) (oldest []*api.LiveRun, err error) {
	err = askWorkers(ctx, g, patience, workerapi.Queued, request, func(list *api.RunList) {
		if len(list.Queued) > 0 {
			oldest = append(oldest, list.Queued...)
			slices.SortFunc(oldest, func(a, b *api.LiveRun) int { return cmp.Compare(a.AcceptedUnixNs, b.AcceptedUnixNs) })
			oldest = oldest[:min(len(oldest), int(request.Limit))]
		}
	})
	if err != nil {
		err = unavailable("a worker may still have such a run in its queue: %v", err)
	}
	return oldest, err
}

// askWorkers passes on the answer of each worker that is not lost, one at a time.
func askWorkers[Request, Reply any](ctx context.Context, g *gateway, patience time.Duration, method rpc.Method[Request, Reply], request *Request, take func(*Reply)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var workers errgroup.Group
	var mutex sync.Mutex
	for _, n := range g.link.Config().Nodes {
		if n.Role != identity.Worker || n.Lost {
			continue
		}
		workers.Go(func() error {
			reply, err := method.Call(ctx, g.node.Peers.To(n.Address), request)
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			take(reply)
			return nil
		})
	}
	return workers.Wait()
}
