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
