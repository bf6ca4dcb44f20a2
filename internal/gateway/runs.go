package gateway

import (
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	defaultListLimit = api.DefaultListLimit
	maxListedRuns    = 100_000
	// liveRunBytes is about what one takes in a list.
	liveRunBytes = 256
)

// findRun returns a run's end, or else its live state. Another tenant's run is not found.
func (g *gateway) findRun(ctx context.Context, who *caller, id string) (end *pb.End, live *api.LiveRun, err error) {
	if err := checkRunID(id); err != nil {
		return nil, nil, err
	}
	end, live, owner, err := g.AnyRun(ctx, who.tenant, id)
	if err == nil && owner != "" && !who.owns(owner) {
		live = nil
		end, err = g.findTaken(ctx, who.tenant, id)
	}
	if err == nil && end == nil && live == nil {
		return nil, nil, notFound("there is no run %q", id)
	}
	return end, live, err
}

func (g *gateway) GetRun(ctx context.Context, request *api.GetRunRequest) (*api.RunState, error) {
	end, live, err := g.findAnywhere(ctx, callerOf(ctx), request.Id)
	if live != nil && request.Wait {
		end, err = g.awaitAnywhere(ctx, callerOf(ctx), live)
		live = nil
	}
	return &api.RunState{Receipt: end.GetReceipt(), Live: live}, err
}

// tenantsToList returns the one tenant that a listing covers, or "" for all.
func (c *caller) tenantsToList(named string) (string, error) {
	if c.operator && named == "" {
		return "", nil
	}
	tenant, err := c.actAs(named)
	return tenant.GetName(), err
}

func (g *gateway) ListRuns(ctx context.Context, request *api.ListRunsRequest) (*api.RunList, error) {
	who := callerOf(ctx)
	tenant, err := who.tenantsToList(request.Tenant)
	if err != nil {
		return nil, err
	}
	filter, err := newRunFilter(request, tenant)
	if err != nil {
		return nil, err
	}
	list, later, inspected := &api.RunList{}, map[string]bool{}, &pb.Response{Head: who.position.Head, Index: who.position.Index}
	if request.After == "" && request.Outcome == "" {
		// A run only moves from queued to live to ended, so looking in that order misses none. Where it was seen last counts.
		wanted := uint32(maxListedRuns)
		if request.LostOn == "" {
			wanted = uint32(filter.limit) + 1 // which shows that there are more
		}
		if err := makeRoom(ctx, uint64(wanted)*liveRunBytes); err != nil {
			return nil, err
		}
		if request.LostOn == "" {
			stored, whole := g.askSchedulers(ctx, tenant, wanted)
			atWorkers, silence := g.askQueues(ctx, listPatience, &pb.Queued{Tenant: tenant, Limit: wanted})
			list.Queued, list.QueuedOmitted = slices.Concat(atWorkers, stored.Runs), !whole || silence != nil
		}
		if inspected, err = g.inspect(ctx, who.tenant, &pb.Inspect{Runs: wanted, Tenant: tenant}); err != nil {
			return nil, err
		}
	}
	if !request.LiveOnly {
		err = g.listEnded(ctx, who, inspected, filter, list)
	}
	for _, receipt := range list.Ended {
		later[receipt.Id] = true
	}
	seenLater := func(run *api.LiveRun) bool {
		seen := later[run.Id]
		later[run.Id] = true
		return seen || !who.owns(run.Owner()) || isBookkeeping(run.Summary)
	}
	list.MoreLive = len(inspected.Runs) >= min(filter.limit+1, maxListedRuns) && request.LostOn == "" // even if some are hidden
	list.Live = slices.DeleteFunc(inspected.Runs, func(run *api.LiveRun) bool { return seenLater(run) || !filter.lost(run.Conflicts) })
	list.Queued = slices.DeleteFunc(list.Queued, seenLater)
	list.MoreLive = list.MoreLive || max(len(list.Live), len(list.Queued)) > filter.limit
	list.Live = list.Live[:min(len(list.Live), filter.limit)]
	slices.SortStableFunc(list.Queued, func(a, b *api.LiveRun) int { return cmp.Compare(a.AcceptedUnixNs, b.AcceptedUnixNs) })
	list.Queued = list.Queued[:min(len(list.Queued), filter.limit)]
	return list, err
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
		if !who.owns(reservation.Owner()) {
			reservation.Holds, reservation.Wants = nil, nil
		}
		for _, names := range [][]string{reservation.Holds, reservation.Wants} {
			for i, name := range names {
				if !utf8.ValidString(name) {
					names[i] = api.QuotePath(name)
				}
			}
		}
	}
	return &api.ReservationList{Reservations: inspected.Reservations, More: len(inspected.Reservations) >= maxListedRuns}, nil
}

// isBookkeeping tells from a run's summary whether lists of runs leave it out.
func isBookkeeping(text string) bool { return text == bookkeepingSummary || text == summary.Snapshot }
