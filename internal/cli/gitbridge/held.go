package gitbridge

import "slices"

// Commits that an export holds
//
// An export has the changes of every earlier version and import, but need not descend from their commits: it may be
// squashed, or written in a clone that lacked them. If a revision merges the two, git brings back whatever the export
// had taken back. That is no change of the revision's, so it belongs in the base.

// markHeld finds the revision's commits that were imported before its export, and did not become that export's parents,
// as when it was written in a clone that lacked them. It removes the other revisions that the export stands for.
func (i *importer) markHeld(revisions map[string]bool, exports []string) error {
	if i.exportVersion == 0 {
		return nil
	}
	ids, err := i.repo.revList(i.revision, exports)
	since := make(map[string]bool, len(ids))
	for _, id := range ids {
		since[id] = true
	}
	mark := func(commits []string) (marked bool) {
		for _, id := range commits {
			if since[id] {
				i.held[id], marked = true, true
			}
		}
		return marked
	}
	for revision, n := range i.notes {
		if n.version <= i.exportVersion && !mark(append([]string{revision}, n.Commits...)) && n.listsAll() {
			delete(revisions, revision)
		}
	}
	for _, p := range i.parts {
		if p.version <= i.exportVersion {
			mark(p.Commits)
		}
	}
	mark([]string{i.lastImported})
	return err
}

// mergeHeld adds a held commit's change to what a base has at a path. Where the two conflict, a person has chosen.
// The export's side is the base of that choice, unless they kept the other, which would undo a later commit.
func (i *importer) mergeHeld(commit, path string, change pathChange, had entry) (entry, error) {
	newer, older, err := i.objects.bothWays(change.before, had, change.after)
	if newer == older || newer == disputed || err != nil {
		return newer, err
	}
	if i.chosen == nil {
		if i.chosen, err = i.repo.readTree(i.revision); err != nil {
			return disputed, err
		}
	}
	switch without, err := i.objects.mergeAsGit(older, i.chosen[path], newer, false); {
	case without == i.chosen[path] || err != nil:
		return newer, err
	case slices.Contains(i.olderExports, commit): // which is nobody's work
		return older, nil
	case without == disputed: // they wrote something new
		return newer, nil
	}
	return disputed, nil
}
