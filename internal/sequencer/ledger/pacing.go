package ledger

import (
	"math"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/fairqueue"
)

// Pacing commits
//
// Runs that last for seconds end in clumps, however evenly they start, so a tenant that is due 30 commits in a window
// gets 20 in some. A tenant with a backlog therefore keeps a few finished commits in a buffer, which land when it falls
// behind. The scatter is the root of its live runs, and what the promise allows grows as its share, so one of
// a few hundred commits in a window needs no buffer. A held commit is validated again when it is let go.
// journal/levelling.md compares this with holding everyone else for a tenant that is behind.

const (
	// A tenant's deficit grows by owedPart of its share, and its buffer covers a scatter of this many standard deviations.
	owedPart, deviations = 1 - behindLag, 4
	// A held commit's reads go stale, so it waits no longer than this.
	longestHold = fairqueue.Horizon / 2
	// A run that waited for less than this has had no backlog before it.
	promptUs = 50_000
	// smoothing is how far a mean moves in one step.
	smoothing = 1.0 / 16
)

// A pacer buffers one tenant's finished commits.
type pacer struct {
	paced   []*run  // oldest first
	wanted  float64 // how many to keep
	deficit float64 // in commit cost, to the nearest unit. It may be a little below zero, so that a clump fills the buffer
}

func (s *pacer) keeps(commits int) bool { return s.deficit < 0.5 && float64(commits) <= s.wanted }

// dropDeparted forgets the runs that have ended or lost since they were held. One of those may be about to be held again.
func (s *pacer) dropDeparted() {
	s.paced = slices.DeleteFunc(s.paced, func(r *run) bool { return r.state != held || r.wait == nil })
}

// noteLanded counts a commit towards its tenant's share.
func (s *standing) noteLanded(cost float64) {
	s.landed.Serve(cost)
	s.lossRate -= smoothing * s.lossRate
	s.tolerance.Landed(false)
	s.deficit = max(s.deficit-cost, -0.5-behindLag/2*s.landed.Received())
}

// holdCommit reports whether a commit goes into its tenant's buffer. One that others may wait for never does, nor a prompt run's.
// Nor does an attempt's second submission: its searches have been followed to the head, and would fall behind again.
func (sc *scheduler) holdCommit(r *run, receipt *api.Receipt) bool {
	t := r.tenant
	if r.wait != nil {
		return r.state == held
	}
	again := r.submitted == r.attempt()
	if r.submitted = r.attempt(); again || receipt.GetWaitedUs() < promptUs || r.owner.Count() > 0 || len(r.chunks) > 0 {
		return false
	}
	if t.dropDeparted(); len(t.paced) == 0 && !t.keeps(1) {
		return false
	}
	t.paced = append(t.paced, r)
	sc.waitAs(r, held)
	return true
}

// releaseCommits is called at each step. It lands a tenant's held commits that are due, and those that are too many.
// With no rivals, its share is whatever it lands.
func (sc *scheduler) releaseCommits(t *tenant, rivals bool) {
	t.dropDeparted()
	share := t.landed.Received() + t.landed.Short()
	t.wanted = deviations*math.Sqrt(float64(t.live-len(t.paced))) - 2*behindLag*share
	if t.deficit = min(t.deficit+owedPart*t.landed.Earned(), share/2); t.queued == 0 || !rivals {
		t.wanted, t.deficit = 0, 0
	}
	for len(t.paced) > 0 && !sc.full() && (!t.keeps(len(t.paced)) || sc.clock-t.paced[0].wait.since >= longestHold) {
		r := t.paced[0]
		t.paced[0], t.paced = nil, t.paced[1:]
		r.state, r.wait.held = queued, sc.clock-r.wait.since
		sc.tryOrWait(r, r.wait.call)
	}
}
