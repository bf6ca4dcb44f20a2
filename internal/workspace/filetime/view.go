package filetime

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// spacing is the room that a View leaves for each commit between two that it has shown.
	spacing = int64(10 * time.Microsecond)
	// lateRoom is left before a branch's first write, for the commits that follow it. Half of it goes to the first
	// lateCommits of them.
	lateRoom    = int64(time.Millisecond)
	lateCommits = 10_000
	// smallLead is the furthest that a write follows closely. Whole seconds would put a file in the future
	// merely because it was written soon after a commit.
	smallLead = int64(10 * time.Millisecond)
)

// A View gives the times that one branch shows. A file of a later commit has a later time, and the branch's own writes
// come after them all, in their order, as they will when it commits.
//
// A file keeps its stored time unless that contradicts one that has been shown already. It does if the writers' clocks
// differed, if its commit was overtaken on the way to the log, or if quick rewrites put a file ahead of the clock. It
// is then moved, in this view only. The zero View is ready to use.
type View struct {
	// Issuer, if set, keeps the times of writes apart from those of other views.
	Issuer *Issuer

	// spans has what was shown of each commit, by version.
	spans btree.Map[uint64, span]
	// latest is the latest time so far, and lead how far the branch's writes are ahead of the clock.
	latest, lead int64
	// firstWrite is zero until there is one, and then dateRoom before it. writtenAt is the branch's version then.
	firstWrite int64
	writtenAt  uint64
	// lastCommit is the latest time before the first write, and lastWriteAt is the clock's at the last write.
	lastCommit, lastWriteAt int64
	dates                   dates
	// checkout is set if the files are shown as just checked out.
	checkout *checkout
}

// A span holds the times that were shown for the files of one commit.
type span struct{ first, last, shift int64 }

// Committed returns the time to show for a file that was stored at a version. The caller must keep the answer,
// since a second call may give another.
func (v *View) Committed(version uint64, storedNs int64) int64 {
	if v.checkout != nil {
		return v.checkout.timeOf(version)
	}
	own, known := v.spans.Get(version)
	wanted := storedNs + own.shift
	if known && own.first <= wanted && wanted <= own.last {
		return wanted
	}
	before, behind := v.neighbours(version)
	var shown int64
	if known {
		shown = min(max(wanted, min(before.ns+before.room/2, own.first)), max(behind.ns-behind.room/2, own.last))
		own.first, own.last = min(own.first, shown), max(own.last, shown)
	} else {
		shown = min(max(wanted, before.ns+before.room), behind.ns-behind.room)
		own = span{shown, shown, shown - storedNs}
	}
	v.spans.Set(version, own)
	v.latest, v.lastCommit = max(v.latest, shown), max(v.lastCommit, shown)
	return shown
}

// A neighbour is the nearest time that was shown on one side of a commit, and the room to leave for those in between.
type neighbour struct{ ns, room int64 }

func (v *View) neighbours(version uint64) (before, behind neighbour) {
	const far = 1 << 62
	position := v.position(version)
	before.ns, behind.ns = -far, far
	if v.firstWrite != 0 {
		behind = neighbour{v.firstWrite, max(1, v.position(v.writtenAt)+lateRoom-position)}
	}
	v.spans.Descend(version-min(version, 1), func(other uint64, s span) bool {
		if other < version {
			before = neighbour{s.last, max(1, position-v.position(other))}
		}
		return false
	})
	v.spans.Ascend(version+1, func(other uint64, s span) bool {
		behind = neighbour{s.first, max(1, v.position(other)-position)}
		return false
	})
	if wanted := before.room + behind.room; before.ns+wanted > behind.ns {
		room := behind.ns - before.ns
		before.room = max(1, int64(float64(room)*float64(before.room)/float64(wanted)))
		behind.room = max(1, room-before.room)
	}
	return before, behind
}

// position returns where a commit would lie if all were as close together as they may be.
func (v *View) position(version uint64) int64 {
	if v.firstWrite == 0 || version <= v.writtenAt {
		return int64(version) * spacing
	}
	late := int64(version - v.writtenAt)
	return int64(v.writtenAt)*spacing + lateRoom*late/(late+lateCommits)
}

// Write returns the time of a write that a branch makes now, at a version. It is later than every time so far.
func (v *View) Write(now int64, version uint64) int64 {
	if v.lastWriteAt = now; v.firstWrite != 0 {
		return v.advance(now, writeAfter(now+v.lead, max(v.latest, v.firstWrite+dateRoom)))
	}
	v.firstWrite, v.writtenAt = writeAfter(now, v.afterCommits(version))-dateRoom, version
	return v.advance(now, v.firstWrite+dateRoom)
}

// Resume begins the view's own times where those of a saved one began. Each view that does so shows later commits at
// slightly different times, so two are unlikely to give different commits the same one.
func (v *View) Resume(now, ownTimes int64, version uint64) {
	v.Write(ownTimes+dateRoom-1-now%jitterRange, version)
}

// afterCommits returns the time that a first write must follow. The commits that have not been shown yet need room
// before it, and so do dates.
func (v *View) afterCommits(version uint64) int64 {
	if v.checkout != nil {
		return v.firstWrite + dateRoom
	}
	last, _, _ := v.spans.Max()
	return v.lastCommit + dateRoom + lateRoom + min(lateRoom, max(0, v.position(version)-v.position(last)))
}

// OwnTimes returns the time at which those of Committed end and all others begin. It is zero before the first write.
func (v *View) OwnTimes() int64 { return v.firstWrite }

// Latest returns the latest time so far.
func (v *View) Latest() int64 { return v.latest }

// Clock returns what the clock of the branch's writes shows now. No later write is before it.
func (v *View) Clock(now int64) int64 { return now + v.lead }

// Replace returns the time of the branch's latest write, once it is known to put content of some size in old's place.
func (v *View) Replace(now, writtenNs int64, old *pb.Entry, size uint64) int64 {
	ns := Replacing(writtenNs, old, size)
	if ns == writtenNs {
		return ns
	}
	return v.advance(now, writeAfter(writtenNs, ns-1))
}

// writeAfter returns a time for a write that is later than ns, and that another branch is unlikely to choose.
func writeAfter(now, ns int64) int64 {
	if ns-now < smallLead {
		return after(now, ns)
	}
	return secondsAfter(now, ns)
}

// advance moves the branch's clock forward to ns, and returns the first time from there that no other write has.
// Later writes follow it.
func (v *View) advance(now, ns int64) int64 {
	issued := v.Issuer.issue(now, ns)
	v.latest, v.lead = max(v.latest, issued), max(v.lead, ns-v.lastWriteAt)
	v.dates.noteLead(v.lastWriteAt, v.lead)
	return issued
}
