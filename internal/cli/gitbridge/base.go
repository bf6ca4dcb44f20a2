package gitbridge

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An ancestry is what a workspace has of a repository's history.
type ancestry struct {
	// imported has the notes about each directory, and notes those about this one.
	imported map[string]notes
	notes    notes
	whole    map[string]bool
	// These are as from readLastImported.
	lastImported   string
	importedBefore bool
	// aside has the revisions that are whole, but vouch only for their own commits here.
	aside map[string]bool
	// broughtBy has the commits since the bases that other imports have brought, with the revision of each.
	broughtBy map[string]string
	// reverted has the note that a mirror's newest import left, if a revert has since taken that away.
	reverted notes
}

// findBases returns the merge bases of a revision and the workspace. The workspace counts as a merge of
// every revision that it has imported whole, and of its own exports.
func (i *importer) findBases() ([]string, error) {
	if i.options.Base != "" {
		base, err := i.repo.mustResolve(i.options.Base)
		return []string{base}, err
	}
	heads, err := i.findHeads()
	if err != nil {
		return nil, err
	}
	bases, err := i.repo.mergeBases(i.revision, heads)
	if err == nil && len(bases) > 0 {
		err = i.checkUnlisted(bases)
	}
	if err != nil || len(bases) > 0 || len(i.files) == 0 {
		return bases, err
	}
	shallow, err := i.repo.run("rev-parse", "--is-shallow-repository")
	if err == nil && shallow == "true" {
		err = fmt.Errorf("the repository in %s is shallow, and has no commit in common with the workspace: run git fetch --unshallow, or name one with --base", i.repo.dir)
	}
	return nil, err
}

// checkUnlisted refuses bases that may be too old: an import has since brought more commits than its note lists,
// and this clone has none of those that it does list, so any of its own may be among the rest.
func (i *importer) checkUnlisted(bases []string) error {
	for _, revision := range slices.Sorted(maps.Keys(i.whole)) {
		n := i.notes[revision]
		if n.listsAll() {
			continue
		}
		listed, err := i.repo.present(n.Commits...)
		doubtful := len(listed) == 0
		for _, base := range bases {
			if doubtful && err == nil {
				doubtful, err = i.leadsTo(base, n.Bases)
			}
		}
		if err != nil {
			return err
		} else if doubtful {
			return fmt.Errorf("the repository in %s lacks revision %.12s, which the workspace has: run git fetch, or name this revision's base with --base", i.repo.dir, revision)
		}
	}
	return nil
}

func (i *importer) findHeads() (heads []string, err error) {
	revisions := maps.Clone(i.whole)
	newest, err := newVerifier(i.workspace, i.objects).newestExport(i.revision)
	if err != nil {
		return nil, err
	}
	if newest != nil {
		if heads, i.export = append(heads, newest.id), newest.id; !newest.inherited {
			i.exportVersion = newest.version
		}
	}
	// An export holds what was imported before it, even if it was written where those revisions could not become its parents.
	if newest != nil && !newest.inherited && !newest.collected {
		before, err := i.readAncestry(newest.version)
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(revisions, func(revision string, _ bool) bool { return before.whole[revision] })
	}
	if i.options.mirrored {
		taken, err := i.mirroredHeads()
		if heads = append(heads, taken...); err != nil {
			return nil, err
		}
	}
	aside, err := i.setAsideOtherExports(revisions)
	if err != nil {
		return nil, err
	}
	found, err := i.repo.present(slices.Collect(maps.Keys(revisions))...)
	if err != nil {
		return nil, err
	}
	for _, revision := range found {
		delete(revisions, revision)
	}
	var ids []string
	for revision := range revisions {
		ids = append(ids, i.notes[revision].Commits...)
	}
	standIns, err := i.repo.present(ids...)
	return i.notes.withoutMirroredBases(slices.Concat(heads, found, standIns, aside)), err
}

// setAsideOtherExports removes the revisions that were built on an export which this one lacks, and notes them in aside.
// If one has too many commits to list, it returns those of them that this one has.
// An export descends from every import, the reverted ones too, so such a revision cannot vouch for all of its history.
func (i *importer) setAsideOtherExports(revisions map[string]bool) (shared []string, err error) {
	var history map[string]bool
	i.aside = map[string]bool{}
	for revision := range revisions {
		n := i.notes[revision]
		if n.Export == "" || n.Export == i.export {
			continue
		}
		if history == nil {
			ids, err := i.repo.revList(i.revision, nil)
			if err != nil {
				return nil, err
			}
			history = make(map[string]bool, len(ids))
			for _, id := range ids {
				history[id] = true
			}
		}
		if history[n.Export] {
			continue
		}
		if delete(revisions, revision); n.listsAll() {
			i.aside[revision] = true
		} else {
			shared = append(shared, slices.DeleteFunc(slices.Clone(n.Commits), func(id string) bool { return !history[id] })...)
		}
	}
	return shared, nil
}

func (i *importer) readAncestry(at uint64) (a ancestry, err error) {
	var notesErr error
	a.imported, notesErr = readNotes(i.ctx, i.Client, at, "", i.privateSpace())
	a.notes = a.imported[i.options.Prefix]
	a.lastImported, a.importedBefore, err = readLastImported(i.repo, i.Client, at, i.rules.Tenant.Name, i.options.Prefix)
	a.whole = a.notes.whole(a.lastImported)
	return a, errors.Join(notesErr, err)
}

// baseTree returns what the revision and the workspace have in common.
func (i *importer) baseTree(bases []string) (tree, error) {
	base, err := i.joinBases(bases)
	if err != nil || i.options.Base != "" {
		return base, err
	}
	partial := slices.DeleteFunc(slices.Sorted(maps.Keys(i.notes)), func(revision string) bool { return i.whole[revision] && !i.aside[revision] })
	if len(partial) == 0 {
		return base, nil
	}
	// An import that built on one since reverted has still left its own changes.
	arriving, err := i.repo.revList(i.revision, bases, "--topo-order", "--reverse")
	if err != nil {
		return nil, err
	}
	// One whose tip is arriving counts at once, unless others brought some of what lies under that. The rest count commit by commit.
	atOnce := func(revision string) bool {
		n, noted := i.notes[revision]
		return noted && (len(n.Uses) == 0 || !n.listsAll()) && slices.Contains(arriving, revision)
	}
	singly := map[string]bool{}
	i.broughtBy = map[string]string{}
	for _, revision := range partial {
		n, whole := i.notes[revision], atOnce(revision)
		for _, commit := range n.Commits {
			if _, borrowed := n.Uses[commit]; borrowed {
				continue
			}
			if singly[commit] = !whole; revision != i.revision {
				i.broughtBy[commit] = revision
			}
			if !whole && !i.whole[revision] && n.Tenant != "" && n.Tenant != i.rules.Tenant.Name && slices.Contains(arriving, commit) {
				return nil, errOnlyTenantKnows(n.Tenant, commit)
			}
		}
	}
	for _, commit := range arriving {
		from := i.notes[commit].Bases
		switch n := i.notes[commit]; {
		case atOnce(commit) && n.Tenant != "" && n.Tenant != i.rules.Tenant.Name && !i.whole[commit]:
			return nil, errOnlyTenantKnows(n.Tenant, commit)
		case atOnce(commit):
			from, err = i.repo.present(from...)
		case singly[commit]:
			var parents string
			parents, err = i.repo.run("rev-parse", commit+"^@")
			from = strings.Fields(parents)
		default:
			continue
		}
		if err == nil {
			err = i.addChanges(base, from, commit)
		}
		if err != nil {
			return nil, err
		}
	}
	return base, nil
}

func errOnlyTenantKnows(tenant, commit string) error {
	return fmt.Errorf("only the tenant %q can tell how much of commit %.12s the workspace has: name the revision's base with --base", tenant, commit)
}

// joinBases merges several merge bases into one tree, as git does. A path on which they conflict is disputed.
func (i *importer) joinBases(bases []string) (tree, error) {
	if len(bases) == 0 {
		return tree{}, nil
	}
	joined, err := i.repo.readTree(bases[0])
	for n := 1; n < len(bases) && err == nil; n++ {
		var older []string
		if older, err = i.repo.mergeBases(bases[n], bases[:n]); err == nil {
			err = i.addChanges(joined, older, bases[n])
		}
	}
	return joined, err
}

// addChanges merges into a tree what a commit has changed since some bases.
func (i *importer) addChanges(into tree, bases []string, commit string) error {
	base, baseErr := i.joinBases(bases)
	theirs, err := i.repo.readTree(commit)
	if err := errors.Join(baseErr, err); err != nil {
		return err
	}
	for _, path := range changedPaths(base, theirs) {
		merged, err := i.merge(path, base[path], into[path], theirs[path])
		if err != nil {
			return err
		}
		into.set(path, merged)
	}
	return nil
}

// newNote describes the import of the revision from these bases.
func (i *importer) newNote(bases []string) (n note, err error) {
	n.Bases, n.Export, n.Mirrored = bases, i.export, i.options.mirrored
	for _, base := range bases {
		if base == i.lastImported {
			n.Needs, n.Tenant = append(n.Needs, base), i.rules.Tenant.Name
			continue
		}
		revision, err := i.importThatBrought(base)
		if err != nil {
			return n, err
		} else if revision == "" {
			continue
		}
		if n.Needs = append(n.Needs, revision); i.notes[revision].private || i.notes[revision].Tenant != "" {
			n.Tenant = i.rules.Tenant.Name
		}
	}
	n.Commits, err = i.repo.revList(i.revision, bases, fmt.Sprint("--max-count=", notedCommits))
	if earlier, noted := i.notes[i.revision]; noted {
		n.Repeat = earlier.Repeat + 1
	}
	n.Uses = map[string]used{}
	for _, commit := range n.Commits {
		if other, brought := i.broughtBy[commit]; brought {
			if n.Uses[commit] = (used{other, i.notes[other].Repeat}); i.notes[other].private {
				n.Tenant = i.rules.Tenant.Name
			}
		}
	}
	return n, err
}

// importThatBrought returns a revision that the workspace has whole, and with which a commit came, or "".
func (i *importer) importThatBrought(commit string) (string, error) {
	var cutShort []string
	for _, revision := range slices.Sorted(maps.Keys(i.notes)) {
		switch n := i.notes[revision]; {
		case !i.whole[revision] || revision == i.revision:
		case revision == commit || slices.Contains(n.Commits, commit):
			return revision, nil
		case !n.listsAll():
			cutShort = append(cutShort, revision)
		}
	}
	for _, revision := range cutShort {
		after, afterErr := i.leadsTo(commit, i.notes[revision].Commits)
		before, beforeErr := i.leadsTo(commit, i.notes[revision].Bases)
		if err := errors.Join(afterErr, beforeErr); err != nil || after && !before {
			return revision, err
		}
	}
	return "", nil
}

// leadsTo reports whether a commit is in the history of any of some others that this clone has.
func (i *importer) leadsTo(commit string, others []string) (bool, error) {
	present, err := i.repo.present(others...)
	if err != nil {
		return false, err
	}
	shared, err := i.repo.mergeBases(commit, present)
	return slices.Contains(shared, commit), err
}
