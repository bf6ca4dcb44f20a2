package reservation

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Claims
//
// A waiter stands in the way of few, so younger runs may take its keys in turn and never leave them all free. Waiting is no
// abort, so it would never get the token either. One that has been overtaken as often as a run may be aborted therefore
// claims all that it asks for: younger runs take none of those keys before it. Their commits still pass.
//
// A holder may hang, and that wait must not spread. So a claim lapses while one holder has been in the way for longer than
// all the wait before it. Each lapse at least doubles that, so a claim outlasts any holders that do end.

const mostOvertakings = limits.Attempts - 1

// A seniority is how a waiter has fared so far.
type seniority struct {
	began     time.Duration
	behind    *Owner // its last blocker
	since     time.Duration
	overtaken int
	// What it claims.
	reads, writes []keys.Key
}

// claimants lists those who claim each key.
type claimants map[keys.Key][]*Owner

func (c claimants) add(o *Owner, claimed []keys.Key) {
	for _, key := range claimed {
		c[key] = append(c[key], o)
	}
}

func (c claimants) remove(o *Owner, claimed []keys.Key) {
	for _, key := range claimed {
		if c[key] = without(c[key], o); len(c[key]) == 0 {
			delete(c, key)
		}
	}
}

// noteObstacle is called each time that a waiter goes to sleep.
func (t *Table) noteObstacle(o *Owner, request Request) {
	s, blocker := &o.wait.seniority, o.wait.blocker
	if blocker == s.behind {
		return
	}
	s.behind, s.since = blocker, t.now
	if !o.wait.holds() || blocker.Serial < o.Serial || blocker.since <= s.began {
		return
	}
	if s.overtaken++; s.overtaken == mostOvertakings {
		s.reads, s.writes = slices.Clone(request.Shared), slices.Concat(request.Exclusive, request.Later)
		t.readClaims.add(o, s.reads)
		t.writeClaims.add(o, s.writes)
	}
}

func (t *Table) dropClaims(o *Owner) {
	if s := &o.wait.seniority; s.overtaken >= mostOvertakings {
		t.readClaims.remove(o, s.reads)
		t.writeClaims.remove(o, s.writes)
		t.wakeDependents(o)
	}
}

func (t *Table) claimInTheWay(o *Owner, request Request) obstacle {
	if len(t.readClaims)+len(t.writeClaims) == 0 || request.Purpose == Commit {
		return obstacle{}
	}
	stands := func(other *Owner) bool {
		s := &other.wait.seniority
		return other.Serial < o.Serial && t.now-s.since <= s.since-s.began
	}
	find := func(c claimants, wanted []keys.Key) obstacle {
		for _, key := range wanted {
			if found := o.last(c[key], key, aClaim, stands); found.blocker != nil {
				return found
			}
		}
		return obstacle{}
	}
	return cmp.Or(find(t.writeClaims, request.Shared), find(t.writeClaims, request.Exclusive), find(t.readClaims, request.Exclusive))
}
