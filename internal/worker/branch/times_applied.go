package branch

import (
	"cmp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// KeptAs returns the Blob with the age of a change that was kept at a fork. An output is as old as that, unless
// KeepCurrent finds otherwise.
func (blob Blob) KeptAs(change *pb.Mutation, fork uint64) Blob {
	blob.built, blob.carried = change.Age.GetBuilt(), filetime.Carried(change.Age, change.MtimeNs)
	blob.fills = change.Age.GetFillsTarget()
	if blob.built && blob.carried.Place == 0 {
		blob.carried = filetime.Stamp{Place: filetime.After(fork), Ns: change.MtimeNs}
	}
	return blob
}

// landsAsNew reports whether a mutation's file takes its commit's place in the order of files.
func landsAsNew(m *pb.Mutation) bool {
	return (m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE) && filetime.Carried(m.Age, m.MtimeNs).Place == 0
}

// isNewOutput reports whether a mutation's file will be taken for current.
func isNewOutput(m *pb.Mutation) bool { return m.Age.GetBuilt() && landsAsNew(m) }

// builtFrom returns the paths and listings that some effects' outputs may have been built from, and their size.
func (b *Branch) builtFrom(effects *Effects) (names []string, bytes int64) {
	if !slices.ContainsFunc(effects.Mutations, isNewOutput) {
		return nil, 0
	}
	for _, e := range b.entries {
		if e.reliance != unread || e.dirRead {
			names, bytes = append(names, e.path), bytes+int64(len(e.path))
		}
		if e.namesRead {
			names, bytes = append(names, e.path+"/"), bytes+int64(len(e.path))
		}
	}
	return names, bytes
}

// KeepCurrent follows the transplant of all of some kept changes. If nothing that their run read has changed, their
// files land in the order that they had there. The branch then makes the same reads, so that a rival which comes
// first has the changes applied again.
func KeepCurrent(b *Branch, kept *pb.Kept) error {
	if len(kept.BuiltFrom) == 0 {
		return nil
	}
	read := sources{Branch: b, fork: b.world.At(kept.Fork)}
	for _, name := range kept.BuiltFrom {
		if dir, isListing := strings.CutSuffix(name, "/"); isListing {
			read.dirs = append(read.dirs, dir)
		} else {
			read.files = append(read.files, name)
		}
	}
	return b.do(nil, "compare", ".", func() error {
		if holds, err := read.hold(); !holds {
			return err
		}
		for _, m := range slices.SortedStableFunc(slices.Values(kept.Mutations), byTime) {
			if e := b.paths[m.Key]; landsAsNew(m) && e != nil && e.changed && e.file != nil {
				b.stamp(e.file)
			}
		}
		return nil
	})
}

// sources are the reads that another run made at a fork.
type sources struct {
	*Branch
	fork        Snapshot
	files, dirs []string
}

// hold reports whether all are still true, and records them if so.
func (s sources) hold() (bool, error) {
	defer s.liftQuota()()
	version := s.version
	if same, err := s.unchanged(); !same {
		return false, s.stored(err)
	}
	for batch := range slices.Chunk(s.files, lookupBatch) {
		if err := s.fetch(batch, strict); err != nil {
			return false, err
		}
		for _, path := range batch {
			if e := s.paths[path]; e != nil && e.reliance != unread {
				s.rely(e, strict)
			}
		}
	}
	for _, dir := range s.dirs {
		if e := s.entryAt(dir); !e.namesRead {
			if err := s.readNames(e); err != nil {
				return false, err
			}
		}
	}
	if s.version == version { // a read may move the snapshot
		return true, nil
	}
	same, err := s.unchanged()
	return same, s.stored(err)
}

func (s sources) unchanged() (bool, error) {
	sameFile := func(was, is *pb.Entry) bool {
		return was.Kind == is.Kind && (was.Kind != pb.Entry_FILE || was.Version == is.Version)
	}
	for batch := range slices.Chunk(s.files, lookupBatch) {
		was, errWas := s.fork.Lookup(s.ctx, batch, false)
		is, errIs := s.snapshot.Lookup(s.ctx, batch, false)
		if err := cmp.Or(errWas, errIs); err != nil || !slices.EqualFunc(was, is, sameFile) {
			return false, err
		}
	}
	for _, dir := range s.dirs {
		was, errWas := s.fork.List(s.ctx, dir, false)
		is, errIs := s.snapshot.List(s.ctx, dir, false)
		if err := cmp.Or(errWas, errIs); err != nil || !slices.EqualFunc(was, is, sameName) {
			return false, err
		}
	}
	return true, nil
}
