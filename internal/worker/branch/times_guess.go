package branch

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// guessOutputs times the files whose writes a move dropped, where no build tool has marked any, as with a build script.
//
// The last writes are taken for outputs, and the rivals' files stay old, unless one may have fed a write that is kept.
// Any other may be a source. Those follow the branch's writes in the reverse of the rivals' order, which had sources first.
func (t timer) guessOutputs() {
	var kept, last, sources []ownWrite
	for _, w := range slices.Backward(t.own) {
		switch {
		case w.isKept():
			kept = append(kept, w)
		case !w.isDropped() || t.updated[w.entry] == nil:
		case len(kept) == 0 && w.file != nil:
			last = append(last, w)
		default:
			sources = append(sources, w)
		}
	}
	for _, w := range slices.Concat(last, sources) {
		w.entry.updated = false
	}
	if slices.ContainsFunc(last, func(w ownWrite) bool { return slices.ContainsFunc(kept, w.mayFeed) }) {
		sources = append(sources, last...)
	}
	slices.SortStableFunc(sources, func(x, y ownWrite) int {
		return filetime.StampOf(t.updated[y.entry]).Compare(filetime.StampOf(t.updated[x.entry]))
	})
	for _, w := range sources {
		w.entry.shownNs = t.nextTime()
	}
}

// mayFeed reports whether another write may have been built from the file. It came after the agent had read that,
// and its own file was not committed as the older of the two, as a source is.
func (w ownWrite) mayFeed(other ownWrite) bool {
	isOlder := other.base.GetKind() == pb.Entry_FILE && filetime.StampOf(other.base).Compare(filetime.StampOf(w.base)) < 0
	return w.contentRead && w.readAfter < other.revision && !isOlder
}

// Where nothing is marked, an edit of the branch's and a rival's file may each be the other's output. A move leaves the
// edit older. But make and ninja look at a target before its sources, so the side that one meets first has the outputs.

// A meeting is a build tool's first look at either side.
type meeting struct {
	arrivals int
	// rivalsNs is the time of the rivals' newest file that it has met, or zero if it met an edit first.
	rivalsNs int64
}

// meet comes before a build tool is shown a file that was committed without a mark. It times an edit after the rivals'
// files that may be built from it.
func (b *Branch) meet(tool uint32, e *entry) {
	known, arrivals := &b.times.tools, b.times.arrivals
	if len(arrivals) == 0 || !e.isFile() {
		return
	}
	if known.metFirst == nil {
		known.metFirst = map[uint32]meeting{}
	}
	first := known.metFirst[tool]
	isFirst := first.arrivals != len(arrivals)
	switch {
	case !e.changed && b.committedTime(e) >= arrivals[0].First:
		if isFirst {
			known.metFirst[tool] = meeting{len(arrivals), e.shownNs}
		} else if first.rivalsNs != 0 {
			known.metFirst[tool] = meeting{len(arrivals), max(first.rivalsNs, e.shownNs)}
		}
	case !e.isEdited() || b.timeOf(e.file) > arrivals[len(arrivals)-1].Last:
	case isFirst:
		known.metFirst[tool] = meeting{arrivals: len(arrivals)}
	case b.timeOf(e.file) < first.rivalsNs:
		b.stamp(e.file)
		b.awaitClock()
	}
}
