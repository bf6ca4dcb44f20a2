package reserve

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/keys"
)

// Cohorts
//
// Runs that read hundreds of keys all read the popular ones. If they start one by one, those keys are never
// free and their writers starve; if they respect every writer's fence, they never find all their keys open
// and starve themselves. So readers and writers take turns, as at a one-lane bridge.
//
// A broad request that meets a fence opens a cohort, and later ones that share a key with it join. The cohort
// waits for the broad holders of that moment to end, leaves a gap for the writers, and then starts as one,
// past every fence. The gap lasts until all who were waiting when it began have had their turn, up to a bound
// set by how long the holders took, or by how long a writer has gone without one. No length is predicted: the
// rhythm follows the runs. A broad request that meets nobody starts at once, so a quiet cluster never sees a cohort.

type cohort struct {
	members  []*Owner
	wanted   map[keys.Key]struct{}
	draining []*Owner // broad holders that were there first
	formed   time.Duration
	drained  time.Duration
	// The waits up to lastOwed began before the gap, and owed of them have not ended.
	lastOwed uint64
	owed     int
	// overdue is the longest that a writer of a wanted key had waited when the gap began.
	overdue time.Duration
}

func (o *Owner) broad() bool { return len(o.shared) >= BroadKeys }

// passes reports whether a waiter may ignore another's fence.
func (t *Table) passes(o *Owner, broad bool, fencer *wait) bool {
	switch w := o.wait; {
	case t.now-fencer.since > patience:
		return false
	case o.Defers: // it holds many keys only briefly, and lines of such runs would stall each other
		return true
	case broad:
		return w.passFences || w.purpose == Extend && t.policy.Cohorts
	}
	// The fence's owner has a long wait ahead anyway. Once that is over, its fence holds again.
	return t.policy.Backfill && fencer.behindBroad && !fencer.closesAll
}

// joinCohort reports whether a broad request now waits for its cohort.
func (t *Table) joinCohort(o *Owner, request Request, found obstacle) bool {
	w := o.wait
	if !t.policy.Cohorts || w.purpose != Start || w.passFences || !found.fence && !t.cohort.overlaps(request.Shared) {
		return false
	}
	if t.cohort == nil {
		t.cohort = &cohort{wanted: map[keys.Key]struct{}{}, draining: slices.Clone(t.broad), formed: t.now, drained: t.now}
	}
	for _, key := range request.Shared {
		t.cohort.wanted[key] = struct{}{}
	}
	t.cohort.members = append(t.cohort.members, o)
	t.unfence(o)
	t.dequeue(w)
	w.inCohort = true
	return true
}

func (c *cohort) overlaps(shared []keys.Key) bool {
	return c != nil && slices.ContainsFunc(shared, func(key keys.Key) bool {
		_, wanted := c.wanted[key]
		return wanted
	})
}

func (t *Table) enqueue(w *wait) {
	t.queued++
	t.waits++
	w.number = t.waits
}

func (t *Table) dequeue(w *wait) {
	t.queued--
	if c := t.cohort; c != nil && w.number <= c.lastOwed {
		c.owed--
	}
}

func (t *Table) releasedBroad(o *Owner) {
	t.broad = remove(t.broad, o)
	if c := t.cohort; c != nil && slices.Contains(c.draining, o) {
		c.draining, c.drained, c.lastOwed, c.owed = remove(c.draining, o), t.now, t.waits, t.queued
		if len(c.draining) == 0 {
			c.overdue = t.longestWait(c.wanted)
		}
	}
}

// longestWait returns for how long any of the keys has had a writer waiting.
func (t *Table) longestWait(wanted map[keys.Key]struct{}) (longest time.Duration) {
	for key := range wanted {
		if l := t.locks[key]; l != nil {
			for _, fence := range l.fences {
				if fence.exclusive {
					longest = max(longest, t.now-fence.owner.wait.since)
				}
			}
		}
	}
	return longest
}

func (t *Table) cohortDue() bool {
	c := t.cohort
	took, gap := float64(c.drained-c.formed), float64(t.now-c.drained)
	switch {
	case t.queued == 0 || len(c.members) == 0 || t.now-c.formed > patience:
		return true
	case len(c.draining) > 0:
		return false
	}
	return c.owed == 0 || gap >= max(t.policy.LongestGap*took, t.policy.OverdueGap*float64(c.overdue))
}

// Tick sets the table's clock, and starts the cohort if it is due.
func (t *Table) Tick(now time.Duration) {
	t.now = now
	if t.cohort == nil || !t.cohortDue() {
		return
	}
	members := t.cohort.members
	t.cohort = nil
	for _, o := range members {
		o.wait.inCohort, o.wait.passFences = false, true
		t.enqueue(o.wait)
		t.wake(o)
	}
}
