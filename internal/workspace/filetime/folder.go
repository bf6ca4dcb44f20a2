package filetime

import (
	"math"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// commitSpan is more than the stored times of one commit's files take up.
const commitSpan = int64(time.Millisecond)

// Own returns a stamp that orders a branch's write after all that is committed. It is never stored.
func Own(ns int64) Stamp { return Stamp{math.MaxUint64, ns} }

// IsCarried reports whether a stamp lies among the commits.
func (s Stamp) IsCarried() bool { return s.Place != 0 && s.Place != Own(0).Place }

// A Folder finds where a committed folder lies among the files, from every name that it has had.
//
// Whatever was built from its names must be older than their last change. A commit does not say when it changed them,
// so the folder follows all of that commit's files. But one that a build has filled must be older than a source that
// was edited next, even in that commit. So it is as old as its newest output. A target that has changed in any other
// way since has no safe place, and is built again, which also renews whatever depends on it.
type Folder struct {
	// filled is the newest output of a rule that has the folder as its target, and filledAt the last version with one.
	filled   Stamp
	filledAt uint64
	// output is the newest of any other rule.
	output Stamp
	// other is the last change of any other kind.
	other *pb.Entry
	// changedAt is the version of a restore that found such a change after the last output.
	changedAt uint64
}

// Add takes a file, a subfolder, or a name that has been removed.
func (f *Folder) Add(e *pb.Entry) {
	if e.Age.GetDirectoryChanged() {
		f.changedAt = max(f.changedAt, e.Version)
		f.addOther(e)
	}
	switch stamp := StampOf(e); {
	case e.Age.GetFillsTarget():
		if f.filledAt = max(f.filledAt, e.Version); stamp.Compare(f.filled) > 0 {
			f.filled = stamp
		}
	case e.Age.GetBuilt() && stamp.Place == At(e.Version):
		if stamp.Compare(f.output) > 0 {
			f.output = stamp
		}
	default:
		f.addOther(e)
	}
}

func (f *Folder) addOther(e *pb.Entry) {
	if e.Version > f.other.GetVersion() || e.Version == f.other.GetVersion() && tellsTime(e) > tellsTime(f.other) {
		f.other = e
	}
}

// tellsTime ranks entries by how well they say when their commit was made.
func tellsTime(e *pb.Entry) int {
	switch {
	case e.GetKind() == pb.Entry_FILE && placeIn(e.Age) == 0:
		return 2
	case e.GetKind() == pb.Entry_DIRECTORY:
		return 1
	}
	return 0
}

// IsTarget reports whether a rule has the folder as its target.
func (f *Folder) IsTarget() bool { return f.filledAt != 0 }

// ChangedSinceBuilt reports whether anything but its outputs decides the folder's stamp.
func (f *Folder) ChangedSinceBuilt() bool {
	stamp, _ := f.Stamp()
	return stamp != f.filled && stamp != f.output
}

// Outdated is the stamp of a target that must be built again. It is shown as it is, before every commit.
var Outdated = Stamp{After(0), time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()}

// Stamp returns the folder's. Its time is zero if no name tells it, and a subfolder's may then serve.
func (f *Folder) Stamp() (stamp Stamp, subfolder string) {
	switch version := f.other.GetVersion(); {
	case f.IsTarget() && (version > f.filledAt || f.changedAt >= f.filledAt || f.output.Place > At(f.filledAt)):
		return Outdated, ""
	case f.IsTarget():
		return f.filled, ""
	case f.other == nil || After(version) < f.output.Place:
		return f.output, ""
	}
	stamp.Place = After(f.other.Version)
	switch {
	case f.output.Place == At(f.other.Version):
		stamp.Ns = f.output.Ns + commitSpan
	case f.other.Kind == pb.Entry_DIRECTORY:
		subfolder = f.other.Name
	case f.other.Kind == pb.Entry_FILE && placeIn(f.other.Age) == 0:
		stamp.Ns = f.other.MtimeNs + commitSpan
	}
	return stamp, subfolder
}
