package gitrepo

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// In a busy cluster, the versions that have commits span only seconds. But a file knows the version that wrote it, so
// a command that asks about files is also shown so many of their commits from before those.
const olderCommits, olderPaths = 100, 64

// Each such version is a trunk of its own: its commit, on one for all before it. So it has one id, whichever files it is
// shown for, and grafts join any of them into one line under the oldest commit of the repository's trunk.

// graftsPath joins all that have been shown. Any git finds it by itself.
const graftsPath = ".git/info/grafts"

// graftOlder replies with the command's file of grafts. One that lists commits gets only those of its own files, unless
// it starts from an older one. Only one that starts from a former commit gets the former trunks.
func (c *call) graftOlder(t *trunk) error {
	own, err := c.olderOfPaths(t)
	if len(c.older) == 0 && len(c.former.all) == 0 || err != nil {
		return err
	}
	if len(own) > 0 {
		c.graftAll(t, c.written)
	}
	named := c.namedObjects()
	for _, text := range c.Related {
		id, _ := gitformat.ParseID(text)
		named = append(named, id)
	}
	starts, err := c.startingPoints(named)
	if err != nil {
		return err
	}
	isStart := func(other *trunk) bool { return other.hasAny(starts) }
	var content []byte
	switch {
	case slices.ContainsFunc(c.former.all, isStart):
		content = grafts(withFormer(c.older, c.former.all), t.commits[0], t.roots)
	case !c.FollowsFiles && !c.ShowsTrees || slices.ContainsFunc(c.older, isStart):
		if len(c.former.anchored) == 0 {
			c.reply.Grafts = graftsPath
			return nil
		}
		content = grafts(c.older, t.commits[0], t.roots)
	default:
		content = grafts(own, t.commits[0], nil)
	}
	if c.reply.Grafts = gitcall.OwnDir + "/grafts-" + madeUpID(string(content)).String(); !c.has(c.reply.Grafts) {
		c.written[c.reply.Grafts] = content
	}
	return nil
}

// graftAll adds graftsPath to the files that are to be written, if it is out of date.
func (r *Repository) graftAll(t *trunk, written files) {
	content := grafts(withFormer(r.older, r.former.anchored), t.commits[0], t.roots)
	if before, _ := r.read(graftsPath); !bytes.Equal(before, content) { // one that cannot be read is replaced
		written[graftsPath] = content
	}
}

// grafts returns the file that puts some older versions, oldest first, under a commit, beside some other parents.
func grafts(older []*trunk, top *commit, kept []gitformat.ID) (file []byte) {
	for i := 1; i < len(older); i++ {
		if older[i].base > 0 {
			file = fmt.Appendln(file, older[i].commits[0].id, older[i-1].tip().id)
		} else { // a former trunk that goes back to the start
			kept = append(slices.Clip(kept), older[i-1].tip().id)
		}
	}
	if len(older) > 0 {
		kept = slices.Concat([]gitformat.ID{older[len(older)-1].tip().id}, kept)
	} else {
		return nil
	}
	file = fmt.Append(file, top.id)
	for _, parent := range kept {
		file = fmt.Append(file, " ", parent)
	}
	return append(file, '\n')
}

// startingPoints returns the commits that the run has not made, and that some commits are or are built on.
func (r *Repository) startingPoints(next []gitformat.ID) (starts []gitformat.ID, err error) {
	w, seen := walk{Repository: r}, map[gitformat.ID]bool{}
	for ; len(next) > 0 && err == nil; next = next[1:] {
		id := next[0]
		if seen[id] {
			continue
		}
		if seen[id] = true; r.isLocal(id) {
			commit, _ := r.readCommit(id) // a tree has no parents
			next, err = append(next, commit.Parents...), w.step(1+len(commit.Parents))
		} else {
			starts = append(starts, id)
		}
	}
	return starts, err
}

// olderOfPaths returns, oldest first, the older versions that wrote the files whose commits the command lists.
func (c *call) olderOfPaths(t *trunk) (own []*trunk, err error) {
	paths := slices.DeleteFunc(slices.Clone(c.Paths), func(path string) bool {
		return path == "" || !c.Rules().CanRead(path)
	})
	if !c.FollowsFiles || t.base == 0 || len(paths) == 0 || len(paths) > olderPaths {
		return nil, nil
	}
	key := madeUpID(t.name, t.base, paths)
	if own, known := c.olderByPaths[key]; known {
		return own, nil
	}
	ends, err := c.changesOf(paths, t.base)
	if len(ends) == 0 || err != nil {
		return nil, err
	}
	model := c.emptyTrunk(0, 0, t.imported)
	model.name, model.hasSubmodules = madeUpID("older", t.name).String(), t.hasSubmodules
	model.findImports(ends)
	for _, end := range ends {
		one, err := c.olderVersion(model, end)
		if err != nil {
			return nil, err
		}
		if one != nil {
			own = append(own, one)
		}
	}
	if c.olderByPaths == nil {
		c.olderByPaths = map[gitformat.ID][]*trunk{}
	}
	c.olderByPaths[key] = own
	return own, nil
}

// olderVersion returns the trunk of one, which it makes like a model if need be. It is nil if the tenant's prefixes have
// just come to hide the version.
func (r *Repository) olderVersion(model *trunk, end *pb.End) (_ *trunk, err error) {
	version := end.Commit.Version
	i, _ := slices.BinarySearchFunc(r.older, version, func(t *trunk, version uint64) int { return cmp.Compare(t.head, version) })
	for ; i < len(r.older) && r.older[i].head == version; i++ {
		if r.older[i].name == model.name {
			return r.older[i], nil
		}
	}
	t := r.emptyTrunk(version-1, version, model.imported)
	t.name, t.hasSubmodules, t.imports, t.roots = model.name, model.hasSubmodules, model.imports, model.roots
	if t.base > 0 {
		err = t.addSquashed(end.Receipt.EndedUnixNs)
	}
	if err := errors.Join(err, t.addLanded(end)); err != nil || len(t.commits) == 0 || t.tip().version != version {
		return nil, err
	}
	r.older = slices.Insert(r.older, i, t)
	return t, nil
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
