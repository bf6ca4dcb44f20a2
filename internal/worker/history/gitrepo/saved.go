package gitrepo

import (
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The files under .git name commits of the trunk, whose ids depend on versions that may be collected at any time. So
// a snapshot holds those commits, and they are never made a second time.

// Save gives save what Restore needs, or nil if the repository is unused. It stays true until save returns.
func (r *Repository) Save(save func(*pb.SavedRepository) error) error {
	r.calling.Lock()
	defer r.calling.Unlock()
	current := r.current.Load()
	if current == nil || !r.has(readyPath) {
		return save(nil)
	}
	undone, err := r.Undone()
	if err != nil {
		return err
	}
	t := current.trunk
	saved := &pb.SavedRepository{Base: t.base, Head: t.head, Cone: slices.Sorted(maps.Keys(current.cone)), Undone: undone}
	if saved.Name = t.name; !r.oldLayout {
		saved.View = t.view
	}
	for id, version := range current.superseded {
		saved.Superseded, saved.SupersededAt = append(saved.Superseded, id[:]), append(saved.SupersededAt, version)
	}
	for _, c := range t.commits {
		content, _ := r.objects.source(c.id).(commitContent) // an imported commit has none
		saved.Commits = append(saved.Commits, &pb.SavedRepository_Commit{
			Version: c.version, Id: c.id[:], Content: content, ImportedTree: c.importedTree[:],
		})
	}
	for _, position := range t.bulk {
		saved.Commits[position].Bulk = true
	}
	for dir, positions := range t.changes {
		for _, position := range positions {
			saved.Commits[position].Dirs = append(saved.Commits[position].Dirs, dir)
		}
	}
	return save(saved)
}

// Restore makes a new repository the saved one, whose files the branch has. It then moves to the branch's version.
func (r *Repository) Restore(saved *pb.SavedRepository) error {
	t, err := r.restoreTrunk(saved)
	if err != nil {
		return err
	}
	restored := &state{trunk: t, cone: cone{}, superseded: map[gitformat.ID]uint64{}}
	for _, dir := range saved.Cone {
		restored.cone.add(dir)
	}
	versions := make([]uint64, len(saved.Superseded))
	copy(versions, saved.SupersededAt)
	for i, id := range saved.Superseded {
		restored.superseded[gitformat.ID(id)] = versions[i]
	}
	if err := errors.Join(t.loadAll(restored.cone), t.loadReplaced(restored.cone)); err != nil {
		return err
	}
	r.current.Store(restored)
	if err := r.restoreUndone(saved.Undone); err != nil {
		return err
	}
	if r.Branch.Origin() == t.head && !t.imported.removed {
		return nil
	}
	return r.Follow()
}

func (r *Repository) restoreTrunk(saved *pb.SavedRepository) (*trunk, error) {
	r.shownVersion.Store(saved.Head)
	imported, err := r.openImported(saved.Head)
	if err != nil {
		return nil, err
	}
	t := r.emptyTrunk(saved.Base, saved.Head, imported)
	if t.name, t.view = saved.Name, saved.View; len(t.view) == 0 {
		t.view, r.oldLayout = distinct(saved.Readable), true
	}
	if err := t.findSubmodules(); err != nil {
		return nil, err
	}
	defer t.built.Store(true)
	for _, c := range saved.Commits {
		var paths []string
		if !c.Bulk {
			paths = make([]string, len(c.Dirs))
		}
		for i, dir := range c.Dirs {
			paths[i] = keys.Child(dir, "any")
		}
		added := &commit{version: c.Version, id: gitformat.ID(c.Id), importedTree: gitformat.ID(c.ImportedTree)}
		err := t.push(added, paths)
		if err == nil && len(c.Content) > 0 {
			err = r.register(added.id, commitContent(c.Content), commitBytes+len(c.Content))
		}
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}
