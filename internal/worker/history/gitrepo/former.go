package gitrepo

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// When the trunk starts again from a newer version, its commits get new ids. Whatever was left behind rests on a former
// trunk, which must stay an ancestor: git would otherwise merge from an import, and bring back deleted files.
// So the former trunks join the line of older versions in graftsPath, and in snapshots.

// formerTrunks are oldest first. Those that are anchored are in graftsPath.
type formerTrunks struct{ all, anchored []*trunk }

// follow notes a move. Trunks with another view or another import have no history in common.
func (f *formerTrunks) follow(from, to *trunk) {
	if from.name != to.name || from.imported.ID != "" && from.imported.ID != to.imported.ID {
		*f = formerTrunks{}
	} else if to.base > from.base || from.label != nil {
		f.all = append(f.all, from)
	}
}

// regraft brings graftsPath up to date. It leaves out the former trunks that `retain` or a restore has cut and that no reference
// needs, since `log -p` would die at them.
func (r *Repository) regraft(t *trunk) (err error) {
	referenced := sync.OnceValues(r.referencedCommits)
	r.former.anchored = slices.DeleteFunc(slices.Clone(r.former.all), func(former *trunk) bool {
		kept, errKeep := r.Keep(former.base)
		if err = cmp.Or(err, errKeep); kept <= former.base && former.label == nil {
			return false
		}
		starts, unknown := referenced()
		return unknown == nil && !former.hasAny(starts)
	})
	written := files{}
	r.graftAll(t, written)
	return errors.Join(err, r.write(written))
}

// hasAny leaves out an imported commit, which is an ancestor anyway.
func (t *trunk) hasAny(ids []gitformat.ID) bool {
	return slices.ContainsFunc(t.commits, func(c *commit) bool { return c.importedTree == (gitformat.ID{}) && slices.Contains(ids, c.id) })
}

// saved returns those that a snapshot needs. Any that has a label may make known what others refer to.
func (f *formerTrunks) saved() []*trunk {
	return slices.DeleteFunc(slices.Clone(f.all), func(t *trunk) bool { return t.label == nil && !slices.Contains(f.anchored, t) })
}

// referencedCommits returns the startingPoints of the references.
func (r *Repository) referencedCommits() ([]gitformat.ID, error) {
	ids, err := r.references()
	if err != nil {
		return nil, err
	}
	return r.startingPoints(ids)
}

// references returns the objects that they name, in every work tree.
func (r *Repository) references() ([]gitformat.ID, error) {
	refs, errRefs := r.filesUnder(".git/refs")
	elsewhere, err := r.filesUnder(".git/worktrees")
	if err := errors.Join(err, errRefs); err != nil {
		return nil, err
	}
	var ids []gitformat.ID
	for _, path := range slices.Concat(refs, elsewhere, movedRefs, []string{".git/HEAD"}) {
		if strings.HasPrefix(path, replacements) || strings.HasPrefix(path, ".git/worktrees/") && !strings.HasSuffix(path, "HEAD") {
			continue
		}
		content, _ := r.read(path) // git says what is wrong with it
		if id, valid := gitformat.ParseID(string(content[:min(len(content), len(gitformat.ID{}.String()))])); valid {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// withFormer returns some older versions and former trunks in one line, oldest first.
func withFormer(older, former []*trunk) []*trunk {
	return slices.SortedStableFunc(slices.Values(slices.Concat(older, former)), func(a, b *trunk) int { return cmp.Compare(a.head, b.head) })
}
