package reservation

import (
	"math"
	"time"
)

// Urgent commits
//
// A short run's commit overrides a long run that holds keys because it has lost, however it holds them. That is useful
// only while such meetings are rare. Where they are frequent, the next attempt would meet another, and every long run
// would queue for the token. journal/urgent-commits.md compares this with overriding always and never.

const (
	// A run is short if it commits within shortRun, and long once an attempt has lasted for longRun.
	shortRun, longRun = 2 * time.Second, 8 * time.Second
	// Meetings are rare while there were fewer than rareMeetings in about the last meetingWindow.
	rareMeetings, meetingWindow = 4, 10 * time.Minute
)

// meetings is a fading count of the holders that short runs' commits have found in their way.
type meetings struct {
	count float64
	last  time.Duration
}

func (m *meetings) at(now time.Duration) float64 {
	return m.count * math.Exp(-float64(now-m.last)/float64(meetingWindow))
}

// add counts some, and returns by how much that raised the count. No burst counts for much longer than the window.
func (m *meetings) add(now time.Duration, holders int) float64 {
	before := m.at(now)
	m.count, m.last = min(before+float64(holders), math.E*rareMeetings), now
	return m.count - before
}

// countMeetings is called once for each request, as its wait begins.
func (t *Table) countMeetings(o *Owner, request Request) {
	if request.Purpose != Commit || request.Worked >= shortRun {
		return
	}
	most := 0
	for _, key := range request.Exclusive {
		met := 0
		for holder := range t.Holders(key) {
			if holder != o && (!holder.ByAge || holder.lastBeforeToken()) { // age.go has the rule for the rest
				met++
			}
		}
		most = max(most, met)
	}
	o.wait.short, o.wait.meetings = true, t.meetings.add(t.now, most)
}

// overrides reports whether a waiter is an urgent commit, and a holder a long run that it need not wait for.
func (t *Table) overrides(o, holder *Owner) bool {
	if !o.wait.short || holder.token || holder.Aborts == 0 || t.lengthOf(holder) < longRun {
		return false
	}
	return t.meetings.at(t.now)-o.wait.meetings < rareMeetings
}

// lengthOf returns how long a holder's attempts are known to last.
func (t *Table) lengthOf(holder *Owner) time.Duration { return max(holder.Length, t.now-holder.since) }
