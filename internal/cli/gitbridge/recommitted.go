package gitbridge

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// copiesImport reports whether the revision is an amended, rebased or squashed copy of one that was imported at some
// version. It must change the same files. So may another pull request, so something more must tie the two together.
func (e *equalChanges) copiesImport(path string, version uint64, imported string) (bool, error) {
	commit, err := e.commit(version)
	if err != nil {
		return false, err
	}
	sharesEdit := false
	for _, change := range commit.Changes {
		name, _ := api.UnquotePath(change.Key) // the gateway quoted it
		other, inside := strings.CutPrefix(name, within(e.options.Prefix, ""))
		if !inside || !slices.Contains([]string{"add", "modify", "merge", "delete"}, change.Kind) {
			continue
		}
		if e.base[other] == e.theirs[other] {
			return false, nil
		}
		if kind := e.rule(other).Kind; !sharesEdit && (kind == merge.None || kind == merge.Lines) {
			ours, err := e.ours(other, e.base[other], e.theirs[other])
			if err != nil {
				return false, err
			}
			sharesEdit = ours == e.theirs[other]
		}
	}
	if sharesEdit {
		return true, nil
	}
	return e.stemsFrom(path, imported)
}

// stemsFrom reports whether the revision's commits to a file are, name or were rewritten from those of another revision.
func (e *equalChanges) stemsFrom(path, imported string) (bool, error) {
	if found, err := e.repo.present(imported); len(found) == 0 || err != nil {
		return false, err
	}
	originals, err := e.authorships(imported, path)
	if err != nil {
		return false, err
	}
	own, err := e.authorships(e.revision, path)
	if err != nil {
		return false, err
	}
	rewritten, err := e.repo.run("rev-list", "--walk-reflogs", "--all", "-E", `--grep-reflog=^cherry-pick|^[^:]*\((amend|pick|reword|squash|fixup|continue)\)`)
	for _, c := range own {
		// One author may make two commits in a second, but neither of those has been made again.
		isRemade := c.authored != c.committed || strings.Contains(rewritten, c.id)
		if slices.ContainsFunc(originals, func(o authorship) bool {
			return o.id == c.id || strings.Contains(c.message, o.id) || isRemade && o.author == c.author && o.authored == c.authored
		}) {
			return true, err
		}
	}
	return false, err
}

// An authorship is what git keeps of a commit when it copies one, and what tells the copy from it.
type authorship struct{ id, author, authored, committed, message string }

// authorships returns those of a revision's commits to a file since the merge base.
func (e *equalChanges) authorships(revision, path string) (all []authorship, err error) {
	listing, err := e.repo.feed(strings.Join(append([]string{revision}, e.bases...), "\n^")+"\n",
		"rev-list", "--stdin", "--no-commit-header", "--format=%x00%H%n%an %ae%n%at%n%ct%n%B", "--full-history", "--", path)
	for text := range strings.SplitSeq(listing, "\x00") {
		if f := strings.SplitN(text, "\n", 5); len(f) == 5 {
			all = append(all, authorship{f[0], f[1], f[2], f[3], f[4]})
		}
	}
	return all, err
}
