package branch

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stampEffects gives the written files the times and ages that they are stored with.
//
// New content is timed from now on, a step apart, in its order. A file keeps an older stamp if it is an output, or if
// only its mode has changed. A source at a new path is new there, unless an output that is no older was renamed too.
func (s *sealer) stampEffects() {
	var written []*pb.Mutation
	var renamedOutput filetime.Stamp
	for _, m := range s.effects.Mutations {
		if m.Op != pb.Mutation_PUT_FILE && m.Op != pb.Mutation_EDIT_FILE {
			continue
		}
		written = append(written, m)
		if f := s.paths[m.Key].file; f.isOutput() && !f.ownTime && m.Creates && f.carried.Place%2 == 0 && f.carried.Compare(renamedOutput) > 0 {
			renamedOutput = f.carried
		}
	}
	if len(written) == 0 {
		return
	}
	now := s.world.Now().UnixNano()
	first, fresh := now, written[:0]
	for _, m := range written {
		e := s.paths[m.Key]
		f, carried := e.file, e.file.carried
		if !f.isOutput() && (m.Op == pb.Mutation_EDIT_FILE || m.Creates && carried.Compare(renamedOutput) > 0) {
			carried = filetime.Stamp{}
		}
		if m.Age, m.MtimeNs = carried.Age(f.isOutput()), carried.Ns; m.Age != nil {
			m.Age.FillsTarget = s.fillsTarget(e)
		}
		if carried.Place == 0 {
			first = max(first, filetime.Replacing(now, e.base))
			m.MtimeNs, fresh = max(f.writtenNs, f.mtimeNs), append(fresh, m)
		} else if m.Creates {
			m.MtimeNs |= 1 // as in View.Renamed
		}
	}
	slices.SortStableFunc(fresh, byTime)
	s.orderBackdated(fresh)
	for i, m := range fresh {
		m.MtimeNs = filetime.Stored(first) + int64(i)*filetime.Step
	}
}

// validateSources keeps a rule from tolerating a read, if an output lands as new. That would hide the change from make.
func (s *sealer) validateSources() {
	if !slices.ContainsFunc(s.effects.Mutations, isNewOutput) {
		return
	}
	for e := range s.effects.spared {
		if !e.changed && e.reliance == excusable {
			s.rely(e, strict)
		}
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

// takeAge gives a file that has just been put in place the age that it had elsewhere.
func (b *Branch) takeAge(f *file, built bool, carried filetime.Stamp) {
	if built { // nothing says whether it was built before or after a change to a directory's names
		b.times.foldersNs = b.presentTime()
		b.times.folders.builtNs = b.times.foldersNs
	}
	if f.built, f.asked = built, built; carried.Place != 0 {
		f.carried, f.ownTime, f.writtenNs = carried, false, b.times.Committed(carried)
	}
}
