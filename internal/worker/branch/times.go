package branch

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// times is what a branch knows of the times that it has shown. Package filetime has the rules.
type times struct {
	filetime.View
	// lastWritten is the only file whose time may still move to the next second.
	lastWritten *file
	writes      uint64 // the last file revision
}

// stamp gives a file the time and the revision of a write.
func (b *Branch) stamp(f *file) {
	if last := b.times.lastWritten; last != nil && last != f {
		b.settleTime(last)
	}
	b.times.lastWritten = f
	b.times.writes++
	b.times.Issuer = b.options.WriteTimes
	f.revision = b.times.writes
	f.writtenNs = b.times.Write(b.world.Now().UnixNano(), b.version)
}

// settleTime moves the last write past the file that it replaces. That depends on its size, so it is put off until
// the time is shown or another file is written.
func (b *Branch) settleTime(f *file) {
	if f != b.times.lastWritten || f.entry == nil || f.mtimeNs != 0 || b.times.IsCheckout() {
		return
	}
	f.writtenNs = b.times.Replace(b.world.Now().UnixNano(), f.writtenNs, f.entry.base, uint64(f.size()))
}

// timeOf returns the time to show for a file.
func (b *Branch) timeOf(f *file) int64 {
	switch {
	case f.mtimeNs != 0:
		return f.mtimeNs
	case f.writtenNs != 0:
		b.settleTime(f)
		return f.writtenNs
	case f.entry != nil:
		return b.committedTime(f.entry)
	}
	return b.times.Committed(f.origin.stored.GetVersion(), f.origin.stored.GetMtimeNs()) // it is open, and has no path
}

// committedTime returns the time to show for the committed file at an entry.
func (b *Branch) committedTime(e *entry) int64 {
	switch {
	case e.shownNs != 0:
	case e.updated:
		// The branch may have built something from the old content, so the new one counts as written now.
		b.stamp(&file{})
		e.shownNs = b.times.lastWritten.writtenNs
	default:
		e.shownNs = b.times.Committed(e.base.Version, e.base.MtimeNs)
	}
	return e.shownNs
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

// stampEffects gives the written files the times that they are stored with: from now on, a step apart,
// in the order of their writes.
func (s *sealer) stampEffects() {
	now := s.world.Now().UnixNano()
	first := now
	var written []*pb.Mutation
	for _, m := range s.effects.Mutations {
		if m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE {
			e := s.paths[m.Key]
			first = max(first, filetime.Replacing(now, e.base, uint64(e.file.size())))
			m.MtimeNs, written = e.file.writtenNs, append(written, m)
		}
	}
	slices.SortStableFunc(written, byTime)
	for i, m := range written {
		m.MtimeNs = filetime.Stored(first) + int64(i)*filetime.Step
	}
}

func byTime(a, b *pb.Mutation) int { return cmp.Compare(a.MtimeNs, b.MtimeNs) }
