// Package forecast says when something that is being used up will run out.
package forecast

import (
	"slices"
	"time"
)

const (
	// Memory is how far back a trend looks.
	Memory = time.Hour
	// A stretch of time speaks for at most reach times its length, so a burst is not taken to last for days.
	reach = 7 * 24
	// fewest is how many samples the shortest stretch has after its first.
	fewest = 8
)

// A Trend follows how much of something is left. Its zero value is ready.
type Trend struct{ samples []sample }

type sample struct {
	at   time.Time
	left int64
}

// Note adds a sample. They should come at an even pace.
func (t *Trend) Note(now time.Time, left int64) {
	t.samples = append(slices.DeleteFunc(t.samples, func(s sample) bool { return now.Sub(s.at) > Memory }), sample{now, left})
}

// RunsOut returns how long after the last sample nothing will be left, or false unless that is within about a week.
// It takes the soonest that any recent stretch gives, each at the pace of its slower half. So a single step is no trend.
func (t *Trend) RunsOut() (soonest time.Duration, found bool) {
	last := len(t.samples) - 1
	for count := last; count >= fewest; count /= 2 {
		first, middle, end := t.samples[last-count], t.samples[last-count/2], t.samples[last]
		pace := min(perSecond(first, middle), perSecond(middle, end))
		if seconds := float64(max(end.left, 0)) / pace; pace > 0 && seconds <= reach*end.at.Sub(first.at).Seconds() {
			if wait := time.Duration(seconds * float64(time.Second)); !found || wait < soonest {
				soonest, found = wait, true
			}
		}
	}
	return soonest, found
}

func perSecond(from, to sample) float64 {
	return float64(from.left-to.left) / to.at.Sub(from.at).Seconds()
}
