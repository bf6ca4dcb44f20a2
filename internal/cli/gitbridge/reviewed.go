package gitbridge

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// reviewedKey begins access.ReviewedTrailer.
const reviewedKey = "Reviewed-Run: "

var (
	committerTime  = regexp.MustCompile(`(?m)^committer .*> (\d+) `)
	revertedCommit = regexp.MustCompile(`This reverts commit ([0-9a-f]{40,64})`)
)

// reviewedTrailers names the runs whose review commits a plan lands, so that their changes land once and whole.
func (i *importer) reviewedTrailers(bases []string, p *plan) (string, error) {
	var trailers strings.Builder
	reviews := map[string]bool{}
	name := func(isRevived bool) func(*mentioner, mention) error {
		return func(c *mentioner, m mention) error {
			committed := committerTime.FindSubmatch(c.raw)
			if !m.isReview() || !c.isCopy || committed == nil || isRevived && reviews[c.id] {
				return nil
			}
			landedBy, stands, err := i.judgeReview(c, p)
			if isRevived { // if its run has ever landed, only the files come back
				landedBy = access.NoReviewedFiles
			}
			if when, _ := strconv.ParseInt(string(committed[1]), 10, 64); stands { // too large a number gives the largest
				fmt.Fprintf(&trailers, access.ReviewedTrailer, m.run, when, landedBy)
				reviews[c.id] = true
			}
			return err
		}
	}
	err := i.eachMention(bases, runTrailer, name(false))
	if err == nil {
		err = i.eachRevived(bases, name(true))
	}
	if len(reviews) == 0 || err != nil {
		return "", err
	}
	commits, err := i.repo.revList(i.revision, bases, "--no-merges")
	if len(commits) > len(reviews) {
		trailers.WriteString(access.OtherCommitsTrailer)
	}
	return trailers.String(), err
}

// eachRevived visits the mentions in the commits whose reverts the revision has reverted since the bases. They may be older than those.
func (i *importer) eachRevived(bases []string, visit func(*mentioner, mention) error) error {
	ids, err := i.repo.revList(i.revision, bases, "--fixed-strings", "--grep=This reverts commit ")
	steps := map[string]int{} // from a new commit
	for ; err == nil && len(ids) > 0; ids = ids[1:] {
		var raw []byte
		if raw, err = i.objects.read(ids[0]); err != nil {
			return err
		}
		for _, named := range revertedCommit.FindAllSubmatch(raw, -1) {
			id := string(named[1])
			if isHeld, err := i.repo.holds(i.revision, id); err != nil {
				return err
			} else if isHeld && steps[id] < 2 && steps[id] <= steps[ids[0]] {
				steps[id], ids = steps[ids[0]]+1, append(ids, id)
			}
		}
		if steps[ids[0]] < 2 {
			continue
		}
		parents, errParents := i.repo.parents(ids[0])
		err = errors.Join(errParents, i.eachMentionIn(ids[0], parents[:min(1, len(parents))], runTrailer, visit))
	}
	return err
}

// judgeReview returns the version by which a review's run may have landed with no harm to the plan, and whether the
// revision has kept anything of the review.
//
// A run that had landed in the revision's export does none if git has merged its two copies into one. But git does not
// know them for copies. It brings back what the workspace has since taken back, and keeps what the reviewer has.
func (i *importer) judgeReview(c *mentioner, p *plan) (landedBy uint64, stands bool, err error) {
	changes, err := c.changes()
	if err == nil {
		changes, err = i.followRenames(c.id, changes, p.theirs)
	}
	for path, change := range changes {
		if stands, err = i.keeps(c.id, path, change, p.theirs[path]); err != nil {
			return 0, false, err
		} else if stands {
			break
		}
	}
	landedBy = access.NoReviewedFiles
	for path, change := range changes {
		theirs, again := p.theirs[path], false
		after, isPlanned := p.after[path]
		if isPlanned {
			if landedBy = i.exportVersion; stands {
				again, err = i.objects.brings(p.changeOf(path), change)
			}
		} else if after = theirs; i.rules.CanRead(i.full(path)) {
			after, err = i.ours(path, change.after, theirs)
		}
		if !again && err == nil && after != theirs {
			again, err = i.objects.brings(pathChange{theirs, after}, change)
		}
		if again || err != nil {
			return 0, true, err
		}
	}
	return landedBy, stands, err
}

// followRenames returns a review's changes by the paths that their files have in the revision.
func (i *importer) followRenames(review string, changes map[string]pathChange, theirs tree) (map[string]pathChange, error) {
	isGone := func(path string) bool { return changes[path].after.isBlob() && theirs[path] == entry{} }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(changes)), isGone) {
		return changes, nil
	}
	targets, moved := map[string]string{}, maps.Clone(changes)
	if err := i.repo.addRenames(targets, review, i.revision); err != nil {
		return nil, err
	}
	maps.DeleteFunc(targets, func(path, _ string) bool { return !isGone(path) })
	renamed, err := i.renamedSince(review, slices.Collect(maps.Keys(targets)))
	if err != nil {
		return nil, err
	}
	renamedBy := map[string]map[string]string{}
	for path, target := range targets {
		if file := changes[path].after; !renamed[path] && file.id != i.repo.blobID(nil) { // any empty file is like another
			if renamed[path], err = i.movedInSteps(review, path, theirs[target].id == file.id, renamedBy); err != nil {
				return nil, err
			}
		}
		if renamed[path] {
			moved[target] = changes[path]
			delete(moved, path)
		}
	}
	return moved, nil
}

// movedInSteps reports whether a review's file, which is gone and has a like in the revision, was moved by several commits.
// It was not if a revert removed it, or if the like came only afterwards and is not the same. renamedBy keeps the
// renames from the review to each commit.
func (i *importer) movedInSteps(review, path string, isSame bool, renamedBy map[string]map[string]string) (bool, error) {
	last, err := i.repo.revList(i.revision, []string{review}, "--topo-order", "--ancestry-path", "--full-history", "--no-merges", "--max-count=1", "--", path)
	if err != nil || len(last) == 0 {
		return false, err
	}
	removal := last[0]
	if raw, err := i.objects.read(removal); err != nil || revertedCommit.Match(raw) {
		return false, err
	} else if isSame {
		return true, nil
	}
	if renamedBy[removal] == nil {
		renamedBy[removal] = map[string]string{}
		err = i.repo.addRenames(renamedBy[removal], review, removal)
	}
	return renamedBy[removal][path] != "", err
}

// renamedSince finds those of some paths that one commit after a review has renamed.
func (i *importer) renamedSince(review string, paths []string) (map[string]bool, error) {
	const pathsPerCommand = 200
	renamed, seen := map[string]bool{}, map[string]bool{}
	for some := range slices.Chunk(paths, pathsPerCommand) {
		later, err := i.repo.revList(i.revision, []string{review}, append([]string{"--ancestry-path", "--full-history", "--"}, some...)...)
		for ; err == nil && len(later) > 0; later = later[1:] {
			if commit := later[0]; !seen[commit] {
				seen[commit], err = true, i.addRenamedBy(renamed, commit, review)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return renamed, nil
}

// addRenamedBy adds the paths that a commit has renamed, as seen from each of its parents that has a review.
func (i *importer) addRenamedBy(renamed map[string]bool, commit, review string) error {
	parents, err := i.repo.parents(commit)
	sides, counts := 0, map[string]int{}
	for n := 0; err == nil && n < len(parents); n++ {
		var has bool
		if has, err = i.repo.isAncestor(review, parents[n]); !has {
			continue
		}
		targets := map[string]string{}
		sides, err = sides+1, i.repo.addRenames(targets, parents[n], commit)
		for path := range targets {
			counts[path]++
		}
	}
	for path, count := range counts {
		renamed[path] = renamed[path] || count == sides
	}
	return err
}

// keeps reports whether the revision's entry at a path has any of a review's change, so that git's revert would alter it.
// If those lines have been rewritten since, the newest commit that can tell says whether they were the review's by then.
func (i *importer) keeps(review, path string, change pathChange, theirs entry) (bool, error) {
	revert := func(e entry) (entry, error) { return i.objects.mergeAsGit(change.after, e, change.before, false) }
	if reverted, err := revert(theirs); reverted != disputed || err != nil {
		return reverted != theirs, err
	}
	later, err := i.repo.revList(i.revision, []string{review}, "--topo-order", "--ancestry-path", "--full-history", "--", path)
	for _, commit := range later {
		then, err := i.repo.entryAt(commit, path)
		if err != nil {
			return false, err
		}
		if reverted, err := revert(then); reverted != disputed || err != nil {
			return reverted != then, err
		}
		if refused, err := i.tookOtherSide(commit, review, path, then); refused || err != nil {
			return false, err
		}
	}
	return true, err
}

// tookOtherSide reports whether a commit has its entry at a path from a parent that lacks a review.
func (i *importer) tookOtherSide(commit, review, path string, taken entry) (bool, error) {
	parents, err := i.repo.parents(commit)
	for _, parent := range parents {
		has, hasErr := i.repo.isAncestor(review, parent)
		side, err := i.repo.entryAt(parent, path)
		if err = errors.Join(hasErr, err); err != nil || !has && side == taken {
			return err == nil, err
		}
	}
	return false, err
}
