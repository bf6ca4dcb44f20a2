package ledger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	sweepPeriod = time.Second
	// A pass over the live runs takes up to sweepsPerPass periods, each of which looks at sweptAtLeast runs.
	sweepsPerPass, sweptAtLeast = 10, 1 << 14
	// A worker enforces time limits. The sequencer ends an attempt only this long after its limit, which
	// leaves room to wait for a sandbox and to stage. Others wait for a holder, so it gets less.
	backstopSlack = 10 * time.Minute
	holderSlack   = 2 * time.Minute
)

// oldestForks has versions that no live attempt is older than, and none that holds keys.
// No live run has pinned an older one than pinned.
type oldestForks struct{ any, holding, pinned uint64 }

func (o *oldestForks) pin(version *uint64) { o.pinned = min(o.pinned, *cmp.Or(version, &o.pinned)) }

// A sweepPass goes through the runs that were live when it began.
type sweepPass struct {
	next, end uint64 // serials
	each      int    // runs in a sweep
	found     oldestForks
}

// ageOf returns how long a run's attempt has lasted in this term, to the second and with its waits left out.
func (s *State) ageOf(r *run) time.Duration {
	if r.wait != nil {
		return max(r.wait.swept-r.since, 0)
	}
	return s.swept - r.since
}

// sweepRuns goes on with a pass, and ends the runs that their workers have failed to end.
// It returns the oldest forks as of the last pass that has ended.
func (rm *runManager) sweepRuns() oldestForks {
	s, pass := rm.state, &rm.pass
	if pass.end == 0 {
		*pass = sweepPass{
			end: s.runs.nextSerial, each: max(s.runs.count/sweepsPerPass+1, sweptAtLeast),
			found: oldestForks{s.head, s.head, s.head},
		}
	}
	left := pass.each
	for r := range s.runs.between(pass.next, pass.end) {
		if left == 0 {
			pass.next = r.Serial
			return rm.oldest
		}
		left--
		pass.found.pin(r.PinnedVersion)
		// A run that waits to start afresh will get a new fork, however long the line is.
		if rm.expireOrphan(r) || rm.expireAttempt(r) || r.fork >= pass.found.holding || r.waitsForAFork() {
			continue
		}
		pass.found.any = min(pass.found.any, r.fork)
		if r.owner.Count() > 0 {
			pass.found.holding = r.fork
		}
	}
	rm.oldest, pass.end = pass.found, 0
	return rm.oldest
}

func (r *run) waitsForAFork() bool { return r.wait.retry() != nil && !r.wait.retry().Repair }

// expireAttempt reports whether it killed a run that is far past its time limit. Only a worker knows how long its calls
// for keys took, which uses none of that. One that makes them has not failed, so the count begins at the last.
func (rm *runManager) expireAttempt(r *run) bool {
	age := rm.state.ageOf(r)
	if age <= holderSlack {
		return false
	}
	limit, slack := cmp.Or(time.Duration(r.TimeoutMs)*time.Millisecond, limits.DefaultTimeout), backstopSlack
	if r.owner.Count() > 0 {
		slack, age = holderSlack, age-r.owner.Extended
	}
	if age <= limit+slack {
		return false
	}
	rm.killRun(r, api.ReasonTimeLimit, fmt.Sprintf("It had not ended %v after its time limit of %v.", slack, limit))
	return true
}
