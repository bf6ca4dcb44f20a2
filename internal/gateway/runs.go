package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/workerapi"
)

const (
	defaultListLimit = 100
	maxListedRuns    = 100_000
	// stopPatience is how long a kill waits for the run's worker, which can keep the output, before it goes to the leader.
	stopPatience = 2 * time.Second
)

// findRun returns a run's end, or else its live state. Another tenant's run is not found.
func (g *gateway) findRun(ctx context.Context, who *caller, id string) (end *pb.End, live *api.LiveRun, err error) {
	if err := checkRunID(id); err != nil {
		return nil, nil, err
	}
	live, index, err := g.liveRun(ctx, who.tenant, id, false)
	if err == nil && live == nil {
		end, _, err = g.storedEnd(who.tenant, id, index)
	}
	if owner := cmp.Or(live.GetTenant(), end.GetReceipt().GetTenant()); err == nil && (owner == "" || !who.owns(owner)) {
		return nil, nil, notFound("there is no run %q", id)
	}
	return end, live, err
}

func (g *gateway) awaitEnd(ctx context.Context, live *api.LiveRun) (*pb.End, error) {
	_, index, err := g.liveRun(ctx, live.Tenant, live.Id, true)
	if err != nil {
		return nil, err
	}
	end, _, err := g.storedEnd(live.Tenant, live.Id, index)
	if err == nil && end == nil {
		err = notFound("the receipt of run %q is no longer kept", live.Id)
	}
	return end, err
}

func (g *gateway) GetRun(ctx context.Context, request *api.GetRunRequest) (*api.RunState, error) {
	end, live, err := g.findRun(ctx, callerOf(ctx), request.Id)
	if live != nil && request.Wait {
		end, err = g.awaitEnd(ctx, live)
		live = nil
	}
	return &api.RunState{Receipt: end.GetReceipt(), Live: live}, err
}

func (g *gateway) ListRuns(ctx context.Context, request *api.ListRunsRequest) (*api.RunList, error) {
	who, tenant := callerOf(ctx), request.Tenant
	if !who.operator || tenant != "" {
		named, err := who.actAs(tenant)
		if err != nil {
			return nil, err
		}
		tenant = named.Name
	}
	limit := min(cmp.Or(request.Limit, defaultListLimit), maxListedRuns)
	// A run only moves from queued to live to ended, so looking in that order misses none. Where it was seen last counts.
	list, later := &api.RunList{Queued: g.listQueued(ctx, tenant, limit)}, map[string]bool{}
	inspected, err := g.inspect(ctx, who.tenant, &pb.Inspect{Runs: limit, Tenant: tenant})
	if err != nil {
		return nil, err
	}
	if !request.LiveOnly {
		list.Ended, err = g.recentReceipts(ctx, who, inspected.Head, tenant, int(limit))
	}
	for _, receipt := range list.Ended {
		later[receipt.Id] = true
	}
	seenLater := func(run *api.LiveRun) bool {
		seen := later[run.Id]
		later[run.Id] = true
		return seen
	}
	list.Live = slices.DeleteFunc(inspected.Runs, seenLater)
	list.Queued = slices.DeleteFunc(list.Queued, seenLater)
	return list, err
}

// recentReceipts returns the newest receipts of a tenant, or of all, from the last scanLimit versions.
func (g *gateway) recentReceipts(ctx context.Context, who *caller, head uint64, tenant string, limit int) (receipts []*api.Receipt, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for first, last := range backwards(head, scanLimit+uint64(limit)) {
		var found []*api.Receipt
		for end, err := range g.stores.At(who.tenant, last).History(ctx, first, true) {
			if err != nil {
				return receipts, unlessCollected(err)
			}
			if tenant == "" || end.Receipt.Tenant == tenant {
				found = append(found[max(0, len(found)-limit):], end.Receipt)
			}
		}
		slices.SortStableFunc(found, func(a, b *api.Receipt) int { return cmp.Compare(b.EndedUnixNs, a.EndedUnixNs) })
		if receipts = append(receipts, found...); len(receipts) >= limit {
			return receipts[:limit], nil
		}
	}
	return receipts, nil
}

func (g *gateway) inspect(ctx context.Context, tenant string, what *pb.Inspect) (*pb.Response, error) {
	return g.ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_Inspect{Inspect: what}})
}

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

// ListReservations shows a tenant that other runs hold or want keys, since it may be waiting for them, but not which keys.
func (g *gateway) ListReservations(ctx context.Context, _ *api.Empty) (*api.ReservationList, error) {
	who := callerOf(ctx)
	inspected, err := g.inspect(ctx, who.tenant, &pb.Inspect{Reservations: true})
	if err != nil {
		return nil, err
	}
	for _, reservation := range inspected.Reservations {
		if !who.owns(reservation.Tenant) {
			reservation.Holds, reservation.Wants = nil, nil
		}
	}
	return &api.ReservationList{Reservations: inspected.Reservations}, nil
}
