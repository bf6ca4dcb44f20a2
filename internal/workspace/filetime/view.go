package filetime

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"
)

const (
	// spacing is the room that a View leaves for each place between two that it has shown.
	spacing = int64(5 * time.Microsecond)
	// lateRoom is left before a view begins, for the commits that follow it. Half of it goes to the first latePlaces.
	lateRoom   = int64(time.Millisecond)
	latePlaces = 20_000
)

// A View gives the times that one branch shows. A file of a later commit has a later time, and the branch's own writes
// come after them all, in their order, as they will when it commits. No commit is newer than the view.
//
// A file keeps its stored time unless that contradicts this. It does if the writers' clocks differed, or if its commit
// was overtaken on the way to the log. It is then moved, in this view only.
type View struct {
	// Issuer, if set, keeps the times of writes apart from those of other views.
	Issuer *Issuer

	// spans has what was shown of each commit.
	spans btree.Map[Place, span]
	// The view began at this time and place.
	beganNs int64
	beganAt Place
	// latest is the latest time so far, and firstChange is zero until the branch has changed something.
	latest, firstChange int64
	// checkout is set if the files are shown as just checked out.
	checkout bool
}

// Begin returns the view of a branch that begins now, at a version.
func Begin(now int64, version uint64) View {
	return View{beganNs: now, beganAt: At(version), latest: now}
}

// Resume is Begin for a saved view whose first change is made again at its time. Each view that does so shows later
// commits at slightly different times, so two are unlikely to give different commits the same one.
func Resume(now, firstChange int64, version uint64) View {
	v := Begin(firstChange-1-now%jitterRange, version)
	v.NoteChange(firstChange)
	return v
}

// LeaveSecond has the view show every commit before the second in which it began, unless it has shown one too late
// for that. A file that arrives then has a later second than the one that it replaces, with no wait.
func (v *View) LeaveSecond() {
	ns := v.beganNs - v.beganNs%int64(time.Second) - v.beganNs%jitterRange // as in Resume
	if place, last, shown := v.spans.Max(); !shown || last.last+v.end()-v.position(place) <= ns {
		v.beganNs = ns
	}
}

// A span holds the times that were shown for the files of one commit.
type span struct{ first, last, shift int64 }

// Committed returns the time to show for a committed file. The caller must keep the answer,
// since a second call may give another.
func (v *View) Committed(stamp Stamp) int64 {
	place, storedNs := stamp.Place, stamp.Ns
	own, known := v.spans.Get(place)
	wanted := storedNs + own.shift
	if known && own.first <= wanted && wanted <= own.last {
		return wanted
	}
	before, behind := v.neighbours(place)
	var shown int64
	if known {
		shown = min(max(wanted, min(before.ns+before.room/2, own.first)), max(behind.ns-behind.room/2, own.last))
		own.first, own.last = min(own.first, shown), max(own.last, shown)
	} else {
		if v.checkout {
			wanted = v.beganNs + v.position(place) - v.end()
		}
		shown = min(max(wanted, before.ns+before.room), behind.ns-behind.room)
		own = span{shown, shown, shown - storedNs}
	}
	v.spans.Set(place, own)
	return shown
}

// A neighbour is the nearest time that was shown on one side of a commit, and the room to leave for those in between.
type neighbour struct{ ns, room int64 }

func (v *View) neighbours(place Place) (before, behind neighbour) {
	const far = 1 << 62
	position := v.position(place)
	before.ns, behind = -far, neighbour{v.beganNs, max(1, v.end()-position)}
	v.spans.Descend(place-min(place, 1), func(other Place, s span) bool {
		if other < place {
			before = neighbour{s.last, max(1, position-v.position(other))}
		}
		return false
	})
	v.spans.Ascend(place+1, func(other Place, s span) bool {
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
func (v *View) position(place Place) int64 {
	if v.checkout {
		return checkoutPosition(int64(place - v.beganAt))
	} else if place <= v.beganAt {
		return int64(place) * spacing
	}
	late := int64(place - v.beganAt)
	return int64(v.beganAt)*spacing + lateRoom*late/(late+latePlaces)
}

// end returns the position of the view's beginning, which no commit reaches.
func (v *View) end() int64 {
	if v.checkout {
		return checkoutRoom + lateRoom
	}
	return v.position(v.beganAt) + lateRoom
}

// Write returns the time of a write that a branch makes now. It is later than every time so far.
func (v *View) Write(now int64) int64 {
	v.NoteChange(now)
	v.latest = v.Issuer.issue(max(now, v.latest+1))
	return v.latest
}

// NoteChange records that the branch changes something now.
func (v *View) NoteChange(now int64) { v.firstChange = cmp.Or(v.firstChange, max(now, v.beganNs)) }

// OwnTimes returns a time after those of Committed, at which all others begin. It is zero before the first change.
func (v *View) OwnTimes() int64 { return v.firstChange }

// Latest returns the latest time so far.
func (v *View) Latest() int64 { return v.latest }
