package gitrepo

import (
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// In a busy cluster, the versions that have commits span only seconds. But a file knows the version that wrote it, so
// a command that asks about files is also shown so many of their commits from before those.
const olderCommits, olderPaths = 100, 64

// graftOlder replies with a file of grafts that puts those commits under the trunk's oldest, if there are any.
func (c *call) graftOlder(t *trunk) error {
	paths := slices.DeleteFunc(slices.Clone(c.Paths), func(path string) bool {
		return path == "" || !c.Rules().CanRead(path)
	})
	if t.base == 0 || len(paths) == 0 || len(paths) > olderPaths {
		return nil
	}
	name := madeUpID("grafts", t.base, paths).String()
	file := gitcall.OwnDir + "/grafts-" + name
	if c.grafted[file] {
		c.reply.Grafts = file
		return nil
	}
	ends, err := c.changesOf(paths, t.base)
	if len(ends) == 0 || err != nil {
		return err
	}
	older := c.emptyTrunk(0, ends[len(ends)-1].Commit.Version, t.imported)
	older.name = name
	older.findImports(ends)
	older.hasSubmodules = t.hasSubmodules
	var last uint64
	for _, end := range ends {
		if version := end.Commit.Version; version > last+1 {
			err = older.addSquashed(last+1, version-1, end.Receipt.EndedUnixNs)
		}
		if err := errors.Join(err, older.addLanded(end)); err != nil {
			return err
		}
		last = end.Commit.Version
	}
	if len(older.commits) == 0 { // the tenant's prefixes have just changed
		return nil
	}
	if c.grafted == nil {
		c.grafted = map[string]bool{}
	}
	c.written[file] = fmt.Appendln(nil, t.commits[0].id, older.tip().id)
	c.reply.Grafts, c.grafted[file] = file, true
	return nil
}

// changesOf returns, oldest first, the last commits up to a version that wrote any of some files.
func (r *Repository) changesOf(paths []string, version uint64) (ends []*pb.End, err error) {
	for version > 0 && len(ends) < olderCommits {
		entries, err := r.at(version).Lookup(r.ctx, paths, false)
		if errors.Is(err, storeclient.ErrCollected) { // so the last one found has nothing to be compared with
			ends = ends[:max(0, len(ends)-1)]
			break
		}
		version = 0
		for _, entry := range entries {
			if entry.Kind == pb.Entry_FILE {
				version = max(version, entry.Version)
			}
		}
		var found []*pb.End
		if version > 0 && err == nil {
			found, err = r.past(version).Ends(r.ctx, version, version)
			version--
		}
		if errors.Is(err, storeclient.ErrCollected) {
			break
		}
		if err != nil {
			return nil, err
		}
		ends = append(ends, found...)
	}
	slices.Reverse(ends)
	return ends, nil
}
