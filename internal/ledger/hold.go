package ledger

import (
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/fair"
)

// Holding commits
//
// Runs that last for seconds end in clumps, however evenly they start, so a tenant that is due 15 commits in a window
// gets 8 in some. A tenant with a backlog therefore keeps a few finished commits in reserve, which land when it
// falls into arrears. The scatter grows as the root of a share and what the promise allows as the share itself, so
// one of over a hundred commits in a window needs no reserve. A held commit is validated again when it is let go.

func tunable(name string, usual float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return usual
}

var (
	levelling = tunable("LEVEL", 0) > 0
	// A tenant's arrears grow by this part of its share.
	owedPart = tunable("OWED", 0.9)
	// The reserve covers a scatter of this many standard deviations.
	deviations  = tunable("DEV", 3.5)
	longestHold = time.Duration(tunable("HOLD", 5)) * time.Second
	tolerated   = tunable("TOL", 2)
)

// A holding is one tenant's held commits.
type holding struct {
	reserved       []*run  // oldest first
	reserve        float64 // how many to keep
	arrears        float64 // in commit cost
	length         float64 // of its usual run, in seconds
	share, catchUp float64
}

// holdCommit reports whether a commit goes into its tenant's reserve. One that others may wait for never does.
func (l *Leader) holdCommit(r *run) bool {
	t := r.tenant
	if r.wait != nil {
		return r.state == levelled
	}
	if t.queued == 0 || r.owner.Count() > 0 || len(r.chunks) > 0 {
		return false
	}
	t.length += (min(l.now.Sub(time.Unix(0, r.UnixNs)), longestHold).Seconds() - t.length) / 16
	t.catchUp = min(t.catchUp+1.25, 4)
	if len(t.reserved) == 0 && !l.keeps(t, 1) {
		return false
	}
	t.reserved = append(t.reserved, r)
	l.waitAs(r, levelled)
	return true
}

func (l *Leader) keeps(t *tenant, commits int) bool {
	if levelling {
		return t.queued > 0 && t.length > 0.2 && (l.shares.blocked && t.arrears < t.tolerance() || len(t.reserved) > 0 && t.catchUp < 1 && t.arrears < 0.5)
	}
	return t.arrears < 0.5 && float64(commits) <= t.reserve
}

func (t *tenant) tolerance() float64 { return max(tolerated, 0.12*t.landed.Received()) }

// releaseCommits is called at each step. It lands the held commits that are due, and those that are too many.
func (l *Leader) releaseCommits(tenants []*tenant) {
	for _, t := range tenants {
		t.share += (t.landed.Earned()/fair.Step.Seconds() - t.share) / 16
		share := t.share
		t.reserve = deviations*math.Sqrt(share*t.length) - 0.2*share*shareWindow.Seconds()
		t.arrears = min(t.arrears+owedPart*t.landed.Earned(), max(t.landed.Received(), 8))
		if t.queued == 0 {
			t.reserve, t.arrears = 0, 0
		}
		t.reserved = slices.DeleteFunc(t.reserved, func(r *run) bool { return r.state != levelled })
	}
	for _, t := range tenants {
		l.shares.blocked = slices.ContainsFunc(tenants, func(t *tenant) bool { return t.arrears >= t.tolerance() && t.arrears < 4*t.tolerance() })
		for len(t.reserved) > 0 && (!l.keeps(t, len(t.reserved)) || l.clock-t.reserved[0].wait.since >= longestHold) {
			r := t.reserved[0]
			t.reserved, t.catchUp = t.reserved[1:], max(t.catchUp-1, 0)
			if r.state == levelled {
				r.state, r.wait.levelled = queued, l.clock-r.wait.since
				l.tryOrWait(r, r.wait.call)
				l.resumeReady()
			}
		}
	}
}
