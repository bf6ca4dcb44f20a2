package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// scanLimit is how many runs a listing looks through, and scanPatience for how long a page of a log does.
	scanLimit    = 64 * keys.HistoryBlock
	scanPatience = readPatience * 2 / 3
	maxLogLimit  = 10_000
	// commitPageBytes is the size at which a page of commits ends.
	commitPageBytes = 4 * batchBytes
)

// unlessCollected lets a walk back through history end quietly where the history does.
func unlessCollected(err error) error {
	if errors.Is(err, storeclient.ErrCollected) {
		return nil
	}
	return err
}

// A commitPage gathers the commits that a request asks for, newest first, until it is full.
type commitPage struct {
	api.CommitList
	request *api.LogRequest
	// If set: after this, a page that has looked at a commit ends, and may be empty.
	deadline    time.Time
	seen, bytes int
	// The log has no more: it has passed the request's version or time.
	ended bool
	// It ends at batchBytes.
	short bool
}

// makeRoom settles for a short page rather than wait behind large reads, whose clients may have stalled.
func (p *commitPage) makeRoom(ctx context.Context) error {
	if p.short = accountOf(ctx).hold(forLargeReads, commitPageBytes) != nil; p.short {
		return makeRoom(ctx, batchBytes)
	}
	return nil
}

// wants judges the next older commit.
func (p *commitPage) wants(end *pb.End) bool {
	r, stamp := p.request, end.Receipt.EndedUnixNs
	p.seen++
	p.ended = p.ended || end.Commit.Version <= r.After || r.SinceUnixNs != nil && stamp < *r.SinceUnixNs
	return !p.ended && !end.Receipt.Bookkeeping && (r.Tenant == "" || r.Tenant == end.Receipt.Tenant) && (r.BeforeUnixNs == nil || stamp < *r.BeforeUnixNs)
}

// selection returns one that has the commits that the page wants or would end at, or nil if that takes about all.
func (p *commitPage) selection() *pb.Selection {
	switch r := p.request; {
	case r.Tenant != "":
		return &pb.Selection{Tenant: r.Tenant, Traits: []pb.Selection_Trait{pb.Selection_COMMITTED}, BeforeUnixNs: r.SinceUnixNs}
	case r.BeforeUnixNs != nil && r.SinceUnixNs == nil:
		return &pb.Selection{BeforeUnixNs: r.BeforeUnixNs}
	}
	return nil
}

func (p *commitPage) add(commit *api.Commit) {
	p.Commits, p.bytes = append(p.Commits, commit), p.bytes+commit.SizeVT()
}

func (p *commitPage) full() bool {
	return p.ended || len(p.Commits) >= int(min(cmp.Or(p.request.Limit, defaultListLimit), maxLogLimit)) ||
		p.bytes >= commitPageBytes || p.short && p.bytes >= batchBytes ||
		p.seen > 0 && !p.deadline.IsZero() && time.Now().After(p.deadline)
}

func (p *commitPage) setHistory(id string) {
	p.History = id
	for _, commit := range p.Commits {
		commit.History = id
	}
}

func (p *commitPage) list(history string, horizon uint64) *api.CommitList {
	if p.ended || p.Next <= p.request.After || p.Next < horizon {
		p.Next = 0
	}
	if p.setHistory(history); p.Next == 0 && !p.ended && horizon > 0 && horizon-1 > p.request.After {
		p.KeptFrom = horizon
	}
	return &p.CommitList
}

func (g *gateway) GetHistory(ctx context.Context, _ *api.Empty) (*api.History, error) {
	return g.historyOf(ctx, callerOf(ctx))
}

// historyOf fails if the caller has named another.
func (g *gateway) historyOf(ctx context.Context, who *caller) (*api.History, error) {
	return patiently(ctx, func(ctx context.Context) (*api.History, error) {
		return g.historyID.Of(ctx, pki.ClusterOf(who.token), g.stores.At(who.tenant, who.position.Head), who.history)
	})
}

func (g *gateway) Log(ctx context.Context, request *api.LogRequest) (*api.CommitList, error) {
	v, err := g.viewAt(ctx, request.At)
	if err != nil {
		return nil, err
	}
	path, err := parsePath(request.Path)
	if err != nil {
		return nil, err
	}
	if !v.caller.rules.CanSee(path) {
		return nil, denied("the tenant %q may not read %q", v.caller.tenant, path)
	}
	if request.Tenant != "" && v.caller.operator {
		if _, err := v.caller.actAs(request.Tenant); err != nil {
			return nil, err
		}
	}
	history, err := g.historyOf(ctx, v.caller)
	if err != nil {
		return nil, err
	}
	page := &commitPage{request: request}
	if err := page.makeRoom(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	page.deadline = time.Now().Add(scanPatience)
	if path != "" && v.caller.rules.CanRead(path) {
		entries, err := lookup(ctx, v.Snapshot, []string{path}, false)
		if err != nil {
			return nil, err
		}
		wasDir := entries[0].Kind == pb.Entry_DIRECTORY
		for _, err := range v.EntriesEver(ctx, path) {
			if wasDir = true; err != nil {
				return nil, err
			}
			break
		}
		if !wasDir && request.Tenant == "" { // a tenant may have made few of a file's versions
			if err := g.logFile(ctx, v, path, page); err != nil || page.seen > 0 {
				return page.list(history.Id, v.caller.position.GetHorizon()), unlessCollected(err)
			}
		}
	}
	if path == "" {
		err = g.logByScan(ctx, v, "", page)
	} else {
		page, err = g.logDirectory(ctx, v, path, page)
	}
	return page.list(history.Id, v.caller.position.GetHorizon()), unlessCollected(err)
}

// logFile follows one file's own versions, so its cost depends neither on other commits nor on the size of these.
func (g *gateway) logFile(ctx context.Context, v view, path string, page *commitPage) error {
	newer := &api.Change{}
	for change, err := range v.Versions(ctx, path, 0) {
		if err != nil {
			return err
		}
		if newer.Kind == "add" && change.Entry.Kind == pb.Entry_FILE {
			newer.Kind = "modify"
		}
		end, err := g.stores.At(v.Tenant, change.Entry.Version).Commit(ctx) // a file outlives its commit, where no page can begin
		if err != nil {
			return err
		}
		if page.full() {
			page.Next = change.Entry.Version
			return nil
		}
		if change.Entry.Version <= v.caller.position.GetHorizon() {
			return g.logOldest(ctx, v, change.Entry.Version, path, page)
		}
		newer = &api.Change{Kind: "add", Key: api.QuotePath(path), Mode: change.Entry.Mode}
		if change.Entry.Kind != pb.Entry_FILE {
			newer.Kind = "delete"
		} else if change.Edit != nil {
			newer.Kind = "merge"
		}
		if page.wants(end) {
			page.add(publicCommit(v.caller, end, []*api.Change{newer}))
		}
	}
	return nil
}

// logByScan looks through the history.
func (g *gateway) logByScan(ctx context.Context, v view, dir string, page *commitPage) error {
	only := page.selection()
	return backwardsAmong(ctx, v, only, func(first, last uint64) (enough bool, err error) {
		var ends []*pb.End
		for end, err := range g.stores.At(v.Tenant, last).CommitsOf(ctx, max(first, 1), only) {
			if err != nil {
				return false, err
			}
			ends = append(ends, end)
		}
		for _, end := range slices.Backward(ends) {
			if page.full() {
				page.Next = end.Commit.Version
				return true, nil
			}
			if dir == "" && !page.wants(end) {
				continue
			}
			commit, err := g.describe(ctx, v.caller, end, dir, page.request.Values)
			if err != nil { // If it was collected meanwhile, so are the rest. Reading the range again would repeat the newer ones.
				return true, unlessCollected(err)
			}
			if dir == "" || len(commit.Changes) > 0 && page.wants(end) {
				page.add(commit)
			}
		}
		page.seen++
		if enough = page.full() || first <= page.request.After; enough {
			page.Next = max(first, 1) - 1
		}
		return enough, nil
	})
}
