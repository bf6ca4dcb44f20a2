package reservation

import (
	"math"
	"time"
)

// Protecting slow attempts
//
// The slowest runs make the tail of added wait: they are the likeliest to lose, and lose the most each time. So an attempt
// that has outlasted most others holds what it has read, and one that has been aborted does so sooner. A writer then waits
// for what is left of it, which is usually less than it would have lost.
//
// Nothing depends on such holds, and they must not cost commit latency its 99th percentile or grow into a convoy. So they
// count only while few commits are parked, for whatever reason. A new leader starts without them.

const (
	// SlowCommit is how long a commit may be parked without counting against the budget.
	SlowCommit = 100 * time.Millisecond
	// parkedShare is the budget, as a share of the commits in about the last budgetWindow.
	parkedShare, budgetWindow = 0.009, 2 * time.Minute
	// slowShare of the attempts that commit run for long enough to be protected, though none that is under leastAtStake.
	slowShare, leastAtStake = 0.05, time.Second
	// LongestProtection bounds one writer's wait. The attempt may be waiting for that very write, and never end by itself.
	LongestProtection = time.Minute
	// soonest leaves an attempt time to make its first reads.
	soonest = 100 * time.Millisecond
)

// A Budget follows how long attempts last and how many commits are parked. The zero value has seen none.
type Budget struct {
	commits, parked float64 // fading sums
	parkedNow       int
	now             time.Duration
	slow            float64 // the length that slowShare of attempts pass
}

// Tick sets the clock, and the number of commits that have now been parked for over SlowCommit.
func (b *Budget) Tick(now time.Duration, parkedNow int) {
	fade := math.Exp(-float64(now-b.now) / float64(budgetWindow))
	b.commits, b.parked, b.parkedNow, b.now = b.commits*fade, b.parked*fade, parkedNow, now
}

// Landed counts a commit.
func (b *Budget) Landed(slowly bool) {
	if b.commits++; slowly {
		b.parked++
	}
}

// Lasted notes the length of an attempt that commits. The estimate moves by small steps, which balance at the quantile.
func (b *Budget) Lasted(length time.Duration) {
	const step = 0.05
	if b.slow = max(b.slow, float64(leastAtStake)); float64(length) > b.slow {
		b.slow *= 1 + step*(1-slowShare)
	} else {
		b.slow *= 1 - step*slowShare
	}
}

// Allows reports whether one more commit may be parked for a slow attempt's sake.
func (b *Budget) Allows() bool { return b.parked+float64(b.parkedNow+1) <= XShare*b.commits }

func (b *Budget) Lapse() time.Duration { return time.Duration(XLapse * max(b.slow, float64(leastAtStake))) }

func (b *Budget) ProtectAt(age time.Duration) time.Duration {
	if !b.Allows() {
		return 0
	}
	if XSpent > 0 && float64(age) > b.slow*XSpent {
		return 0
	}
	if XSpent < 0 {
		age = 0
	}
	fill := (b.parked+float64(b.parkedNow+1)) / (XShare*b.commits)
	return max(soonest, time.Duration(b.slow*(XAge+XRise*max(fill-0.8, 0)*5))-age)
}

// ProtectAfter returns when an attempt should hold its reads, or 0 for never. The last before it would reserve does so at once.
func (b *Budget) ProtectAfter(aborts, reserveAfter uint32) time.Duration {
	if !b.Allows() {
		return 0
	}
	return max(soonest, time.Duration(b.slow*(1-float64(aborts)/float64(max(reserveAfter, 2)-1))))
}
