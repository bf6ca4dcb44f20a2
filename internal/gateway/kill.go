package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stopPatience is how long a kill waits for the run's worker, which can keep the output, before it goes to the leader.
const stopPatience = 2 * time.Second

func (g *gateway) Kill(ctx context.Context, request *api.KillRequest) (*api.RunState, error) {
	who := callerOf(ctx)
	if (request.Id == "") == (request.Tenant == "") {
		return nil, invalid("name either a run or a tenant to kill")
	}
	// The fence has no id: a try may close it and yet miss a silent worker's queue, and the next must look again.
	given := &api.Fence{Position: request.Fence.GetPosition()}
	if request.Tenant != "" {
		return &api.RunState{}, g.killTenant(ctx, who, who.fence(given, "the runs of "+request.Tenant), request.Tenant)
	}
	fence := who.fence(given, "the run "+request.Id)
	end, live, err := g.findRunToKill(ctx, who, fence, request.Id)
	if live == nil {
		return &api.RunState{Receipt: end.GetReceipt()}, err
	} else if err := g.checkFence(ctx, fence); err != nil {
		return nil, err
	}
	receipt, err := g.killLive(ctx, live)
	return &api.RunState{Receipt: receipt}, err
}

// killLive returns the receipt of a run that was seen live.
func (g *gateway) killLive(ctx context.Context, live *api.LiveRun) (*api.Receipt, error) {
	if worker := g.reach(live.Worker); worker != nil {
		stopping, cancel := context.WithTimeout(ctx, stopPatience)
		defer cancel()
		if stopped, _ := workerapi.Stop.Call(stopping, worker, &pb.Stop{Run: live.Id}); stopped.GetReceipt() != nil {
			return stopped.Receipt, nil
		}
	}
	if _, err := g.ask(ctx, &pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: live.Id}}}); err != nil {
		return nil, err
	}
	end, err := g.AwaitEnd(ctx, live)
	return end.GetReceipt(), err
}

// findRunToKill is findRun, except that a queued run is killed and so found. If there is none it closes the fence,
// so that no copy of the call kills a run that gets the id later.
func (g *gateway) findRunToKill(ctx context.Context, who *caller, fence *pb.Fence, id string) (*pb.End, *api.LiveRun, error) {
	end, live, err := g.findRun(ctx, who, id)
	if connect.CodeOf(err) != connect.CodeNotFound {
		return end, live, err
	}
	tenant := who.tenant
	if who.operator {
		tenant = ""
	}
	var unsure error
	for inTransit := true; inTransit && unsure == nil; { // it may pass between its gateway and a worker just as each is asked
		who, inTransit, unsure = killInTransit(ctx, g, who, &pb.Queued{Run: id, Tenant: tenant, Fence: fence})
		if err := g.killDurable(ctx, who, fence, id); err != nil {
			return nil, nil, err
		}
		unsure = cmp.Or(g.killQueued(ctx, fence, id, tenant), unsure)
		if end, live, err = g.findRun(ctx, who, id); err == nil {
			return end, live, nil
		} else if inTransit && !sleep.For(ctx, retryDelay) {
			return nil, nil, ctx.Err()
		}
	}
	killed, failed := g.ask(ctx, &pb.Request{Fence: fence, Call: &pb.Request_Kill{Kill: &pb.Kill{Run: id, Tenant: tenant}}})
	if receipt := killed.GetReceipt(); receipt != nil {
		return &pb.End{Receipt: receipt}, nil, nil
	}
	return nil, nil, cmp.Or(failed, unsure, err)
}

func (g *gateway) killTenant(ctx context.Context, who *caller, fence *pb.Fence, name string) error {
	if _, err := who.actAs(name); err != nil {
		return err
	}
	// Queued runs go first, or they would start in the places of the live ones.
	who, _, unsure := killInTransit(ctx, g, who, &pb.Queued{Tenant: name, Fence: fence})
	unsure = cmp.Or(g.cancelDurable(ctx, who, fence, name), unsure)
	unsure = cmp.Or(g.killQueued(ctx, fence, "", name), unsure)
	killed, err := g.ask(ctx, &pb.Request{Fence: fence, Call: &pb.Request_Kill{Kill: &pb.Kill{Tenant: name}}})
	// A superseded kill may be a late copy, and must end nothing. But the other may have left it nothing to end.
	if errors.Is(err, errSuperseded) && g.hasNoRuns(ctx, who, name) {
		return nil
	} else if err != nil {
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

// hasNoRuns reports whether a tenant surely has none, queued or live. It looks in the order in which runs move.
func (g *gateway) hasNoRuns(ctx context.Context, who *caller, tenant string) bool {
	syncing, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	if g.queue.Sync(syncing, who.position.Head) != nil {
		return false
	}
	if slices.Contains(g.queue.Tenants(), tenant) {
		list := &pb.QueueCall{Call: &pb.QueueCall_List{List: &pb.ListQueued{Runs: 1}}}
		if stored, err := g.askScheduler(syncing, tenant, list); err != nil || len(stored.Runs) > 0 {
			return false
		}
	}
	if queued, err := g.askQueues(ctx, stopPatience, &pb.Queued{Tenant: tenant, Limit: 1}); err != nil || len(queued) > 0 {
		return false
	}
	live, err := g.inspect(ctx, who.tenant, &pb.Inspect{Tenant: tenant, Runs: defaultListLimit})
	isWork := func(run *api.LiveRun) bool { return !isBookkeeping(run.Summary) }
	return err == nil && len(live.Runs) < defaultListLimit && !slices.ContainsFunc(live.Runs, isWork)
}
