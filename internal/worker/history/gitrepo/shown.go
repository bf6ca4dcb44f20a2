package gitrepo

import (
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Git also tells of files and directories that a command knows only by their ids.

// show records what a running command is about to tell. The repository cannot move under it.
func (c *call) show() error {
	err := c.readShown()
	c.reply.Outdated = errors.Is(err, syscall.EAGAIN)
	return unlessOutdated(err)
}

func (c *call) readShown() error {
	for _, word := range c.Printed {
		for _, id := range c.objects.blobsStarting(word) {
			if err := c.serve(id); err != nil {
				return err
			}
		}
	}
	for _, path := range c.Paths {
		if err := c.dependOn(path); err != nil {
			return err
		}
	}
	return c.readNamedTrees()
}

// blobsStarting returns the ids of the files that some hexadecimal digits may stand for.
func (t *table) blobsStarting(digits string) (ids []gitformat.ID) {
	start, _ := hex.DecodeString(digits) // as far as it has whole bytes
	if len(start) == 0 || len(start) > len(gitformat.ID{}) {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, object := range t.byFirst[start[0]] {
		if !slices.Equal(id[:len(start)], start) {
			continue
		}
		isBlob := len(object.places) > 0 && !object.places[0].isTree
		if len(object.sources) > 0 {
			_, isBlob = object.sources[0].(*blob)
		}
		if isBlob && strings.HasPrefix(id.String(), digits) {
			ids = append(ids, id)
		}
	}
	return ids
}

// directoriesOf returns the paths that are known to have had a tree.
func (t *table) directoriesOf(id gitformat.ID) (paths []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	object := t.byFirst[id[0]][id]
	if object == nil {
		return nil
	}
	for _, source := range object.sources {
		if dir, isTree := source.(*directory); isTree && !slices.Contains(paths, dir.path) {
			paths = append(paths, dir.path)
		}
	}
	return paths
}

// readNamedTrees records the listings that the command shows of the trees that it names.
func (c *call) readNamedTrees() error {
	for _, text := range c.Objects {
		id, _ := gitformat.ParseID(text)
		for _, top := range c.objects.directoriesOf(id) {
			if c.Checkout == nil {
				c.ReadHistory() // a tree's id tells which commit last changed anything under it
			}
			if err := c.readTreeAt(top); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *call) readTreeAt(top string) error {
	queries := c.listings(top)
	if c.ShowsTrees {
		queries = append(queries, ownNames(top))
	}
	_, files, err := c.readNames(queries)
	if err != nil {
		return err
	}
	return c.dependOnListed(queries, files)
}

// dependOnListed is dependOn for some files, and for listings that have been recorded.
func (c *call) dependOnListed(queries []agent.Query, files []string) error {
	for _, query := range queries {
		changed, err := c.namesChangedSinceShown(query)
		if err != nil {
			return err
		}
		files = append(files, changed...)
	}
	for _, path := range files {
		if err := c.dependOn(path); err != nil {
			return err
		}
	}
	return nil
}

// namesChangedSinceShown returns the paths that a listing has gained or lost between the repository and the branch.
func (r *Repository) namesChangedSinceShown(listing agent.Query) (paths []string, err error) {
	shown, version := r.shownVersion.Load(), r.Branch.Version()
	if r.Checkout != nil || shown == version || !r.Rules().CanSee(listing.Path) {
		return nil, nil
	}
	before, errBefore := r.kindsAt(shown, listing.Path)
	after, errAfter := r.kindsAt(version, listing.Path)
	if err := errors.Join(errBefore, errAfter); err != nil {
		return nil, err
	}
	for path, kind := range before {
		if after[path] != kind {
			paths = append(paths, path)
		} else if kind == pb.Entry_DIRECTORY && listing.MaxDepth == 0 {
			below, err := r.namesChangedSinceShown(agent.Query{Path: path})
			if err != nil {
				return nil, err
			}
			paths = append(paths, below...)
		}
		delete(after, path)
	}
	return slices.AppendSeq(paths, maps.Keys(after)), nil
}

func (r *Repository) kindsAt(version uint64, dir string) (map[string]pb.Entry_Kind, error) {
	listing, err := r.at(version).List(r.ctx, dir, false)
	kinds := map[string]pb.Entry_Kind{}
	for _, entry := range listing {
		kinds[keys.Child(dir, entry.Name)] = entry.Kind
	}
	return kinds, err
}
