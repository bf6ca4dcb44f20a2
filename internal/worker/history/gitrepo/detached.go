package gitrepo

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A backup has the files of one version, and no history. So a repository goes into one with its tip at that version, and
// with its own copy of whatever else it needs of the trunk. Its trunks keep their ids in the restored cluster: the old
// versions become a label, which only goes into those ids. Its first move there leaves them behind, as former trunks.

// A room bounds what is copied, by the names in trees and by bytes.
type room struct{ names, bytes int64 }

var (
	// neededRoom is for what the references and the index lead to.
	neededRoom = room{1 << 18, limits.SnapshotBytes / 2}
	// spareRoom is for the commits that moves have left behind, which only a reflog or the agent may remember.
	spareRoom = room{1 << 14, 8 << 20}
)

// Detach is Save for a backup of the branch's version. Give the result to Attach.
func (r *Repository) Detach(save func(*pb.SavedRepository) error) error {
	current := r.current.Load()
	if current.trunk.head != r.Branch.Version() && r.has(readyPath) {
		return errors.New("it has not followed its branch")
	}
	needed, err := r.neededObjects(current.trunk)
	if err != nil {
		return err
	}
	c := &copier{Repository: r, tip: current.trunk, seen: map[gitformat.ID]bool{}, shared: cone{}}
	if err := c.copyAll(needed, neededRoom); err != nil {
		return fmt.Errorf("its stashes, work trees or commits rest on an older version: %w", err)
	}
	spare := slices.SortedFunc(maps.Keys(current.superseded), func(a, b gitformat.ID) int { return slices.Compare(a[:], b[:]) })
	if err := c.copyAll(spare, spareRoom); err != nil && !errors.Is(err, limits.ErrExceeded) {
		return err
	}
	return r.Save(func(saved *pb.SavedRepository) error {
		if saved == nil {
			return save(nil)
		}
		name := madeUpID("restored", saved.Name).String()
		for _, t := range append(saved.Older, saved) {
			label(t, name)
		}
		saved.Label.Shared = slices.Sorted(maps.Keys(c.shared))
		return save(saved)
	})
}

// label gives a saved trunk a name that no id of its own cluster has.
func label(saved *pb.SavedRepository, name string) {
	if saved.Label == nil {
		saved.Label = &pb.SavedRepository_Label{Name: saved.Name, Base: saved.Base}
		for _, c := range saved.Commits {
			saved.Label.Versions = append(saved.Label.Versions, c.Version)
		}
	}
	saved.Name, saved.Label.Shared = name, nil
}

// Attach has a detached repository read the backup's files at a version. Every other version becomes 0, which is unknown.
func Attach(saved *pb.SavedRepository, version uint64) error {
	for _, t := range append(saved.Older, saved) {
		if len(t.Commits) == 0 || len(t.Commits) != len(t.Label.GetVersions()) {
			return errors.New("its git repository is not whole")
		}
		t.Base, t.Head = version, version
		for _, c := range t.Commits {
			c.Version = 0
		}
	}
	saved.Commits[len(saved.Commits)-1].Version = version
	clear(saved.SupersededAt)
	return nil
}

// loadShared makes known the objects that a labelled trunk's tip shares with the copies.
func (t *trunk) loadShared() error {
	dirs := cone{}
	for _, dir := range t.label.GetShared() {
		dirs[dir] = true
	}
	if err := t.loadAll(dirs); !errors.Is(err, storeclient.ErrCollected) {
		return err
	}
	return nil
}

// isLost reports whether the cluster has no version with the directory.
func (d *directory) isLost() bool {
	t := d.t
	return t.label != nil && (t.tip().version == 0 || t.lastChange(d.path, len(t.commits)-1) != d.position)
}

// loadCopy is load for such a directory.
func (d *directory) loadCopy() (gitformat.Tree, error) {
	if tree, err := d.original(); tree != nil || err != nil {
		return tree, err
	}
	file, err := d.t.r.read(loosePath(d.id))
	if file == nil {
		return nil, errors.Join(err, fmt.Errorf("the backup did not have this state of %q: %w", d.path+"/", storeclient.ErrCollected))
	}
	_, content, err := gitformat.ParseLoose(file, maxObjectSize)
	if err != nil {
		return nil, err
	}
	return gitformat.ParseTree(content)
}

// statesBeforeRestore returns what a file is in each commit that a restore has left behind, if the trunk has changed it since.
// No version tells that, so it goes by the commit of the trunk that each rests on.
func (j judgement) statesBeforeRestore(path string) (map[gitformat.Node][]uint64, error) {
	states := map[gitformat.Node][]uint64{}
	if j.trunk.name == "" {
		return states, nil
	}
	landed, err := j.nodeIn(j.trunk.tip().id, path)
	for id, version := range j.superseded {
		if err != nil || version != 0 || !j.isCommit(id) {
			continue
		}
		var starts []gitformat.ID
		starts, err = j.startingPoints([]gitformat.ID{id})
		isOlder := func(start gitformat.ID) bool {
			before, err := j.nodeIn(start, path)
			return before != landed && err == nil
		}
		if node, err := j.nodeIn(id, path); err == nil && slices.ContainsFunc(starts, isOlder) { // git cannot read any other
			states[node] = []uint64{0}
		}
	}
	return states, err
}

// neededObjects returns those of the references, the stashes and the index.
func (r *Repository) neededObjects(t *trunk) ([]gitformat.ID, error) {
	ids, errRefs := r.references()
	stashes, errLog := r.read(".git/logs/refs/stash")
	for _, word := range strings.Fields(string(stashes)) {
		if id, valid := gitformat.ParseID(word); valid {
			ids = append(ids, id)
		}
	}
	changes, _ := r.stagedByAny(t) // git says what is wrong with it
	for _, entries := range changes {
		for _, entry := range entries {
			ids = append(ids, entry.ID)
		}
	}
	return ids, errors.Join(errRefs, errLog)
}

// A copier gives the repository its own copies of the trunk's objects that the tip lacks.
type copier struct {
	*Repository
	tip  *trunk
	seen map[gitformat.ID]bool
	// shared has the tip's directories that list the rest.
	shared cone

	left   room
	copies files
}

// copyAll copies what some objects lead to, short of the trunk's earlier commits. It writes all of that or none.
func (c *copier) copyAll(ids []gitformat.ID, within room) error {
	c.left, c.copies = within, files{}
	starts, err := c.startingPoints(ids) // their trees come first, and make known what the run's own refer to
	for stack := slices.Concat(ids, starts); len(stack) > 0 && err == nil; {
		id := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; c.seen[id] {
			continue
		}
		var more []gitformat.ID
		if more, err = c.copy(id); errors.Is(err, errNoObject) || errors.Is(err, storeclient.ErrCollected) {
			err = nil // nor could git read it before
		}
		c.seen[id], stack = c.objects.source(id) != nil || len(more) > 0, append(stack, more...) // any other may yet become known
	}
	if err != nil {
		return err
	}
	return c.write(c.copies)
}

// copy returns the objects that one refers to.
func (c *copier) copy(id gitformat.ID) ([]gitformat.ID, error) {
	switch source := c.objects.source(id).(type) {
	case *blob:
		if isShared, err := c.share(source.path, id); isShared || err != nil {
			return nil, err
		}
		if err := c.spend(0, source.size); err != nil {
			return nil, err
		}
		content := make([]byte, source.size)
		if _, err := source.ReadAt(content, 0); err != nil {
			return nil, err
		}
		c.copies[loosePath(id)] = gitformat.EncodeLoose(gitformat.KindBlob, content)
		return nil, nil
	case *directory:
		if isShared, err := c.share(source.path, id); isShared || err != nil {
			return nil, err
		}
		if imported, err := source.original(); imported != nil || err != nil { // the backup has that history
			return nil, err
		}
		tree, err := source.tree()
		if err != nil {
			return nil, err
		}
		c.copies[loosePath(id)] = gitformat.EncodeLoose(gitformat.KindTree, tree.Encode())
		return c.nodesOf(tree)
	case commitContent:
		return []gitformat.ID{c.treeOf(id)}, nil
	}
	switch kind, _ := c.kindAt(loosePath(id)); kind { // git says what is wrong with one of the run's
	case gitformat.KindCommit:
		commit, _ := c.readCommit(id)
		return append(commit.Parents, commit.Tree), c.spend(1, 0)
	case gitformat.KindTree:
		tree, _ := c.readTree(id)
		return c.nodesOf(tree)
	}
	return nil, nil
}

// share reports whether the tip has an object at a path.
func (c *copier) share(path string, id gitformat.ID) (bool, error) {
	node, err := c.tip.node(path)
	if node.ID == id {
		c.shared.add(keys.Parent(path))
	}
	return node.ID == id, err
}

func (c *copier) nodesOf(tree gitformat.Tree) (ids []gitformat.ID, _ error) {
	for _, node := range tree {
		ids = append(ids, node.ID)
	}
	return ids, c.spend(int64(len(ids)), 0)
}

func (c *copier) spend(names, bytes int64) error {
	if c.left = (room{c.left.names - names, c.left.bytes - bytes}); min(c.left.names, c.left.bytes) < 0 {
		return fmt.Errorf("%w: too much has changed since then", limits.ErrExceeded)
	}
	return c.ctx.Err()
}
