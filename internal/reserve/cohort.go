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
// waits for the broad holders of that moment to end, then leaves a gap for the writers in proportion to how
// long that took, and then starts as one, past every fence. No length is predicted: the rhythm follows the
// runs. A broad request that meets nobody starts at once, so a quiet cluster never sees a cohort.

type cohort struct {
	members  []*Owner
	wanted   map[keys.Key]struct{}
	draining []*Owner // broad holders that were there first
	formed   time.Duration
	drained  time.Duration
}

func (o *Owner) broad() bool { return len(o.shared) >= broadKeys }

// passes reports whether a waiter may ignore another's fence.
func (t *Table) passes(w *wait, broad bool, fencer *wait) bool {
	switch {
	case t.now-fencer.since > patience:
		return false
	case broad:
		return w.passFences || w.purpose == Extend && t.policy.Cohorts
	}
	// The fence's owner has a long wait ahead anyway. Once that is over, its fence holds again.
	return t.policy.Backfill && fencer.behindBroad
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
	w.inCohort = true
	t.queued--
	return true
}

func (c *cohort) overlaps(shared []keys.Key) bool {
	return c != nil && slices.ContainsFunc(shared, func(key keys.Key) bool {
		_, wanted := c.wanted[key]
		return wanted
	})
}

func (c *cohort) released(o *Owner, now time.Duration) {
	if c != nil && slices.Contains(c.draining, o) {
		c.draining, c.drained = remove(c.draining, o), now
	}
}

// Tick sets the table's clock, and starts the cohort if it is due.
func (t *Table) Tick(now time.Duration) {
	t.now = now
	c := t.cohort
	if c == nil {
		return
	}
	gap := time.Duration(t.policy.Gap * float64(c.drained-c.formed))
	due := t.queued == 0 || len(c.draining) == 0 && now >= c.drained+gap || now-c.formed > patience
	if !due && len(c.members) > 0 {
		return
	}
	t.cohort = nil
	for _, o := range c.members {
		o.wait.inCohort, o.wait.passFences = false, true
		t.queued++
		t.wake(o)
	}
}
