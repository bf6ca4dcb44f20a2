package gitrepo

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// In a busy cluster, the versions that have commits span only seconds. But a file knows the version that wrote it, so
// a command that asks about files is also shown so many of their commits from before those.
const olderCommits, olderPaths = 100, 64

// graftOlder replies with a file of grafts that puts such commits under the trunk's oldest, if there are any. Each set of
// files has a chain of its own. A command that builds on one gets that, so that its commits stay ancestors of the trunk.
func (c *call) graftOlder(t *trunk) error {
	tips, err := c.chainsInUse()
	if len(tips) == 0 && c.FollowsFiles && err == nil {
		tips, err = c.chainOfPaths(t)
	}
	if len(tips) == 0 || err != nil {
		return err
	}
	graft := t.commits[0].id.String()
	for _, tip := range tips {
		graft += " " + tip.String()
	}
	if c.reply.Grafts = gitcall.OwnDir + "/grafts-" + madeUpID(graft).String(); !c.has(c.reply.Grafts) {
		c.written[c.reply.Grafts] = []byte(graft + "\n")
	}
	return nil
}

// chainsInUse returns the tips of those that HEAD, or a commit that the command names, is in or is built on.
func (c *call) chainsInUse() (tips []gitformat.ID, err error) {
	if len(c.olderTips) == 0 {
		return nil, nil
	}
	w, seen, next := walk{Repository: c.Repository}, map[gitformat.ID]bool{}, c.namedObjects()
	for _, text := range c.Related {
		id, _ := gitformat.ParseID(text)
		next = append(next, id)
	}
	for ; len(next) > 0 && err == nil; next = next[1:] {
		id := next[0]
		if tip, isOlder := c.olderTips[id]; isOlder && !slices.Contains(tips, tip) {
			tips = append(tips, tip)
		} else if !seen[id] && c.isLocal(id) {
			commit, _ := c.readCommit(id) // a tree has no parents
			seen[id], next, err = true, append(next, commit.Parents...), w.step(1+len(commit.Parents))
		}
	}
	return tips, err
}

// chainOfPaths returns the tip of that of the command's files, if they have one.
func (c *call) chainOfPaths(t *trunk) (tips []gitformat.ID, err error) {
	paths := slices.DeleteFunc(slices.Clone(c.Paths), func(path string) bool {
		return path == "" || !c.Rules().CanRead(path)
	})
	if t.base == 0 || len(paths) == 0 || len(paths) > olderPaths {
		return nil, nil
	}
	name := madeUpID("grafts", t.base, paths).String()
	if tip, known := c.grafted[name]; known {
		return []gitformat.ID{tip}, nil
	}
	ends, err := c.changesOf(paths, t.base)
	if len(ends) == 0 || err != nil {
		return nil, err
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
			return nil, err
		}
		last = end.Commit.Version
	}
	if len(older.commits) == 0 { // the tenant's prefixes have just changed
		return nil, nil
	}
	if c.grafted == nil {
		c.grafted, c.olderTips = map[string]gitformat.ID{}, map[gitformat.ID]gitformat.ID{}
	}
	c.grafted[name] = older.tip().id
	for _, commit := range older.commits {
		if commit.importedTree == (gitformat.ID{}) { // an imported one is an ancestor anyway
			c.olderTips[commit.id] = older.tip().id
		}
	}
	return []gitformat.ID{older.tip().id}, nil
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
