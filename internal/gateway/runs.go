package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

const (
	defaultListLimit = 100
	maxListedRuns    = 100_000
)

// findRun returns a run's end, or else its live state. Another tenant's run is not found.
func (g *gateway) findRun(ctx context.Context, who *caller, id string) (end *pb.End, live *api.LiveRun, err error) {
	if err := checkRunID(id); err != nil {
		return nil, nil, err
	}
	end, live, owner, err := g.AnyRun(ctx, who.tenant, id)
	if err == nil && (owner == "" || !who.owns(owner)) {
		return nil, nil, notFound("there is no run %q", id)
	}
	return end, live, err
}

func (g *gateway) GetRun(ctx context.Context, request *api.GetRunRequest) (*api.RunState, error) {
	end, live, err := g.findRun(ctx, callerOf(ctx), request.Id)
	if live != nil && request.Wait {
		end, err = g.AwaitEnd(ctx, live)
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
	err = backwards(head, scanLimit+uint64(limit), func(first, last uint64) (enough bool, err error) {
		var found []*api.Receipt
		for end, err := range g.stores.At(who.tenant, last).History(ctx, first, true) {
			if err != nil {
				return false, err
			}
			if tenant == "" || end.Receipt.Tenant == tenant {
				found = append(found[max(0, len(found)-limit):], end.Receipt)
			}
		}
		slices.SortStableFunc(found, func(a, b *api.Receipt) int { return cmp.Compare(b.EndedUnixNs, a.EndedUnixNs) })
		receipts = append(receipts, found...)
		return len(receipts) >= limit, nil
	})
	return receipts[:min(len(receipts), limit)], err
}

func (g *gateway) inspect(ctx context.Context, tenant string, what *pb.Inspect) (*pb.Response, error) {
	return g.ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_Inspect{Inspect: what}})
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
