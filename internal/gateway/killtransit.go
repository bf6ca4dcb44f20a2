package gateway

import (
	"context"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/gateway/transit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Killing the runs that are on their way to the durable queue: see package transit.

// killTransit answers with one of the requests that it has found, if any.
var killTransit = rpc.Method[pb.Queued, api.LiveRun]{ID: 82, Name: "gateway.kill_transit", From: []string{identity.Gateway}}

func enterTransit(e *execution) *execution {
	if e.overflow != nil {
		e.transit = &transit.Request{Tenant: e.Request.Spec.Tenant, Spec: e.overflow, AtWorker: func() bool { return e.executing.Load() != nil }}
		e.gateway.transit.Enter(e.transit)
	}
	return e
}

func serveKillTransit(g *gateway) {
	killTransit.Handle(g.node.Server, func(ctx context.Context, kill *pb.Queued) (*api.LiveRun, error) {
		found := g.transit.Find(kill.Tenant, kill.Run)
		if len(found) == 0 {
			return &api.LiveRun{}, nil
		} else if err := g.checkFence(ctx, kill.Fence); err != nil { // a late copy ends nothing
			return nil, err
		}
		return &api.LiveRun{Id: found[0].Spec.Id}, transit.Kill(found, func(r *transit.Request) error {
			if _, err := endInTransit(ctx, g, r); connect.CodeOf(err) != connect.CodeAlreadyExists {
				return err
			}
			return nil // the id is another run's, so the request is refused
		})
	})
}

func endInTransit(ctx context.Context, g *gateway, r *transit.Request) (*api.Receipt, error) {
	spec := r.Spec.CloneVT()
	spec.Tenant = r.Tenant
	ending := &api.Receipt{Outcome: api.Killed, Reason: api.ReasonKill, Detail: "It was killed on request, before it started."}
	return queuePorts{g}.End(ctx, spec, ending)
}

// killInTransit asks every gateway, and reports whether any had such a request. It returns the caller at a position
// by which those that had already left were stored.
func killInTransit(ctx context.Context, g *gateway, who *caller, kill *pb.Queued) (_ *caller, had bool, err error) {
	asking, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	var gateways errgroup.Group
	var found atomic.Bool
	for _, n := range g.link.Config().Nodes {
		if n.Role != identity.Gateway || n.Lost || n.Release < upgrade.This {
			continue
		}
		gateways.Go(func() error {
			one, err := killTransit.Call(asking, g.node.Peers.To(n.Address), kill)
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			found.CompareAndSwap(false, one.Id != "")
			return nil
		})
	}
	if err = gateways.Wait(); err != nil {
		err = unavailable("a gateway may be about to queue such a run: %v", err)
	}
	position, failed := g.head(ctx)
	if failed != nil {
		return who, false, failed
	}
	later := *who
	later.position = position
	return &later, found.Load(), err
}
