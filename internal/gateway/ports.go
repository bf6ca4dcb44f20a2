package gateway

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ports is the gateway as a dispatch.Cluster.
type ports struct{ g *gateway }

func (p ports) Ask(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	return p.g.ask(ctx, request)
}

func (p ports) StoredEnd(tenant, id string, index uint64) (*pb.End, uint64, error) {
	end, at, err := p.g.stores.Receipt(p.g.contact.soon(), tenant, id, index)
	if err != nil {
		return nil, 0, unavailable("%s cannot reach the stores that hold run %s: %v", p.g.node.Name, id, err)
	}
	return end, at, nil
}

func (p ports) StoredEnds(tenant string, ids []string) ([]string, uint64, error) {
	ended, absentAt, err := p.g.stores.Ended(p.g.contact.soon(), tenant, ids)
	if err != nil {
		return nil, 0, unavailable("%s cannot reach the stores that hold receipts: %v", p.g.node.Name, err)
	}
	return ended, absentAt, nil
}

func (p ports) AwaitWorker(ctx context.Context, name, id string) {
	worker := p.g.liveWorker(name)
	if worker == nil {
		return
	}
	// The placer fails this call if the worker is lost later. However it ends, the leader has the answer.
	_, err := workerapi.Await.Call(ctx, p.g.node.Peers.To(worker.Address), &pb.Await{Run: id})
	if errors.Is(err, rpc.ErrUnreachable) {
		p.g.polls.wait(ctx, func() bool { return p.g.liveWorker(name).GetIncarnation() != worker.Incarnation })
	}
}

func (g *gateway) liveWorker(name string) *pb.Node {
	for _, n := range g.link.Config().Nodes {
		if n.Name == name && n.Role == identity.Worker && !n.Lost {
			return n
		}
	}
	return nil
}
