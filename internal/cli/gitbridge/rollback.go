package gitbridge

import "slices"

// An import of an older revision from a newer base is a rollback. As with a revert, the notes of what it undoes go too.

// rolledBack returns the imported revisions that a rollback undoes, of those with private notes or else with shared ones.
func (i *importer) rolledBack(bases []string, private bool) ([]string, error) {
	if i.options.Base == "" {
		return nil, nil
	}
	if back, err := i.repo.isAncestor(i.revision, bases[0]); !back {
		return nil, err
	}
	undone, err := i.repo.revList(bases[0], []string{i.revision})
	return slices.DeleteFunc(undone, func(commit string) bool {
		n, noted := i.notes[commit]
		return !noted || n.private != private
	}), err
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
