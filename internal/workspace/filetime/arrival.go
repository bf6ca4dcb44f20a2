package filetime

import "time"

// arrivalRoom holds the times of all the files of an Arrival.
const arrivalRoom = int64(time.Millisecond)

// An Arrival gives times to files that came into a branch while it was at work. They are newer than its writes so
// far, older than those to come, and in the order of their commits, whichever is looked at first.
type Arrival struct {
	// The branch moved from Seen to Head, and the times lie between First and Last.
	Seen, Head  uint64
	First, Last int64

	view View
}

// Arrive sets times aside for the commits after seen. They may end up to a millisecond after the latest time or now.
func (v *View) Arrive(now int64, seen, head uint64) *Arrival {
	v.NoteChange(now - arrivalRoom)
	first := max(v.latest+Step, now-arrivalRoom)
	v.latest = first + arrivalRoom
	a := &Arrival{seen, head, first, v.latest, Begin(v.latest, head)}
	a.view.spans.Set(At(seen), span{first: first, last: first})
	return a
}

// Committed is View.Committed, for a place after Seen.
func (a *Arrival) Committed(stamp Stamp) int64 { return a.view.Committed(stamp) }
