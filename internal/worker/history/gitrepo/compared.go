package gitrepo

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/agent"
)

// Some answers tell of every file under a path without showing any: that they are as in an older commit, or the id of
// their directory. Each is recorded as one search, whose result has the version of each file.

// readCompared records a comparison of the present with the past. Two sides of the present would both have another run's
// change, and two of the past would both lack it.
func (c *call) readCompared(current *state) error {
	t, sides, past := current.trunk, parseTargets(c.Targets), 0
	ages := c.newAges(current)
	for _, side := range sides {
		age, err := ages.of(side.end)
		if err != nil {
			return err
		}
		isPresent := side.end == t.tip().id || side.end == t.landed().id || side.end == t.tip().root.id ||
			c.isLocal(side.end) && age == t.head
		if side.end != emptyTree && (!isPresent || c.namesThePast(t, side.name, side.start)) {
			past++
		}
	}
	if past == 0 || past > 1 && past == len(sides) {
		return nil
	}
	for _, path := range c.Compared {
		newer, err := c.searchVersions(path)
		if err == nil && len(newer) > 0 && c.mayMove() {
			return errBehind
		}
		if err := errors.Join(err, c.dependOn(newer...)); err != nil {
			return err
		}
	}
	return nil
}

// dependOnSubtree is dependOn for all that is under a directory.
func (r *Repository) dependOnSubtree(top string) error {
	newer, err := r.searchVersions(top)
	return errors.Join(err, r.dependOn(newer...))
}

// searchVersions records a read of all at and under a path. It returns what is newer there than the repository shows.
func (r *Repository) searchVersions(top string) (newer []string, err error) {
	if !r.Rules().CanSee(top) || isNoPath(top) {
		return nil, nil
	}
	shown := r.shownVersion.Load()
	hits, found, err := r.searchNames(agent.Query{Path: top, Versions: true})
	switch {
	case err != nil:
		return nil, err
	case !found:
		return r.differingFiles([]string{top}, shown, r.Branch.Version())
	}
	for _, hit := range hits {
		if uint64(hit.Count) > shown {
			newer = append(newer, hit.Path)
		}
	}
	renamed, err := r.namesChangedSinceShown(agent.Query{Path: top})
	return slices.Concat(newer, renamed), err
}
