package gitbridge

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ErrInDoubt marks an import that is refused because the repository cannot show what the workspace has of the revision.
var ErrInDoubt = errors.New("nothing was imported")

func inDoubt(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInDoubt, fmt.Errorf(format, args...))
}

// checkUncut refuses bases that a shallow clone cannot prove. Under a commit whose parents it lacks may lie a later base.
func (i *importer) checkUncut(bases []string) error {
	if len(i.shallow) == 0 {
		return nil
	}
	cut, err := i.firstCut([]string{i.revision}, bases)
	if cut == "" && err == nil && len(bases) > 1 { // which are joined from their own bases
		var common []string
		if common, err = i.repo.narrow(bases, "merge-base", "--all", "--octopus"); err == nil {
			cut, err = i.firstCut(bases, common)
		}
	}
	if cut == "" || err != nil {
		return err
	}
	return inDoubt("the repository in %s is shallow, and the revision's base may lie under commit %.12s: run git fetch --unshallow, or name it with --base",
		i.repo.dir, cut)
}

// firstCut returns a commit between some tips and some bases at which this clone lacks a part of the history, or "".
func (i *importer) firstCut(tips, bases []string) (string, error) {
	if len(i.shallow) == 0 {
		return "", nil
	}
	ids, err := i.repo.revList(strings.Join(tips, "\n"), bases)
	if err != nil {
		return "", err
	}
	for _, id := range ids {
		if !slices.Contains(i.shallow, id) {
			continue
		}
		raw, err := i.objects.read(id)
		if err != nil {
			return "", err
		}
		header, _, _ := strings.Cut(string(raw), "\n\n")
		for line := range strings.SplitSeq(header, "\n") {
			if parent, isParent := strings.CutPrefix(line, "parent "); isParent {
				if known, err := i.leadsTo(parent, bases); !known {
					return id, err
				}
			}
		}
	}
	return "", nil
}

// checkUnlisted refuses bases that may be too old: an import has since brought more commits than its note lists,
// and this clone has none of those that it does list, so any of its own may be among the rest. A whole clone that has
// none of that revision's roots shares no commit with it.
func (i *importer) checkUnlisted(bases []string) error {
	for _, revision := range slices.Sorted(maps.Keys(i.whole)) {
		n := i.notes[revision]
		if n.listsAll() {
			continue
		}
		if roots, err := i.repo.present(n.Roots...); err != nil {
			return err
		} else if len(n.Roots) > 0 && len(roots)+len(i.shallow) == 0 {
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
			return inDoubt("the repository in %s lacks revision %.12s, which the workspace has: run git fetch for the repository that it came from, "+
				"or name this revision's base with --base", i.repo.dir, revision)
		}
	}
	return nil
}

func errOnlyTenantKnows(tenant, commit string) error {
	return inDoubt("only the tenant %q can tell how much of commit %.12s the workspace has: name the revision's base with --base", tenant, commit)
}

// isPick reports whether --base leaves out changes that the workspace is known to lack. The import then brings only what
// lies above that base, as a cherry-pick does. Where there is doubt, the caller's word is that the workspace has the base.
func (i *importer) isPick(base string) (bool, error) {
	if back, err := i.repo.isAncestor(i.revision, base); back || err != nil {
		return false, err
	}
	probe := *i
	probe.revision, probe.options.Base = base, ""
	var had tree
	bases, err := probe.findBases()
	if err == nil && len(bases) > 0 {
		had, err = probe.baseTree(bases)
	}
	if errors.Is(err, ErrInDoubt) || err == nil && len(bases) == 0 {
		return false, nil
	}
	named, treeErr := i.repo.readTree(base)
	if err := errors.Join(err, treeErr); err != nil {
		return false, err
	}
	for _, path := range changedPaths(had, named) {
		if ours, err := i.ours(path, entry{}, named[path]); ours != named[path] || err != nil {
			return true, err
		}
	}
	return false, nil
}
