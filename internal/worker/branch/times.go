package branch

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// times is what a branch knows of the times that it has shown. Package filetime has the rules.
//
// A branch has one order of files, the one that it shows. Only new content at a path or a touch moves a file in it,
// and a rename, a commit, a check and a saved branch all keep it.
type times struct {
	filetime.View
	// lastWritten is the only file whose time may still move to the next second.
	lastWritten *file
	writes      uint64 // the last file revision
	arrivals    []arrival
	// recent has the times that were shown and could be taken for the clock's. Programs copy them from file to file,
	// and archives keep their whole seconds, so it has those too.
	recent map[int64]bool
	// replayedAt is the saved time of a write that is being loaded, if it is to keep that.
	replayedAt int64
}

// writeClock returns when the write that is being timed was made.
func (b *Branch) writeClock() int64 {
	now := b.world.Now().UnixNano()
	if at := b.times.replayedAt; at != 0 && at < now {
		b.times.Issuer = nil // which issues nothing in the past
		return at
	}
	b.times.Issuer = b.options.WriteTimes
	return now
}

// stamp gives a file the time of a write.
func (b *Branch) stamp(f *file) {
	if b.times.lastWritten != f {
		b.settleLastWrite()
	}
	b.times.lastWritten = f
	f.writtenNs, f.mtimeNs, f.ownTime = b.times.Write(b.writeClock(), b.version), 0, true
}

// nextTime returns the time of a write, for something that is not one.
func (b *Branch) nextTime() int64 {
	f := &file{}
	b.stamp(f)
	return f.writtenNs
}

// beginWrites keeps the committed files that have yet to be shown before the branch's changes, as its first write does.
func (b *Branch) beginWrites() {
	if b.times.OwnTimes() == 0 {
		b.nextTime()
	}
}

// stampDir makes a directory newer than every file so far, since one may have been built from its names.
// It keeps pace with the clock, since programs that cache listings, such as Python, do not see a nanosecond.
func (b *Branch) stampDir(e *entry) {
	e.mtimeNs = max(b.times.Clock(b.world.Now().UnixNano()), b.times.Latest()+1, e.mtimeNs+1)
}

// settleLastWrite moves the last write past the file that it replaces. That depends on its size, so it is put off until
// the time is shown or another file is written.
func (b *Branch) settleLastWrite() {
	f := b.times.lastWritten
	if f == nil || f.entry == nil || f.mtimeNs != 0 || b.times.IsCheckout() {
		return
	}
	f.writtenNs = b.times.Replace(b.writeClock(), f.writtenNs, f.entry.base, uint64(f.size()))
}

// timeOf returns the time to show for a file.
func (b *Branch) timeOf(f *file) int64 { return b.noteShown(cmp.Or(f.mtimeNs, b.placeOf(f))) }

// placeOf returns the time that a file has unless a program gives it a date.
func (b *Branch) placeOf(f *file) int64 {
	switch {
	case f == b.times.lastWritten:
		b.settleLastWrite()
		return f.writtenNs
	case f.writtenNs != 0:
		return f.writtenNs
	case f.entry != nil:
		return b.committedTime(f.entry)
	}
	return b.storedTime(f.origin.path, f.origin.stored) // it is open, and has no path
}

// committedTime returns the time to show for the committed file at an entry.
func (b *Branch) committedTime(e *entry) int64 {
	if e.shownNs == 0 {
		e.shownNs = b.storedTime(e.path, e.base)
	}
	return b.noteShown(e.shownNs)
}

// noteShown adds a time to the recent ones, and returns it.
func (b *Branch) noteShown(ns int64) int64 {
	if !filetime.IsRecent(b.started, ns) {
		return ns
	}
	if b.times.recent == nil {
		b.times.recent = map[int64]bool{}
	} else if len(b.times.recent) > 8*len(b.entries) { // keep those that a file still has
		clear(b.times.recent)
		for _, e := range b.entries {
			if b.times.addRecent(e.shownNs); e.file != nil {
				b.times.addRecent(cmp.Or(e.file.mtimeNs, e.file.writtenNs))
			}
		}
	}
	b.times.addRecent(ns)
	return ns
}

func (t *times) addRecent(ns int64) { t.recent[ns], t.recent[ns-ns%int64(time.Second)] = true, true }

// setDate gives a file a time that a program has chosen.
func (b *Branch) setDate(f *file, ns int64) {
	if b.nextTime(); !b.times.recent[ns] {
		ns = b.times.Date(b.started, b.world.Now().UnixNano(), ns)
	}
	f.mtimeNs = max(1, ns)
}

// keepTimes readies some files to take their times to other paths, and reports whether all may. One that the branch
// has not written may not if it takes another's place, where it is new content.
func (b *Branch) keepTimes(sources, targets []*entry) bool {
	all := true
	for i, source := range sources {
		if !source.isFile() {
			continue
		}
		switch f, target := b.fileOf(source), targets[i]; {
		case f.ownTime || f.mtimeNs != 0:
		case f.origin.path == target.path && f.origin.stored.GetVersion() == target.base.GetVersion(): // it goes back
			f.writtenNs = b.committedTime(target)
			all = all && !target.isFile()
		default:
			f.writtenNs = b.times.Renamed(b.placeOf(f))
			all = all && !target.isFile() && !target.wasFile() &&
				b.options.WriteTimes.Allows(f.origin.path, filetime.Rename{To: target.path, Ns: f.writtenNs, Size: f.size()})
		}
	}
	return all
}

// shareTime gives a hard link its source's time.
func (b *Branch) shareTime(source, link *file) {
	link.writtenNs, link.ownTime, link.mtimeNs = b.placeOf(source), source.ownTime, source.mtimeNs
	b.nextTime() // so that neither moves on without the other
}

// inTimeOrder returns the indexes of some entries: those of directories first, and then of files from oldest to newest.
func (b *Branch) inTimeOrder(entries []*entry) []int {
	order, times := make([]int, len(entries)), make([]int64, len(entries))
	for i, e := range entries {
		if order[i] = i; e.isFile() {
			times[i] = b.timeOf(b.fileOf(e))
		}
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(times[i], times[j]) })
	return order
}

// stampEffects gives the written files the times that they are stored with: from now on, a step apart, in their order.
func (s *sealer) stampEffects() {
	now := s.world.Now().UnixNano()
	first := now
	var written []*pb.Mutation
	for _, m := range s.effects.Mutations {
		if m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE {
			e := s.paths[m.Key]
			first = max(first, filetime.Replacing(now, e.base, uint64(e.file.size())))
			m.MtimeNs, written = max(e.file.writtenNs, e.file.mtimeNs), append(written, m)
		}
	}
	slices.SortStableFunc(written, byTime)
	s.orderBackdated(written)
	for i, m := range written {
		m.MtimeNs = filetime.Stored(first) + int64(i)*filetime.Step
	}
}

// orderBackdated sorts by their dates the files that were written in a row and given earlier ones, as by cp -a or tar.
// They stay after the writes before them, or their new content would never be built.
func (s *sealer) orderBackdated(written []*pb.Mutation) {
	dateOf := func(m *pb.Mutation) int64 { return s.paths[m.Key].file.mtimeNs }
	for start := 0; start < len(written); {
		end := start
		for end < len(written) && dateOf(written[end]) != 0 && dateOf(written[end]) < written[end].MtimeNs {
			end++
		}
		slices.SortStableFunc(written[start:end], func(a, b *pb.Mutation) int { return cmp.Compare(dateOf(a), dateOf(b)) })
		start = end + 1
	}
}

func byTime(a, b *pb.Mutation) int { return cmp.Compare(a.MtimeNs, b.MtimeNs) }
