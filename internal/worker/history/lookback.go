// Package history shows a running agent the commits before its branch, as far as its tenant may read them.
package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Bounds on the work of one call.
const (
	pageVersions = 256
	maxLogPaths  = 64
)

// Past is the history up to Head. agent.History documents its calls.
type Past struct {
	History builtin.History
	Rules   access.Rules
	Head    uint64
}

// Log returns one page of commits. The history ends quietly where it is no longer kept.
func (p Past) Log(ctx context.Context, newest uint64, limit int, paths []string) ([]agent.Commit, uint64, error) {
	commits, next, err := p.page(ctx, min(newest, p.Head), limit, paths)
	if errors.Is(err, storeclient.ErrCollected) {
		return commits, 0, nil
	}
	return commits, next, err
}

func (p Past) page(ctx context.Context, last uint64, limit int, paths []string) (commits []agent.Commit, next uint64, err error) {
	last, exact, err := p.lastChange(ctx, last, paths)
	if err != nil || last == 0 {
		return nil, 0, err
	}
	if !exact {
		next = last - min(last, pageVersions)
	} else {
		next = last - 1
	}
	ends, err := p.Ends(ctx, next+1, last)
	// Where the kept history starts inside the page, shorter pages close in on its start.
	for errors.Is(err, storeclient.ErrCollected) && next+1 < last {
		next += (last - next) / 2
		ends, err = p.Ends(ctx, next+1, last)
	}
	if err != nil {
		return nil, 0, err
	}
	for _, end := range slices.Backward(ends) {
		if len(commits) >= limit {
			return commits, end.Commit.Version, nil
		}
		touches := false
		err := p.EachFile(ctx, end, func(file string) bool {
			touches = len(paths) == 0 || slices.ContainsFunc(paths, func(path string) bool { return access.Within(file, path) })
			return !touches
		})
		if err != nil {
			return commits, 0, err
		}
		if touches {
			commits = append(commits, CommitOf(end))
		}
	}
	return commits, next, nil
}

// CommitOf describes the commit that a run ended with.
func CommitOf(end *pb.End) agent.Commit {
	r := end.Receipt
	return agent.Commit{
		Version: end.Commit.Version, UnixNs: r.EndedUnixNs, Run: r.Id, Tenant: r.Tenant, Message: r.Message, Author: r.Author,
	}
}

// lastChange skips to the commit that last changed one of the paths, if all are files and so know their version.
func (p Past) lastChange(ctx context.Context, newest uint64, paths []string) (version uint64, exact bool, err error) {
	if err := limits.Check("the number of paths in one log", int64(len(paths)), maxLogPaths); err != nil {
		return 0, false, err
	}
	unfit := func(path string) bool { return limits.CheckPath(path) != nil || !p.Rules.CanRead(path) }
	if len(paths) == 0 || slices.ContainsFunc(paths, unfit) {
		return newest, false, nil
	}
	entries, err := p.History.At(p.Rules.Tenant.GetName(), newest).Lookup(ctx, paths, false)
	for _, entry := range entries {
		if entry.Kind != pb.Entry_FILE {
			return newest, false, nil
		}
		version = max(version, entry.Version)
	}
	return version, true, err
}

// Ends returns the records of the commits from version first to version last.
func (p Past) Ends(ctx context.Context, first, last uint64) (ends []*pb.End, err error) {
	for end, err := range p.History.Commits(ctx, p.Rules.Tenant.GetName(), first, last) {
		if err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return ends, nil
}

// EachFile visits the readable files that a commit changed, until visit returns false.
func (p Past) EachFile(ctx context.Context, end *pb.End, visit func(path string) bool) error {
	for m, err := range p.History.Mutations(ctx, p.Rules.Tenant.GetName(), end) {
		if err != nil {
			return err
		}
		isFile := m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE || m.Op == pb.Mutation_DELETE_FILE
		if isFile && p.Rules.CanRead(m.Key) && !visit(m.Key) {
			break
		}
	}
	return nil
}

func (p Past) checkVersion(version uint64) error {
	if version == 0 || version > p.Head {
		return fmt.Errorf("this run sees the commits from 1 to %d, and not %d: %w", p.Head, version, syscall.EINVAL)
	}
	return nil
}

// Changed lists the readable files that a commit changed.
func (p Past) Changed(ctx context.Context, version uint64) (paths []string, err error) {
	if err := p.checkVersion(version); err != nil {
		return nil, err
	}
	ends, err := p.Ends(ctx, version, version)
	for _, end := range ends {
		err = p.EachFile(ctx, end, func(path string) bool {
			paths = append(paths, path)
			return true
		})
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// Sides returns a file before and after a commit that changed it.
func (p Past) Sides(ctx context.Context, version uint64, path string) (before, after agent.Side, err error) {
	if err := errors.Join(p.checkVersion(version), limits.CheckPath(path)); err != nil {
		return before, after, err
	}
	if !p.Rules.CanRead(path) {
		return before, after, fmt.Errorf("tenant %s may not read %q: %w", p.Rules.Tenant.GetName(), path, syscall.EACCES)
	}
	if before, err = p.side(ctx, version-1, path); err == nil {
		after, err = p.side(ctx, version, path)
	}
	return before, after, err
}

func (p Past) side(ctx context.Context, version uint64, path string) (side agent.Side, err error) {
	at := p.History.At(p.Rules.Tenant.GetName(), version)
	entries, err := at.Lookup(ctx, []string{path}, true)
	if err != nil || entries[0].Kind != pb.Entry_FILE {
		return side, err
	}
	entry := entries[0]
	side = agent.Side{Mode: entry.Mode, Size: int64(entry.Size), Data: entry.Content}
	if !entry.HasContent && side.Size > 0 && side.Size <= agent.MaxSideSize {
		side.Data, err = at.ReadRange(ctx, path, entry, 0, int(side.Size))
	}
	return side, err
}

// Has reports whether the head has a file or directory that the tenant may see.
func (p Past) Has(ctx context.Context, path string) (bool, error) {
	if fits := limits.CheckPath(path) == nil; !fits || !p.Rules.CanSee(path) {
		return false, nil
	}
	entries, err := p.History.At(p.Rules.Tenant.GetName(), p.Head).Lookup(ctx, []string{path}, false)
	return err == nil && entries[0].Kind != pb.Entry_MISSING, err
}
