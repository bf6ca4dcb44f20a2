package branch

import (
	"cmp"
	"time"
)

// Build tools ask two things of a file's time. An equal size and time must mean equal content, and some count in whole
// seconds, so a quick rewrite of the same size is stamped with the next second. And a later write must have a later time,
// whichever file it is to. So a branch's later writes follow that stamp, and its commit waits until the stamp is past.
//
// That would hold a busy file to one commit a second, so it is done only where one file can have been built from
// another: in a branch whose mount has shown several. Any other file may run ahead of the clock, as may one in which edits merge at once.

const mostFraction = 100 * time.Millisecond

// times is what a branch knows of the order of its writes.
type times struct {
	lastWritten *file
	latestNs    int64 // of the writes before that one
	firstShown  string
	builds      bool // the mount has shown more than one file
}

func (t *times) noteShown(e *entry) {
	if e.wasFile() {
		t.firstShown = cmp.Or(t.firstShown, e.path)
		t.builds = t.builds || e.path != t.firstShown
	}
}

// stamp returns the time of a write to a file.
func (t *times) stamp(f *file, now time.Time) int64 {
	if last := t.lastWritten; last != nil {
		t.latestNs = max(t.latestNs, last.writtenNs)
		if shown := last.commitTime(); t.builds && last != f && isNear(shown, now) {
			t.latestNs = max(t.latestNs, shown)
		}
	}
	t.lastWritten = f
	return max(now.UnixNano(), t.latestNs+1, f.writtenNs+1)
}

// isNear reports whether a time is not ahead of the clock by more than one rewrite puts it.
func isNear(ns int64, now time.Time) bool { return ns <= now.Add(time.Second+mostFraction).UnixNano() }

// commitTime is the time that the file is committed with. It is later than the time of the file that it
// replaces, whatever the clocks or the agent say, and in a later second if the size is the same.
func (f *file) commitTime() int64 {
	if f.entry == nil || !f.entry.wasFile() {
		return f.writtenNs
	}
	base := f.entry.base
	// The fraction tells this write from others of its size, in this branch and in those that share its cache.
	fraction := f.writtenNs / 1000 % int64(mostFraction)
	earliest := base.MtimeNs + 1 + fraction%int64(100*time.Microsecond) // so little that a busy file does not run ahead by it
	if int64(base.Size) == f.size() {
		earliest = time.Unix(0, base.MtimeNs).Truncate(time.Second).Add(time.Second).UnixNano() + fraction
	}
	return max(f.writtenNs, earliest)
}

// Lead returns how long the commit has to wait, so that whatever is written after it has a later time.
func (e *Effects) Lead(now time.Time) (lead time.Duration) {
	for _, m := range e.Mutations {
		if e.Builds && isNear(m.MtimeNs, now) {
			lead = max(lead, time.Unix(0, m.MtimeNs).Sub(now))
		}
	}
	return lead
}
