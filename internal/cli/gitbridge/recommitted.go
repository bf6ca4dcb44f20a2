package gitbridge

import (
	"maps"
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
	landed := map[string]bool{}
	for _, change := range commit.Changes {
		name, _ := api.UnquotePath(change.Key) // the gateway quoted it
		other, inside := e.relative(name)
		if !inside || !slices.Contains([]string{"add", "modify", "merge", "delete"}, change.Kind) {
			continue
		}
		if landed[other] = true; e.base[other] == e.theirs[other] {
			return false, nil
		}
	}
	if stems, err := e.stemsFrom(path, imported); stems || err != nil {
		return stems, err
	}
	return e.hasSamePatch(path, landed)
}

// hasSamePatch reports whether one of the revision's commits makes just the changes that some files have had, as a squash does.
// Two people may well make the same change to a count or a log and no other, so it must have more than those.
func (e *equalChanges) hasSamePatch(path string, landed map[string]bool) (bool, error) {
	after, distinct := map[string]entry{}, false
	for other := range landed {
		ours, err := e.ours(other, e.base[other], e.theirs[other])
		if err != nil {
			return false, err
		}
		kind := e.rule(other).Kind
		after[other], distinct = ours, distinct || kind == merge.None || kind == merge.Lines
	}
	ids, err := e.repo.revList(e.revision, e.bases, "--no-merges", "--full-history", "--", path)
	for n := 0; n < len(ids) && distinct; n++ {
		changes, err := e.repo.changesOf(ids[n])
		if err != nil || maps.EqualFunc(changes, after, func(c pathChange, ours entry) bool { return c.after == ours }) {
			return err == nil, err
		}
	}
	return false, err
}

// stemsFrom reports whether, for each commit of another revision to a file, this one has it, names it as its source, or was rewritten from it.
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
	isMissing := func(o authorship) bool {
		return !slices.ContainsFunc(own, func(c authorship) bool {
			// One author may make two commits in a second, but neither of those has been made again.
			isRemade := c.authored != c.committed || strings.Contains(rewritten, c.id)
			names := strings.Contains(c.message, "\ncommit "+o.id+"\n") || strings.Contains(c.message, "(cherry picked from commit "+o.id+")")
			return o.id == c.id || names || isRemade && o.author == c.author && o.authored == c.authored
		})
	}
	return len(originals) > 0 && !slices.ContainsFunc(originals, isMissing), err
}

// An authorship is what git keeps of a commit when it copies one, and what tells the copy from it.
type authorship struct{ id, author, authored, committed, message string }

// authorships returns those of a revision's commits to a file since the merge base.
func (e *equalChanges) authorships(revision, path string) (all []authorship, err error) {
	listing, err := e.repo.feed(strings.Join(append([]string{revision}, e.bases...), "\n^")+"\n",
		"rev-list", "--stdin", "--no-merges", "--no-commit-header", "--format=%x00%H%n%an %ae%n%at%n%ct%n%B", "--full-history", "--", path)
	for text := range strings.SplitSeq(listing, "\x00") {
		if f := strings.SplitN(text, "\n", 5); len(f) == 5 {
			all = append(all, authorship{f[0], f[1], f[2], f[3], f[4]})
		}
	}
	return all, err
}
