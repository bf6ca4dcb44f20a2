package inject

import (
	"iter"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
)

// Allowed is what the judge of shares needs to know of a blow.
type Allowed struct {
	// Mending is when its mending began, and Mended when that was done.
	Mending time.Time `json:"mending,omitzero"`
	Mended  time.Time `json:"mended,omitzero"`
	// LeaderLost has the times at which it took the leader away.
	LeaderLost []time.Time `json:"leader_lost,omitempty"`
	Slows      bool        `json:"slows,omitempty"`
	// FifthLost says that a fifth of the workers or more were out.
	FifthLost bool `json:"fifth_lost,omitempty"`
}

// Allowances dates a blow for the judge of shares, given when commits landed.
// An outage is over, at the latest, with the first commit after its mending.
func (b *Blow) Allowances(start time.Time, commits iter.Seq[time.Time]) (faults []fairness.Fault) {
	add := func(kind fairness.FaultKind, from, to time.Time) {
		faults = append(faults, fairness.Fault{Kind: kind, From: from.Sub(start), To: to.Sub(start)})
	}
	if b.Outage && !b.Mended.IsZero() {
		over := b.Settled
		for landed := range commits {
			if landed.After(b.Mended) && landed.Before(over) {
				over = landed
			}
		}
		add(fairness.NoMajority, b.Struck, over)
		faults[0].HeldUntil = max(b.Mending.Sub(start), 0)
	}
	for _, at := range b.LeaderLost {
		add(fairness.LeaderLost, at, at)
	}
	if b.Slows {
		add(fairness.Slowed, b.Struck, b.Mended)
	}
	if b.FifthLost {
		add(fairness.WorkersLost, b.Struck, b.Settled)
	}
	return faults
}
