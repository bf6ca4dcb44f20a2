package branch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/hold"
)

// A file that is open for writing in place, or locked, is a write that has not ended. A move drops it like any other.
// A new inode alone would not do: a database's journal would land beside the other run's bytes, and be played over them.

// A HoldFinder is a Mirror that can tell, during a change, who holds its files.
type HoldFinder interface {
	// Holds returns the holds of every file, or else nil if none of those at paths is held. The branch is locked.
	Holds(paths []string) map[string]hold.Holds
}

// unfinished is what a move would take from the programs that are running.
type unfinished struct {
	// stops is a file that the agent cannot go on without, if it can be run again.
	stops string
	// beside has the other files that the holders are updating, if it cannot.
	beside []dependent
	// locked has the files whose locks would stay behind.
	locked []dependent
	// rewrote says that a write has been dropped because it may rest on its file's old bytes.
	rewrote bool
}

func (u unfinished) drops() bool {
	return u.stops != "" || u.rewrote || slices.ContainsFunc(u.beside, func(d dependent) bool { return d.changed })
}

// replacedFiles returns the files that the move would take from their paths, with the change that causes that.
func (r *rebase) replacedFiles() map[string]*change {
	replaced := map[string]*change{}
	var add func(e *entry, c *change)
	add = func(e *entry, c *change) {
		if replaced[e.path] != nil {
			return
		}
		if replaced[e.path] = c; c != r.files[e.path] || !r.mayMerge(e, c) {
			for _, other := range e.renames {
				add(other, cmp.Or(r.files[other.path], c))
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(r.files)) {
		if e, c := r.paths[path], r.files[path]; !r.keepsPlace(e, c) {
			add(e, c)
		}
	}
	return replaced
}

// findUnfinished follows survey.
func (r *rebase) findUnfinished() (u unfinished) {
	// An open branch cannot start again, and a run from a snapshot would come to the same change.
	canRunAgain := !r.options.Open && !r.options.Resumes && !r.beganStale
	for _, d := range r.old.untold {
		if u.rewrote = u.rewrote || d.Dropped; canRunAgain && d.rewritten(r.Branch) { // it would do so for ever
			return unfinished{stops: d.Path}
		}
	}
	mirror := r.mirror.Load()
	if mirror == nil || len(r.files) == 0 {
		return u
	}
	finder, finds := (*mirror).(HoldFinder)
	if !finds {
		return u
	}
	replaced := r.replacedFiles()
	paths := slices.Sorted(maps.Keys(replaced))
	holds := finder.Holds(paths)
	updaters := map[int]uint64{}
	for _, path := range paths {
		e, c, use, change := r.paths[path], replaced[path], holds[path].Use(), hold.Removed
		if c == r.files[path] {
			change = changeTo(r.Branch, path, c.after.stored, e.base, r.seen, e.changed)
		}
		running := use != 0 && e.base.GetMode()&0o111 != 0 && !use.IsLog(change)
		if canRunAgain && (use.CutOff(change) || running) {
			return unfinished{stops: path}
		}
		if use.CutOff(change) && use&hold.Locks != 0 {
			u.locked = append(u.locked, dependent{e, c.at})
		}
		for _, h := range holds[path] {
			if use.CutOff(change) && h.Use.Updates() {
				updaters[h.Process] = c.at
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(holds)) {
		for _, h := range holds[path] {
			if e, at := r.paths[path], updaters[h.Process]; e != nil && at != 0 && h.Use.Updates() && r.files[path] == nil {
				if u.beside = append(u.beside, dependent{e, at}); holds[path].Use()&hold.Locks != 0 {
					u.locked = append(u.locked, dependent{e, at})
				}
			}
		}
	}
	return u
}

// dropUnfinished comes just before move.
func (r *rebase) dropUnfinished(u unfinished) error {
	if u.stops != "" {
		return cannotRepair(fmt.Sprintf("another run changed %q while a program was using it", u.stops))
	}
	for _, d := range u.beside {
		r.old.leave(r.Branch, d.entry, r.seen)
		if old := r.old.left[d.path]; old != nil {
			old.cutOff = true
			r.notice(d.path)
		}
	}
	r.dependents = append(r.dependents, u.beside...)
	return nil
}

// tellOfLocks follows move. No later call would show that a lock has stopped keeping anyone out.
func (r *rebase) tellOfLocks(u unfinished) {
	for _, d := range u.locked {
		r.owe(d.name(), d.changedAt).note += lockNote(d.path)
		if old := r.old.left[d.path]; old != nil {
			old.lockReported = true
		}
	}
}
