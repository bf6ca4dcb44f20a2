package gitbridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// An ancestry is what a workspace has of a repository's history.
type ancestry struct {
	// imported has the notes about each directory, and notes those about this one.
	imported map[string]notes
	notes    notes
	whole    map[string]bool
	parts    []part
	// shallow has the commits at which the repository ends.
	shallow []string
	// held has commits whose changes the revision's newest export holds, though it does not descend from them.
	held map[string]bool
	// olderExports are those of them that are exports too. chosen is the revision's tree, once mergeHeld has needed it.
	olderExports []string
	chosen       tree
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
	if err != nil || len(bases)+len(i.files) == 0 && !i.hasImported() {
		return nil, err
	}
	return bases, cmp.Or(i.checkUncut(bases), i.checkUnlisted(bases))
}

func (a *ancestry) hasImported() bool { return len(a.notes)+len(a.parts) > 0 || a.importedBefore }

func (i *importer) findHeads() (heads []string, err error) {
	revisions := maps.Clone(i.whole)
	exports, err := newVerifier(i.workspace, i.objects).exportsUnder(i.revision, i.isUnderImport)
	if err != nil {
		return nil, err
	}
	i.held, i.olderExports, i.chosen = map[string]bool{}, nil, nil
	for n, e := range exports {
		if heads = append(heads, e.id); n > 0 {
			i.held[e.id], i.olderExports = true, append(i.olderExports, e.id)
		} else if i.export = e.id; !e.inherited {
			i.exportVersion = e.version
		}
	}
	if err := i.markHeld(revisions, heads); err != nil {
		return nil, err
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
	for n := 0; n < len(found) && len(i.shallow) == 0; n++ { // a shallow clone may have a commit, and not its way to a later one
		delete(revisions, found[n])
	}
	var ids []string
	for revision := range revisions {
		ids = append(append(ids, i.notes[revision].Commits...), i.notes[revision].Bases...)
	}
	standIns, err := i.repo.present(ids...)
	return i.notes.withoutMirroredBases(slices.Concat(heads, found, standIns, aside)), err
}

// isUnderImport reports whether the revision reaches a commit through one that the workspace has imported whole.
func (i *importer) isUnderImport(commit string) (bool, error) {
	above, err := i.repo.revList(i.revision, []string{commit}, "--ancestry-path")
	return i.whole[commit] || slices.ContainsFunc(above, func(id string) bool { return i.whole[id] }), err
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
	var notesErr, partsErr, shallowErr error
	a.parts, partsErr = i.readParts(at)
	a.shallow, shallowErr = i.repo.shallowCommits()
	a.imported, notesErr = readNotes(i.ctx, i.Client, at, "", i.privateSpace())
	a.notes = a.imported[i.options.Prefix]
	a.lastImported, a.importedBefore, err = readLastImported(i.repo, i.Client, at, i.rules.Tenant.Name, i.options.Prefix)
	a.whole = a.notes.whole(a.lastImported)
	return a, errors.Join(notesErr, partsErr, shallowErr, err)
}

// baseTree returns what the revision and the workspace have in common.
func (i *importer) baseTree(bases []string) (tree, error) {
	base, err := i.joinBases(bases)
	if err != nil || i.options.Base != "" {
		return base, err
	}
	partial := slices.DeleteFunc(slices.Sorted(maps.Keys(i.notes)), func(revision string) bool { return i.whole[revision] && !i.aside[revision] })
	if len(partial)+len(i.parts) == 0 {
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
			from, err = i.repo.parents(commit)
		default:
			if _, noted := singly[commit]; !noted {
				if err := i.addParts(base, commit); err != nil {
					return nil, err
				}
			}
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

// joinBases merges several merge bases into one tree, as git does. A path on which they conflict is disputed.
func (i *importer) joinBases(bases []string) (tree, error) {
	if len(bases) == 0 {
		return tree{}, nil
	}
	isHeld := func(id string) bool { return i.held[id] }
	bases = slices.Concat(slices.DeleteFunc(slices.Clone(bases), isHeld), slices.DeleteFunc(slices.Clone(bases), func(id string) bool { return !isHeld(id) }))
	joined, err := i.repo.readTree(bases[0])
	for n := 1; n < len(bases) && err == nil; n++ {
		var older []string
		if older, err = i.repo.mergeBases(bases[n], bases[:n]); err == nil {
			err = i.addChanges(joined, older, bases[n])
		}
	}
	return joined, err
}

// addChanges merges into a tree what a commit has changed since some bases, or only what lies under some of the workspace's paths.
func (i *importer) addChanges(into tree, bases []string, commit string, under ...string) error {
	base, baseErr := i.joinBases(bases)
	theirs, err := i.repo.readTree(commit)
	if err := errors.Join(baseErr, err); err != nil {
		return err
	}
	for _, path := range changedPaths(base, theirs) {
		merged := into[path]
		switch {
		case len(under) > 0 && !slices.ContainsFunc(under, func(dir string) bool { return access.Within(i.full(path), dir) }):
		case i.held[commit]:
			merged, err = i.mergeHeld(commit, path, pathChange{base[path], theirs[path]}, merged)
		default:
			merged, err = i.merge(path, base[path], merged, theirs[path])
		}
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
	if i.options.Base != "" && len(bases) == 1 {
		n.Judged = true
		if n.Picked, err = i.isPick(bases[0]); err != nil {
			return n, err
		} else if n.Picked {
			n.Needs = bases
		}
	}
	cut, err := i.firstCut([]string{i.revision}, bases)
	if n.Cut = cut != ""; err != nil {
		return n, err
	}
	n.Commits, err = i.repo.revList(i.revision, bases, fmt.Sprint("--max-count=", notedCommits))
	if len(n.Commits) == notedCommits && len(i.shallow) == 0 {
		if n.Roots, err = i.repo.revList(i.revision, nil, "--max-parents=0"); len(n.Roots) >= notedCommits {
			n.Roots = nil
		}
	}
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

// leadsTo reports whether a commit is in the history of any of some others, as far as this clone has them.
func (i *importer) leadsTo(commit string, others []string) (bool, error) {
	present, err := i.repo.present(append([]string{commit}, others...)...)
	if err != nil || len(present) == 0 || present[0] != commit {
		return false, err
	}
	shared, err := i.repo.mergeBases(commit, present[1:])
	return slices.Contains(shared, commit), err
}
