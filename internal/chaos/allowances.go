package chaos

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/checker"
	"github.com/branchyard/branchyard/internal/fairness"
	"github.com/branchyard/branchyard/internal/folder"
)

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// allowances tells the judge of shares about the faults that the promise allows for.
func (t *trial) allowances(faults []*Fault, records []*checker.Record) (allowed []fairness.Fault) {
	workers := len(t.cluster.WithRole(folder.Worker))
	for _, f := range faults {
		from, settled := duration(f.StartedS), duration(f.SettledS)
		if f.action.name == delay {
			allowed = append(allowed, fairness.Fault{Kind: fairness.Slowed, From: from, To: duration(f.HealedS)})
			continue
		}
		if f.target == everyone {
			allowed = append(allowed, fairness.Fault{Kind: fairness.NoMajority, From: from, To: min(firstCommitAfter(f.HealedS, records), settled)})
		}
		if f.target == everyone || f.mayLoseRuns() && workers <= 5 {
			allowed = append(allowed, fairness.Fault{Kind: fairness.WorkersLost, From: from, To: settled})
		}
		for _, at := range f.leaderLost {
			allowed = append(allowed, fairness.Fault{Kind: fairness.LeaderLost, From: at, To: at})
		}
	}
	return allowed
}

// noteLeader is called just before a fault takes its nodes away.
func (t *trial) noteLeader(f *Fault) {
	if slices.Contains(f.Nodes, t.leading) {
		f.leaderLost = append(f.leaderLost, t.now())
	}
}

// firstCommitAfter is the latest that a majority can have come back.
func firstCommitAfter(seconds float64, records []*checker.Record) time.Duration {
	first := int64(1 << 50)
	for _, r := range records {
		if r.Outcome == api.Committed && r.EndedUs > microseconds(seconds) {
			first = min(first, r.EndedUs)
		}
	}
	return time.Duration(first) * time.Microsecond
}
