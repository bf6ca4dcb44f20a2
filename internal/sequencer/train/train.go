// Package train orders the checks of one tenant's runs, so that few of them are wasted.
//
// Two runs meet if one changes what the other, or its check, reads. Only one of them could land on a check that both
// began at the same version. So the invariant is: a run gets its turn when it meets no older run that waits, and no run
// that has a turn. A waiter thus waits only for an older run or a turn, and a turn that makes no progress lapses, so nobody
// waits for ever.
//
// A train is only a plan. It is in no log, each Turn says all that a new leader needs, and validation alone decides what
// lands. The package has no goroutine, clock or socket. See journal/the-train.md.
package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// sight bounds how many waiters, and how many turns, one run is compared with.
	sight = 256
	// A turn lapses once its checks have read nothing new for slower times as long as recent ones took in all.
	slower        = 3
	leastPatience = 10 * time.Second
	// firstPatience stands in for that until a check has passed.
	firstPatience = 2 * leastPatience
)

// A Train is one tenant's. The zero value is empty. It is not safe for concurrent use.
type Train struct {
	line    []*rider // oldest run first
	turns   []*rider // in the order of their starts
	history history
	started []uint64
}

type rider struct {
	serial uint64
	*pb.Turn
	guess guess
	// asked has the changes without those of its checks.
	asked []uint32

	blocker   *rider
	followers []*rider // that have had it as their blocker

	onTurn, lapsed  bool
	began, advanced time.Duration // when its turn did
	lastTurn        time.Duration // how long the one before took
}

// Hear takes a run's newest Turn, and reports whether the run may go on with its checks.
func (t *Train) Hear(now time.Duration, serial uint64, turn *pb.Turn) (mayCheck bool) {
	if turn.Step == pb.Turn_LEAVES {
		t.Leave(now, serial)
		return false
	}
	at, found := t.find(serial)
	if !found {
		t.line = slices.Insert(t.line, at, &rider{serial: serial, asked: turn.Changes})
	}
	r := t.line[at]
	grew := len(turn.Reads) != len(r.GetReads())
	r.Turn = turn
	defer t.reviewFollowers(now, r)
	switch turn.Step {
	case pb.Turn_ASKS, pb.Turn_WAITS:
		if turn.Step == pb.Turn_ASKS {
			t.standUp(now, r)
		}
		t.review(now, r)
		return r.onTurn
	case pb.Turn_PASSED:
		t.start(now, r)
		t.history.add(turn, r.asked, now-r.began)
		r.guess = guess{}
		return true
	}
	if t.start(now, r); grew {
		r.advanced = now
	}
	if turn.Settled {
		t.history.glimpse(turn)
	}
	return !t.startedTooSoon(r)
}

// standUp ends the turn of a run that asks for another. Those that waited for it and are older go first.
func (t *Train) standUp(now time.Duration, r *rider) {
	if !r.onTurn {
		return
	}
	if r.Lost {
		t.history.forget(r.guess.like)
	}
	t.endTurn(r)
	r.lastTurn = now - r.began
}

// startedTooSoon reports whether what the checks have really read shows that a run meets an earlier turn.
func (t *Train) startedTooSoon(r *rider) bool {
	earlier := t.turns[:slices.Index(t.turns, r)]
	return slices.ContainsFunc(last(earlier), func(other *rider) bool {
		return !other.lapsed && (overlap(r.Changes, other.Reads) || overlap(other.Changes, r.Reads))
	})
}

// Leave takes a run out, if it is in.
func (t *Train) Leave(now time.Duration, serial uint64) {
	if at, found := t.find(serial); found {
		r := t.line[at]
		t.line, r.blocker = slices.Delete(t.line, at, at+1), nil
		t.endTurn(r)
		t.reviewFollowers(now, r)
	}
}

// Admit gives a waiter its turn at once, whomever it meets.
func (t *Train) Admit(now time.Duration, serial uint64) {
	if at, found := t.find(serial); found {
		t.start(now, t.line[at])
	}
}

// Tick lets the turns lapse that are overdue, and takes out those whose runs are gone.
// The checks of a lapsed turn go on, and it may still land, but nobody waits for it.
func (t *Train) Tick(now time.Duration, gone func(serial uint64) bool) {
	for _, r := range slices.Clone(t.turns) {
		if gone(r.serial) {
			t.Leave(now, r.serial)
		} else if idle := now - r.advanced; !r.lapsed && idle > leastPatience && idle > t.patience(r) {
			r.lapsed = true
			t.reviewFollowers(now, r)
		}
	}
}

func (t *Train) patience(r *rider) time.Duration {
	usual, known := t.history.length(r.Kind)
	if known {
		return max(slower*usual, 2*r.lastTurn)
	}
	// Each turn that has lapsed may only be slow. So the next gets as long as the first has had.
	return max(firstPatience, 2*r.lastTurn, r.began-t.turns[0].began)
}

// Started returns the runs that have got a turn since it was last called.
func (t *Train) Started() (serials []uint64) {
	serials, t.started = t.started, nil
	return serials
}

// Place returns where a run stands, counting from 1, and the run that it waits for. Each is zero if there is none.
func (t *Train) Place(serial uint64) (place int, waitsFor uint64) {
	at, found := t.find(serial)
	if !found {
		return 0, 0
	}
	r := t.line[at]
	if r.onTurn {
		return slices.Index(t.turns, r) + 1, 0
	}
	for _, other := range t.turns {
		if other.serial > serial {
			at++
		}
	}
	return at + 1, r.blocker.serial
}

// Empty reports whether no run is in the train.
func (t *Train) Empty() bool { return len(t.line) == 0 }

func (t *Train) find(serial uint64) (at int, found bool) {
	return slices.BinarySearchFunc(t.line, serial, func(r *rider, serial uint64) int { return cmp.Compare(r.serial, serial) })
}

func (t *Train) start(now time.Duration, r *rider) {
	if !r.onTurn {
		r.onTurn, r.blocker, r.began, r.advanced = true, nil, now, now
		t.turns, t.started = append(t.turns, r), append(t.started, r.serial)
	}
}

func (t *Train) endTurn(r *rider) {
	if at := slices.Index(t.turns, r); at >= 0 {
		t.turns = slices.Delete(t.turns, at, at+1)
	}
	r.onTurn, r.lapsed = false, false
}

// review starts a waiter, or has it follow the nearest run that it meets. So a run that leaves wakes few others.
func (t *Train) review(now time.Duration, r *rider) {
	if r.onTurn {
		return
	}
	r.guess = t.history.guess(r.Turn)
	if blocker := t.firstInTheWay(r); blocker == nil {
		t.start(now, r)
	} else if blocker != r.blocker {
		r.blocker, blocker.followers = blocker, append(blocker.followers, r)
	}
}

// reviewFollowers follows any news of a run. A follower that starts is such news too.
func (t *Train) reviewFollowers(now time.Duration, first *rider) {
	for changed := []*rider{first}; len(changed) > 0; changed = changed[1:] {
		r := changed[0]
		followers := r.followers
		r.followers = nil
		slices.SortFunc(followers, func(x, y *rider) int { return cmp.Compare(x.serial, y.serial) })
		for _, follower := range slices.Compact(followers) {
			if follower.blocker != r {
				continue
			}
			follower.blocker = nil
			if t.review(now, follower); follower.onTurn {
				changed = append(changed, follower)
			}
		}
	}
}

func (t *Train) firstInTheWay(r *rider) *rider {
	meets := func(other *rider) bool {
		// Until a check of some kind, or in some area, has shown what it reads, the others there let it.
		scouts := !r.guess.knowsKind || !r.guess.knowsArea && other.Area == r.Area
		alike := other.Kind == r.Kind && (scouts || r.guess.readByAll || other.guess.readByAll)
		return alike || r.mayRead(other.Changes) || other.mayRead(r.Changes)
	}
	at, _ := t.find(r.serial)
	for _, other := range slices.Backward(last(t.line[:at])) {
		if !other.onTurn && meets(other) {
			return other
		}
	}
	for _, other := range slices.Backward(last(t.turns)) {
		if !other.lapsed && meets(other) {
			return other
		}
	}
	return nil
}

func (r *rider) mayRead(changes []uint32) bool {
	return overlap(changes, r.Reads) || r.guess.like != nil && overlap(changes, r.guess.like.reads)
}

func last(riders []*rider) []*rider { return riders[max(0, len(riders)-sight):] }

// overlap takes two sorted sets.
func overlap(few, many []uint32) bool {
	if len(few) > len(many) {
		few, many = many, few
	}
	return slices.ContainsFunc(few, func(key uint32) bool { return has(many, key) })
}

func has(sorted []uint32, key uint32) bool {
	_, found := slices.BinarySearch(sorted, key)
	return found
}
