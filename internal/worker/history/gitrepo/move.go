package gitrepo

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A branch's snapshot advances unseen, and HEAD should not move between two commands. So the repository stays behind
// until that would show: git would take another run's change to a file for this one's, and might undo it.
// It then moves as after `git pull --rebase`.

// Follow moves the repository, if it is in use, to where a refresh or a repair has taken the branch.
func (r *Repository) Follow() error {
	if r.current.Load() == nil {
		return nil
	}
	_, err := r.Call(gitcall.Open, &gitcall.Request{})
	return err
}

// catchUp moves the repository to the snapshot if the branch has moved, or if a named or changed file is newer there.
func (r *Repository) catchUp(named []string, always bool) error {
	changed, err := r.changedFiles()
	if err := errors.Join(err, r.Branch.AdvanceOrigin()); err != nil {
		return err
	}
	current, version := r.current.Load(), r.Branch.Version()
	if version == current.trunk.head {
		return nil
	}
	if !always && r.Branch.Origin() == current.trunk.head {
		paths := slices.DeleteFunc(append(changed, named...), func(path string) bool {
			return path == "" || !r.Rules().CanRead(path)
		})
		if differing, err := r.differingFiles(paths, current.trunk.head, version); len(differing) == 0 {
			return err
		}
	}
	return r.move(current, version)
}

func (r *Repository) differingFiles(paths []string, then, now uint64) (differing []string, err error) {
	same := func(a, b *pb.Entry) bool {
		return a.Kind == b.Kind && (a.Kind != pb.Entry_FILE || a.Version == b.Version)
	}
	for batch := range slices.Chunk(paths, lookupBatch) {
		before, errBefore := r.at(then).Lookup(r.ctx, batch, false)
		after, errAfter := r.at(now).Lookup(r.ctx, batch, false)
		if err := errors.Join(errBefore, errAfter); err != nil {
			return nil, err
		}
		for i, path := range batch {
			if !same(before[i], after[i]) {
				differing = append(differing, path)
			}
		}
	}
	return differing, nil
}

// movedRefs are the files, beside the branches, that name a commit which git may go back to.
var movedRefs = []string{
	".git/HEAD", ".git/ORIG_HEAD", ".git/MERGE_HEAD", ".git/sequencer/head", ".git/sequencer/abort-safety",
	".git/rebase-merge/onto", ".git/rebase-merge/orig-head", ".git/rebase-apply/onto", ".git/rebase-apply/orig-head",
}

// A rebase puts the run's commits on top of a newer trunk, less their changes to the files that differ there.
type rebase struct {
	walk
	from, to *trunk
	moved    map[gitformat.ID]gitformat.ID
	written  files
	// checkedOut says that the commits being moved lead to HEAD.
	checkedOut bool
}

func (r *Repository) move(current *state, version uint64) error {
	defer func() { r.shownVersion.Store(cmp.Or(r.current.Load(), current).trunk.head) }() // the move may fail
	base := current.trunk.base
	if version-base > longestWindow {
		base = windowBase(version)
	}
	to, err := r.newTrunk(base, version)
	if err != nil {
		return err
	}
	next := &state{to, current.cone, map[gitformat.ID]bool{}}
	maps.Copy(next.superseded, current.superseded)
	written, err := r.describe(next)
	if err != nil {
		return err
	}
	from := current.trunk
	b := &rebase{walk{Repository: r}, from, to, map[gitformat.ID]gitformat.ID{from.tip().id: to.tip().id}, written, true}
	if _, err := b.moveCommit(r.head()); err != nil {
		return err
	}
	b.checkedOut = false
	branches, errBranches := r.filesUnder(".git/refs/heads")
	tags, errTags := r.filesUnder(".git/refs/tags") // the run's own, since imported ones are packed
	err = errors.Join(errBranches, errTags)
	for _, ref := range slices.Concat(branches, tags, movedRefs) {
		err = errors.Join(err, b.moveRef(ref))
	}
	if err := errors.Join(err, b.moveIndex(current.cone)); err != nil {
		return err
	}
	if err := r.write(written); err != nil {
		r.fs.Fail(err) // it is half way
		return err
	}
	for before, after := range b.moved {
		next.superseded[before] = next.superseded[before] || before != after
	}
	r.current.Store(next)
	r.Branch.MoveOrigin(version)
	return r.Branch.Invalidate([]string{packDir})
}

func (r *Repository) filesUnder(dir string) (refs []string, err error) {
	entries, err := r.fs.List(dir)
	if errors.Is(err, syscall.ENOENT) {
		return nil, nil
	}
	for i := 0; err == nil && i < len(entries); i++ {
		found := []string{keys.Child(dir, entries[i].Name)}
		if entries[i].Type == agent.ModeDir {
			found, err = r.filesUnder(found[0])
		}
		refs = append(refs, found...)
	}
	return refs, err
}

func (b *rebase) moveRef(path string) error {
	content, err := b.read(path)
	id, valid := gitformat.ParseID(strings.TrimSpace(string(content)))
	if !valid {
		return err
	}
	if kind, _, _ := b.readObject(id); kind != gitformat.KindCommit { // a tag may name anything
		return nil
	}
	moved, err := b.moveCommit(id)
	if moved != id {
		b.written[path] = line(moved)
	}
	return err
}

// moveCommit returns what takes a commit's place: itself, unless it descends from the old tip.
// The run's commits that lead to HEAD take in the newer files even if they do not, as the working tree has.
func (b *rebase) moveCommit(id gitformat.ID) (gitformat.ID, error) {
	const commitSteps = 1024 // which bounds the depth of the recursion
	if moved, seen := b.moved[id]; seen {
		return moved, nil
	}
	if b.moved[id] = id; !b.isLocal(id) {
		return id, nil
	}
	object, err := b.readCommit(id)
	if err := errors.Join(err, b.step(commitSteps+len(object.Text)/16)); err != nil {
		return id, err
	}
	parents := slices.Clone(object.Parents)
	for i, parent := range parents {
		if object.Parents[i], err = b.moveCommit(parent); err != nil {
			return id, err
		}
	}
	if slices.Equal(parents, object.Parents) && !b.checkedOut {
		return id, nil
	}
	if object.Tree, err = b.moveTree("", b.from.tip().root.id, object.Tree, b.to.tip().root.id); err != nil {
		return id, err
	}
	if object.Tree == (gitformat.ID{}) {
		object.Tree = emptyTree
	}
	b.moved[id] = addObject(b.written, gitformat.KindCommit, object.Encode())
	return b.moved[id], nil
}

// moveTree returns the zero id if nothing is left in the directory.
func (b *rebase) moveTree(dir string, before, ours, after gitformat.ID) (gitformat.ID, error) {
	switch before {
	case ours:
		return after, nil
	case after:
		return ours, nil
	}
	trees, names, err := b.readTrees(dir, before, ours, after)
	if err != nil {
		return ours, err
	}
	moved := gitformat.Tree{}
	for name := range names {
		node, err := b.moveNode(keys.Child(dir, name), trees[0][name], trees[1][name], trees[2][name])
		if err != nil {
			return ours, err
		}
		if node.ID != (gitformat.ID{}) {
			moved[name] = node
		}
	}
	if len(moved) == 0 {
		return gitformat.ID{}, nil
	}
	return addObject(b.written, gitformat.KindTree, moved.Encode()), nil
}

func (b *rebase) moveNode(path string, before, ours, after gitformat.Node) (gitformat.Node, error) {
	isFile := func(node gitformat.Node) bool { return node.Mode != 0 && !node.IsTree() }
	switch {
	case !isFile(before) && !isFile(ours) && !isFile(after):
		id, err := b.moveTree(path, before.ID, ours.ID, after.ID)
		return gitformat.Node{Mode: gitformat.ModeTree, ID: id}, err
	case before != after:
		return after, nil
	}
	return ours, nil
}

func (b *rebase) moveIndex(c cone) error {
	changes, err := b.readStaged(b.from, gitcall.Index)
	if err := errors.Join(err, b.to.loadAll(c)); err != nil {
		return err
	}
	for path := range changes {
		before, errBefore := b.from.node(path)
		after, errAfter := b.to.node(path)
		if err := errors.Join(errBefore, errAfter); err != nil {
			return err
		}
		if before != after {
			delete(changes, path)
		}
	}
	b.written[gitcall.Index], err = b.to.sparseIndex(changes, c)
	return err
}
