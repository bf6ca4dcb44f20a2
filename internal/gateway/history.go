package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/snapshot"
)

const (
	// scanLimit is how many versions a listing of runs looks through, and scanPatience for how long a page of a log does.
	scanLimit    = 64 * keys.HistoryBlock
	scanPatience = readPatience * 2 / 3
	maxLogLimit  = 10_000
)

// backwards reads ranges that cover up to count versions from newest down, small ones first, until read has enough.
// Where the kept history starts inside a range, shorter ones close in on its start, and the walk ends there.
func backwards(newest, count uint64, read func(first, last uint64) (enough bool, err error)) error {
	longest := uint64(keys.HistoryBlock)
	for last, length := newest, uint64(128); length > 0 && newest-last < count; length = longest {
		first := last - min(last, length-1)
		switch enough, err := read(first, last); {
		case errors.Is(err, snapshot.ErrCollected):
			longest = (last - first + 1) / 2
		case err != nil || enough || first == 0:
			return err
		default:
			last = first - 1
		}
	}
	return nil
}

// unlessCollected lets a walk back through history end quietly where the history does.
func unlessCollected(err error) error {
	if errors.Is(err, snapshot.ErrCollected) {
		return nil
	}
	return err
}

// A commitPage gathers commits until it is full.
type commitPage struct {
	api.CommitList
	limit, bytes int
}

func (p *commitPage) add(commit *api.Commit) {
	p.Commits, p.bytes = append(p.Commits, commit), p.bytes+commit.SizeVT()
}

func (p *commitPage) full() bool { return len(p.Commits) >= p.limit || p.bytes >= 4*batchBytes }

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
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	page := &commitPage{limit: int(min(cmp.Or(request.Limit, defaultListLimit), maxLogLimit))}
	if path != "" && v.caller.rules.CanRead(path) {
		entries, err := lookup(ctx, v.Snapshot, []string{path}, false)
		if err != nil {
			return nil, err
		}
		if entries[0].Kind != pb.Entry_DIRECTORY {
			if err := g.logFile(ctx, v, path, page); err != nil || len(page.Commits) > 0 {
				return &page.CommitList, unlessCollected(err)
			}
		}
	}
	if path == "" {
		err = g.logByScan(ctx, v, "", page)
	} else {
		page, err = g.logDirectory(ctx, v, path, page.limit)
	}
	return &page.CommitList, unlessCollected(err)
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
		if page.full() {
			page.Next = change.Entry.Version
			return nil
		}
		end, err := g.stores.At(v.Tenant, change.Entry.Version).Commit(ctx)
		if err != nil {
			return err
		}
		newer = &api.Change{Kind: "add", Key: api.QuotePath(path), Mode: change.Entry.Mode}
		if change.Entry.Kind != pb.Entry_FILE {
			newer.Kind = "delete"
		} else if change.Edit != nil {
			newer.Kind = "merge"
		}
		page.add(publicCommit(v.caller, end, []*api.Change{newer}))
	}
	return nil
}

// logByScan looks through the history. After scanPatience it ends the page, which may then be empty.
func (g *gateway) logByScan(ctx context.Context, v view, dir string, page *commitPage) error {
	started := time.Now()
	return backwards(v.Version, math.MaxUint64, func(first, last uint64) (enough bool, err error) {
		var found []*api.Commit
		if err := g.commits(ctx, v.caller, max(first, 1), last, dir, func(commit *api.Commit) error {
			found = append(found, commit)
			return nil
		}); err != nil {
			return false, err
		}
		for _, commit := range slices.Backward(found) {
			if page.full() {
				page.Next = commit.Version
				return true, nil
			}
			page.add(commit)
		}
		if enough = page.full() || time.Since(started) > scanPatience; enough {
			page.Next = max(first, 1) - 1
		}
		return enough, nil
	})
}
