package branch

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An arrival times the files that one rebase found changed. The branch may have built something from what they were,
// so they come after its writes. The rivals' other files stay before those, since they were built without them.
type arrival struct {
	*filetime.Arrival
	// whole says that the branch had no writes, so that it times all the rivals' files.
	whole bool
}

func (b *Branch) arrive(seen, head uint64, whole bool) {
	b.nextTime() // no write may move past it
	b.space.names += entryBytes
	b.times.arrivals = append(b.times.arrivals, arrival{b.times.Arrive(b.writeClock(), seen, head), whole})
}

// storedTime returns a time for a committed file that has not been shown.
func (b *Branch) storedTime(path string, stored *pb.Entry) int64 {
	if arrivals := b.times.arrivals; len(arrivals) > 0 && stored.GetVersion() > arrivals[0].Seen {
		updated := b.isUpdated(path)
		for _, a := range slices.Backward(arrivals) {
			if stored.Version > a.Seen && (a.whole || updated) {
				return a.Committed(stored.Version, stored.MtimeNs)
			}
		}
	}
	return b.times.Committed(stored.GetVersion(), stored.GetMtimeNs())
}

func (b *Branch) isUpdated(path string) bool {
	for ; path != ""; path = keys.Parent(path) {
		if e := b.paths[path]; e != nil && e.updated {
			return true
		}
	}
	return false
}

// An ownWrite is what the branch had done at a path before a rebase. Its file is nil for a removal.
type ownWrite struct {
	entry *entry
	file  *file
	ns    int64
	// These are the file's and the entry's, which the rebase may replace.
	revision, readAfter uint64
	contentRead         bool
	base                *pb.Entry
}

// mayFeed reports whether another write may have been built from the file. It came after the agent had read that,
// and its own file was not committed as the older of the two, as a source is.
func (w ownWrite) mayFeed(other ownWrite) bool {
	return w.contentRead && w.readAfter < other.revision && (other.base.GetKind() != pb.Entry_FILE || byCommit(other.base, w.base) >= 0)
}

func (w ownWrite) isDropped() bool { return !w.entry.changed }
func (w ownWrite) isMerged() bool  { return w.isKept() && w.entry.file != w.file }
func (w ownWrite) isKept() bool    { return w.entry.changed && w.entry.file != nil }

// timing runs moveFiles, and puts what that changes in the order of files.
func (r *rebase) timing(moveFiles func() error) error {
	if len(r.changed) == 0 || r.times.IsCheckout() {
		return moveFiles()
	}
	writes := r.ownWrites()
	if err := r.markUpdated(); err != nil {
		return err
	}
	if err := moveFiles(); err != nil {
		return err
	}
	// Where a write was dropped, the rival's file may be a source, and must then be newer than the later writes. Or it may
	// be an output, and must be older than the sources that the rival changed, which were written before it if at all.
	var kept, last, followed []ownWrite // the dropped ones are parted by whether a kept one came after them
	for _, w := range slices.Backward(writes) {
		switch {
		case w.isKept():
			kept = append(kept, w)
		case w.isDropped() && len(kept) > 0:
			followed = append(followed, w)
		case w.isDropped():
			last = append(last, w)
		}
	}
	for _, w := range slices.Concat(last, followed) {
		w.entry.updated = false
	}
	// The last are outputs, unless one may have fed a write that stays. Then only the rivals' order tells which is
	// which: they wrote sources first.
	if slices.ContainsFunc(last, func(w ownWrite) bool { return slices.ContainsFunc(kept, w.mayFeed) }) {
		slices.SortStableFunc(last, func(x, y ownWrite) int { return byCommit(r.rivalsFile(y), r.rivalsFile(x)) })
		followed = append(last, followed...)
	}
	for _, w := range followed {
		w.entry.shownNs = r.nextTime()
	}
	for _, w := range writes {
		if w.isMerged() {
			r.stamp(w.entry.file)
		}
	}
	r.arrive(r.seen, r.head, len(kept) == 0)
	for _, e := range r.entries {
		if r.changedAt[keys.Names(e.path)] != 0 {
			r.stampDir(e)
		}
	}
	return nil
}

// timeMisfits puts the stale files that some kept changes leave alone after those, which may have been built from them.
func (b *Branch) timeMisfits(stale []string, changes map[string]*pb.Mutation) {
	var files []*entry
	for _, name := range stale {
		if e := b.paths[name]; e != nil && !e.changed && e.wasFile() && changes[name] == nil && b.dropped[name] == nil {
			files = append(files, e)
		}
	}
	slices.SortStableFunc(files, func(x, y *entry) int { return byCommit(x.base, y.base) })
	for _, e := range files {
		e.shownNs = b.nextTime()
	}
}

// rivalsFile returns what is now committed at a write's path, or nil if that has not changed.
func (r *rebase) rivalsFile(w ownWrite) *pb.Entry {
	if c := r.files[w.entry.path]; c != nil {
		return c.after.stored
	}
	return nil
}

func byCommit(x, y *pb.Entry) int {
	return cmp.Or(cmp.Compare(x.GetVersion(), y.GetVersion()), cmp.Compare(x.GetMtimeNs(), y.GetMtimeNs()))
}

// ownWrites returns them from first to last.
func (b *Branch) ownWrites() (writes []ownWrite) {
	for _, e := range b.entries {
		switch {
		case !e.changed || gitignore.InGitDir(e.path):
		case e.file != nil && e.file.ownTime:
			writes = append(writes, ownWrite{e, e.file, b.placeOf(e.file), e.file.revision, e.readAfter, e.contentRead, e.base})
		case e.file == nil && e.wasFile():
			writes = append(writes, ownWrite{e, nil, e.removedNs, 0, e.readAfter, e.contentRead, e.base})
		}
	}
	slices.SortStableFunc(writes, func(x, y ownWrite) int { return cmp.Compare(x.ns, y.ns) })
	return writes
}

// markUpdated marks whatever has made a lookup, a listing or a search stale.
func (r *rebase) markUpdated() error {
	var paths []string
	for _, e := range r.entries {
		if c := r.files[e.path]; c != nil && (e.base.GetKind() != pb.Entry_DIRECTORY || c.after.stored.Kind != pb.Entry_DIRECTORY) {
			e.updated = true
		}
		if !e.namesRead || r.changedAt[keys.Names(e.path)] == 0 {
			continue
		}
		listing, err := r.after.List(r.ctx, e.path, false)
		if err != nil {
			return r.fail(err)
		}
		kinds := make(map[string]pb.Entry_Kind, len(e.listing))
		for _, old := range e.listing {
			kinds[old.Name] = old.Kind
		}
		for _, listed := range listing {
			if kind, found := kinds[listed.Name]; !found || kind != listed.Kind {
				paths = append(paths, keys.Child(e.path, listed.Name))
			}
		}
	}
	for _, s := range r.searches {
		paths = append(paths, s.Differing()...)
	}
	for _, path := range paths {
		if !r.rules.CanSee(path) {
			continue
		}
		if err := r.checkRoom(); err != nil {
			return err
		}
		r.entryAt(path).updated = true
	}
	return nil
}
