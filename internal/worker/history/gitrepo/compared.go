package gitrepo

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// Some answers tell of every file under a path without showing any: that they are as in an older commit, or the id of
// their directory. Each is recorded as one search, whose result has the version of each file.

// readCompared records a comparison of the present with the past. Two sides of the present would both have another run's
// change, and two of the past would both lack it.
func (c *call) readCompared(current *state) error {
	t, sides, past := current.trunk, parseTargets(c.Targets), 0
	ages := c.newAges(current)
	for _, side := range sides {
		_, isPast, err := ages.pastOf(side.end)
		if err != nil {
			return err
		}
		if side.end != emptyTree && (isPast || c.namesThePast(t, side.name, side.start)) {
			past++
		}
	}
	if c.ComparesAny || past == 1 || past > 0 && past < len(sides) {
		return c.readWhole(c.Compared)
	}
	if c.Shape == gitcall.NoIndex || len(sides) > 1 {
		return nil
	}
	if apart, err := c.headIsApart(t, len(sides) > 0); !apart || err != nil {
		return err
	}
	return c.readWhole(c.Compared)
}

// pastOf returns the older commit or tree whose files one has, beside the run's changes.
func (a *ages) pastOf(id gitformat.ID) (base gitformat.ID, isPast bool, err error) {
	t := a.trunk
	if age, err := a.of(id); age < t.head || err != nil {
		return id, true, err
	}
	seen := map[gitformat.ID]bool{}
	for next := []gitformat.ID{id}; len(next) > 0 && err == nil; next = next[1:] {
		switch at := next[0]; {
		case at == t.tip().id || at == t.landed().id || at == t.tip().root.id:
			return base, false, nil
		case seen[at] || at == gitformat.ID{}:
		case a.isLocal(at):
			commit, _ := a.readCommit(at) // a tree has no parents
			seen[at], next, err = true, append(next, commit.Parents...), a.step(1+len(commit.Parents))
		default:
			base, isPast = at, true
		}
	}
	return base, isPast, err
}

// headIsApart reports whether one of HEAD and the files is in the past, and the other is not, as after a soft reset.
// If the command names a commit of the present, it is enough that either is in the past.
func (c *call) headIsApart(t *trunk, namesPresent bool) (bool, error) {
	head, base := c.head(), c.pastHead
	if base == (gitformat.ID{}) {
		return false, nil
	}
	since := c.newWidening(t, cone{})
	if err := since.addComparison(base); err != nil || since.differing[""] || len(since.differing) == 0 {
		return head == base, err
	}
	changed, err := c.changedFiles()
	if err != nil {
		return false, err
	}
	for path := range since.differing {
		old, errOld := c.nodeIn(base, path)
		committed, err := c.nodeIn(head, path)
		_, isOld := slices.BinarySearch(changed, path)
		if isOld && c.pastFiles == base {
			if namesPresent {
				return true, nil
			}
			continue
		}
		isOld = isOld && (old.Mode == 0 && !c.hasFile(path) || c.matchesFile(gitformat.Entry{Path: path, Node: old}))
		if err := errors.Join(err, errOld); isOld != (committed == old) || isOld && namesPresent || err != nil {
			return true, err
		}
	}
	return false, nil
}

// noteHead remembers where HEAD is.
func (c *call) noteHead(current *state) (err error) {
	head := c.head()
	if !c.visited[head] {
		c.visited[head], err = true, c.take(pathBytes/4)
	}
	base, isPast, errWalk := new(c.newAges(current)).pastOf(head)
	c.rememberPast(base, isPast)
	return errors.Join(err, errWalk)
}

// noteVisit remembers that the files have gone to the past with HEAD, and forgets the visit once both are back. What then
// looks old is the agent's own change.
func (c *call) noteVisit() error {
	current, head := c.current.Load(), c.head()
	base, isPast, err := new(c.newAges(current)).pastOf(head)
	if err != nil {
		return err
	}
	c.rememberPast(base, isPast)
	apart, err := c.headIsApart(current.trunk, !isPast)
	switch {
	case apart || err != nil:
		c.pastFiles = gitformat.ID{}
	case !isPast:
		c.pastHead = gitformat.ID{}
	case head == base:
		c.pastFiles = base
	}
	return err
}

func (r *Repository) rememberPast(base gitformat.ID, isPast bool) {
	if isPast {
		r.pastHead = base
	} else {
		r.pastFiles = gitformat.ID{}
	}
}

// readCopied records the paths at which a command puts the past in the index or the files. Whatever it does not change
// there is thereby the same.
func (c *call) readCopied(current *state) (err error) {
	ages := c.newAges(current)
	for _, source := range parseTargets(c.Targets) {
		if err != nil || len(c.Copied) == 0 || c.isLocal(source.end) || source.end == emptyTree {
			continue
		}
		var isPast bool
		if _, isPast, err = ages.pastOf(source.end); isPast && err == nil {
			err = c.readWhole(c.Copied)
		}
	}
	return err
}

// readWhole records all that is at and under some paths.
func (c *call) readWhole(paths []string) error {
	for _, path := range paths {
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
