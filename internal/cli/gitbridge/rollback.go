package gitbridge

import (
	"errors"
	"maps"
	"slices"
)

// An import of an older revision from a newer base is a rollback, and so is one that drops commits.
// As with a revert, the notes of what it undoes go too.

// rolledBack returns the imported revisions that a rollback undoes, of those with notes in a space.
// It also returns the keys of those notes, and of the parts that go with them.
func (i *importer) rolledBack(bases []string, space string) (undone, keys []string, err error) {
	if i.options.Base == "" {
		return nil, nil, nil
	}
	if back, err := i.repo.isAncestor(i.revision, bases[0]); !back && !i.options.Drop || err != nil {
		return nil, nil, err
	}
	commits, err := i.repo.revList(bases[0], []string{i.revision})
	for _, commit := range commits {
		if n, noted := i.notes[commit]; noted && n.private == (space != "") {
			undone, keys = append(undone, commit), append(keys, noteKey(space, commit, i.prefix))
		}
	}
	for _, p := range i.parts {
		if slices.Contains(commits, p.revision) && i.rules.CanWriteContext(p.key) {
			keys = append(keys, p.key)
		}
	}
	return undone, keys, err
}

// noteWithout is newNote. If some imports are undone, it describes the revision as though it had come in their place.
func (i *importer) noteWithout(undone, bases []string) (note, error) {
	if len(undone) == 0 {
		return i.newNote(bases)
	}
	isUndone := func(revision string) bool { return slices.Contains(undone, revision) }
	if earlier, noted := i.notes[i.revision]; noted && !slices.ContainsFunc(earlier.Needs, isUndone) {
		earlier.Repeat, earlier.Local = earlier.Repeat+1, nil
		return earlier, nil
	}
	for _, revision := range undone {
		delete(i.notes, revision)
	}
	i.whole = i.notes.whole(i.lastImported)
	heads, err := i.findHeads()
	if err == nil {
		bases, err = i.repo.mergeBases(i.revision, heads)
	}
	if err != nil {
		return note{}, err
	}
	return i.newNote(bases)
}

// keepExports merges into the revision's tree the exports that the base has and it lacks, so that only people's commits are undone.
func (i *importer) keepExports(theirs tree, base string) error {
	ids, err := i.repo.revList(base, []string{i.revision}, "--topo-order", "--reverse", "--basic-regexp", "--grep=^"+hashTrailer)
	if err != nil {
		return err
	}
	given := maps.Clone(theirs)
	for _, id := range ids {
		raw, rawErr := i.objects.read(id)
		parents, err := i.repo.parents(id)
		if err = errors.Join(rawErr, err); err == nil && !parseClaim(id, raw).rewritten {
			err = i.addChanges(theirs, parents, id)
		}
		if err != nil {
			return err
		}
	}
	// One that does not fit is a conflict, until both sides have the same file.
	for path, e := range theirs {
		if e != disputed {
			continue
		}
		if ours, err := i.ours(path, entry{}, given[path]); err != nil {
			return err
		} else if ours == given[path] {
			theirs.set(path, ours)
		}
	}
	return nil
}
