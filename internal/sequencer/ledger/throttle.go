package ledger

import (
	"time"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// Throttling reservations
//
// A flood whose runs all have to reserve cannot have its share without parking others' commits. Aborting its holders starves
// it, and letting them all start stalls everyone else. So once it has hindered another tenant, its holders start at the pace
// of its share, from a token bucket for commits or one for work, and those are respected.

const (
	// A bucket fills a little more slowly than its tenant earns. A tenant earns whatever it takes that nobody else
	// wants, so a pace above its share would otherwise sustain itself.
	refillPart = 0.97
	// bucketBurst is how much of its share a tenant may save up, or overdraw.
	bucketBurst = 2 * time.Second
)

// A throttle says how far one tenant may hinder others, and be hindered by floods.
type throttle struct {
	throttledUntil time.Duration // until then, it has lately held up a tenant that it floods
	// spareCommits and spareWork are in the units of its accounts.
	spareCommits, spareWork tokenBucket
	runWork                 float64 // what its usual run takes
	// tolerance counts its runs that floods' holders have held up.
	tolerance reservation.Budget
}

type tokenBucket struct{ level, rate float64 }

func (b *tokenBucket) fill(earned float64) {
	b.rate += smoothing * (earned - b.rate)
	most := b.rate * float64(bucketBurst/fairqueue.Step)
	b.level = min(max(b.level, -most)+refillPart*earned, most)
}

// An advance is what a run took from the buckets to start an attempt. What it really gets is counted later.
type advance struct{ commits, work float64 }

// refill is called at each step.
func (t *tenant) refill(now time.Duration) {
	if t.queued > 0 {
		t.runWork = t.work.Waiting / t.queued
	}
	t.spareCommits.fill(t.landed.Earned())
	t.spareWork.fill(t.work.Earned())
	t.tolerance.Tick(now, 0)
}

func (r *run) throttled() bool { return r.advance != advance{} }

// mustWaitToReserve reports whether a run needs tokens to start its next attempt, and there are none. Otherwise it takes them.
func (sc *scheduler) mustWaitToReserve(r *run, level reservation.Level, footprint *pb.Footprint) bool {
	t := r.tenant
	if level < reservation.All || sc.clock >= t.throttledUntil || r.throttled() || r.owner.Waits() {
		return false
	}
	if t.spareCommits.level <= 0 && (t.spareWork.level <= 0 || t.queued == 0) {
		return true
	}
	r.advance = advance{footprintCost(footprint), t.runWork}
	t.spareCommits.level -= r.advance.commits
	t.spareWork.level -= r.advance.work
	return false
}

// refundTokens is called as an attempt ends.
func (r *run) refundTokens() {
	r.tenant.spareCommits.level += r.advance.commits
	r.tenant.spareWork.level += r.advance.work
	r.advance = advance{}
}

// parkedByFlood reports whether a commit waits for a throttled holder, as many others then do.
func (sc *scheduler) parkedByFlood(r *run) bool {
	blocker, _ := r.owner.Blocker()
	return r.wait.parked() && blocker != nil && sc.state.runs.logged(blocker.Serial).throttled()
}

// tolerates reports whether a run can wait for a flood's holder at no cost to the 99th percentile of its tenant's commit latency.
func (r *run) tolerates() bool {
	if !r.tolerated && r.tenant.tolerance.Allows() {
		r.tenant.tolerance.Landed(true)
		r.tolerated = true
	}
	return r.tolerated
}
