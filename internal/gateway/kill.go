package gateway

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/workerapi"
)

// stopPatience is how long a kill waits for the run's worker, which can keep the output, before it goes to the leader.
const stopPatience = 2 * time.Second

func (g *gateway) Kill(ctx context.Context, request *api.KillRequest) (*api.RunState, error) {
	who := callerOf(ctx)
	if (request.Id == "") == (request.Tenant == "") {
		return nil, invalid("name either a run or a tenant to kill")
	}
	if request.Tenant != "" {
		return &api.RunState{}, g.killTenant(ctx, who, request.Tenant)
	}
	end, live, err := g.findRunToKill(ctx, who, request.Id)
	if live == nil {
		return &api.RunState{Receipt: end.GetReceipt()}, err
	}
	if worker := g.reach(live.Worker); worker != nil {
		stopping, cancel := context.WithTimeout(ctx, stopPatience)
		defer cancel()
		if stopped, _ := workerapi.Stop.Call(stopping, worker, &pb.Stop{Run: live.Id}); stopped.GetReceipt() != nil {
			return &api.RunState{Receipt: stopped.Receipt}, nil
		}
	}
	if _, err := g.ask(ctx, &pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: live.Id}}}); err != nil {
		return nil, err
	}
	end, err = g.awaitEnd(ctx, live)
	return &api.RunState{Receipt: end.GetReceipt()}, err
}

// findRunToKill is findRun, except that a queued run is killed and so found.
func (g *gateway) findRunToKill(ctx context.Context, who *caller, id string) (*pb.End, *api.LiveRun, error) {
	end, live, err := g.findRun(ctx, who, id)
	if connect.CodeOf(err) != connect.CodeNotFound {
		return end, live, err
	}
	tenant := who.tenant
	if who.operator {
		tenant = ""
	}
	unsure := g.killQueued(ctx, id, tenant)
	if end, live, err = g.findRun(ctx, who, id); err != nil {
		err = cmp.Or(unsure, err)
	}
	return end, live, err
}

func (g *gateway) killTenant(ctx context.Context, who *caller, name string) error {
	if _, err := who.actAs(name); err != nil {
		return err
	}
	// Queued runs go first, or they would start in the places of the live ones.
	unsure := g.killQueued(ctx, "", name)
	killed, err := g.ask(ctx, &pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Tenant: name}}})
	if err != nil {
		return err
	}
	for _, live := range killed.Runs {
		if worker := g.reach(live.Worker); worker != nil {
			// This only hastens the end of the sandbox: the worker also learns of the kill from the leader.
			workerapi.Stop.Go(worker, &pb.Stop{Run: live.Id}, func(*pb.Executed, error) {})
		}
	}
	return unsure
}
