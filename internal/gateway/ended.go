package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A place orders ended runs: by the head at their end, which no clock can disturb, and then by time and serial.
type place struct {
	head   uint64
	unixNs int64
	serial uint64
}

const placeFormat = "%d-%d-%d"

func placeOf(end *pb.End) place { return place{end.Head, end.Receipt.EndedUnixNs, end.Serial} }

func (p place) String() string { return fmt.Sprintf(placeFormat, p.head, p.unixNs, p.serial) }

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.head, q.head), cmp.Compare(p.unixNs, q.unixNs), cmp.Compare(p.serial, q.serial))
}

// A runFilter is a checked ListRunsRequest.
type runFilter struct {
	request *api.ListRunsRequest
	tenant  string
	limit   int
	before  place
}

var outcomeFilters = map[string]func(*api.Receipt) bool{
	"":               func(*api.Receipt) bool { return true },
	api.Committed:    func(r *api.Receipt) bool { return r.Outcome == api.Committed },
	api.Aborted:      func(r *api.Receipt) bool { return r.Outcome == api.Aborted },
	api.Killed:       func(r *api.Receipt) bool { return r.Outcome == api.Killed },
	"failed":         func(r *api.Receipt) bool { return r.Outcome != api.Committed && !r.DryRunSucceeded() },
	"failed_aborted": func(r *api.Receipt) bool { return r.Outcome == api.Aborted && !r.DryRunSucceeded() },
	"dry_run":        (*api.Receipt).DryRunSucceeded,
}

// selection returns one that has at least the runs that match, or nil if that takes about all.
func (f *runFilter) selection() *pb.Selection {
	only := &pb.Selection{Tenant: f.tenant, BeforeUnixNs: &f.request.SinceUnixNs} // an earlier one ends the list
	switch outcome := f.request.Outcome; {
	case f.request.LostOn != "":
		only.Traits = []pb.Selection_Trait{pb.Selection_CONFLICTED}
	case outcome == "" && f.tenant == "":
		return nil
	default:
		only.Traits = outcomeTraits[outcome]
	}
	return only
}

var outcomeTraits = map[string][]pb.Selection_Trait{
	"":               {pb.Selection_COMMITTED, pb.Selection_FAILED, pb.Selection_KILLED, pb.Selection_DRY_RUN},
	api.Committed:    {pb.Selection_COMMITTED},
	api.Aborted:      {pb.Selection_FAILED, pb.Selection_DRY_RUN},
	api.Killed:       {pb.Selection_KILLED},
	"failed":         {pb.Selection_FAILED, pb.Selection_KILLED},
	"failed_aborted": {pb.Selection_FAILED},
	"dry_run":        {pb.Selection_DRY_RUN},
}

func newRunFilter(request *api.ListRunsRequest, tenant string) (*runFilter, error) {
	f := &runFilter{request, tenant, int(min(cmp.Or(request.Limit, defaultListLimit), maxListedRuns)), place{head: math.MaxUint64}}
	if outcomeFilters[request.Outcome] == nil {
		return nil, invalid("%q is not an outcome: use committed, aborted, killed, failed, failed_aborted or dry_run", request.Outcome)
	}
	if request.After != "" {
		if _, err := fmt.Sscanf(request.After, placeFormat, &f.before.head, &f.before.unixNs, &f.before.serial); err != nil {
			return nil, invalid("%q is not the end of a page of runs", request.After)
		}
	}
	return f, nil
}

func (f *runFilter) lost(conflicts []*api.Conflict) bool {
	within := cmp.Or(strings.TrimSuffix(f.request.LostOn, "/"), "/") // the root's listing, since every path is under the root
	matches := func(c *api.Conflict) bool {
		return access.Within(c.Path, within) || strings.TrimSpace(c.Path) == within
	}
	return f.request.LostOn == "" || slices.ContainsFunc(conflicts, matches)
}

func (f *runFilter) matches(end *pb.End) bool {
	r := end.Receipt
	if r.NeverStarted && f.request.StartedOnly {
		return false
	}
	return !isBookkeeping(r.Summary) && (f.tenant == "" || r.Tenant == f.tenant) && r.EndedUnixNs >= f.request.SinceUnixNs && placeOf(end).compare(f.before) < 0 &&
		outcomeFilters[f.request.Outcome](r) && f.lost(r.Conflicts)
}

// listEnded adds a page of receipts to a list, newest first.
func (g *gateway) listEnded(ctx context.Context, who *caller, position *pb.Response, filter *runFilter, list *api.RunList) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	var found []*pb.End
	size := 0
	if err := roomForPage(ctx, size, 2*listedBytes); err != nil {
		return err
	}
	keepNewest := func() { // and one more, which shows that there is another page
		slices.SortFunc(found, func(a, b *pb.End) int { return placeOf(b).compare(placeOf(a)) })
		size = 0
		for i, end := range found {
			if size += end.Receipt.SizeVT(); size > listedBytes {
				filter.limit = min(filter.limit, i+1)
				break
			}
		}
		found = found[:min(len(found), filter.limit+1)]
	}
	newest, reached := min(position.Head, filter.before.head), int64(math.MaxInt64)
	only, seen := filter.selection(), 0
	err := backwardsAmong(ctx, view{g.stores.At(who.tenant, newest), who}, only, func(first, last uint64) (enough bool, err error) {
		seen += rangeCost
		for end, err := range g.stores.At(who.tenant, last).EndsOf(ctx, first, position.Index, only) {
			if seen++; err != nil { // part of the range may be read again
				found = slices.DeleteFunc(found, func(end *pb.End) bool { return end.Head <= last })
				return false, err
			}
			if reached = min(reached, end.Receipt.EndedUnixNs); filter.matches(end) && who.owns(end.Receipt.Owner()) {
				found, size = append(found, &pb.End{Head: end.Head, Serial: end.Serial, Receipt: listable(end.Receipt)}), size+end.Receipt.SizeVT()
			}
			if err := roomForPage(ctx, size, 2*listedBytes); err != nil {
				return false, err
			} else if len(found) > 2*filter.limit || size > 2*listedBytes {
				keepNewest()
			}
		}
		switch keepNewest(); {
		case len(found) > filter.limit:
			found = found[:filter.limit]
			list.Next, list.ReachedUnixNs = placeOf(found[len(found)-1]).String(), found[len(found)-1].Receipt.EndedUnixNs
		case reached < filter.request.SinceUnixNs:
			return true, nil
		case first > 0 && seen >= scanLimit+filter.limit:
			list.Next, list.ReachedUnixNs = place{head: first}.String(), reached
		}
		return list.Next != "", nil
	})
	if horizon := who.position.GetHorizon(); list.Next == "" && reached >= filter.request.SinceUnixNs && horizon > 1 {
		list.KeptFrom = horizon
	}
	for _, end := range found {
		list.Ended = append(list.Ended, end.Receipt)
	}
	return err
}

// rangeCost is about how many runs could be looked through in the time of one call to a store.
const rangeCost = 64

// listedBytes is the size at which a page of receipts ends.
const listedBytes = 16 << 20

// listable leaves out what would keep a page from being sent. Stored receipts may be of any size, and not all text.
func listable(receipt *api.Receipt) *api.Receipt {
	if receipt.SizeVT() > limits.ReceiptSize {
		receipt.Detail, receipt.AppliedFrom, receipt.IgnoredPaths, receipt.Merged, receipt.Excused = "Its receipt is too large to list.", "", nil, nil, nil
	}
	receipt.AppliedFrom = strings.ToValidUTF8(receipt.AppliedFrom, "\ufffd")
	return receipt
}
