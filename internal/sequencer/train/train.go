// Package train orders the checks of one tenant's runs, so that few of them are wasted.
//
// Two runs meet if one changes what the other, or its check, reads. Only one of them could land on a check that both
// began at the same version. So runs wait in a line, oldest first, and then start in a fixed order. The invariant is:
//
//   - a run starts when it meets no older run in the line, and fewer started runs than the window;
//   - it has the turn, and may land, when it meets no run that started before it;
//   - until then it checks ahead, on top of those runs' changes.
//
// A run whose worker is stopping counts as older than any whose worker is not: see Hurry.
// A run in the line may instead ride in a started run's batch. A window of one gives plain turns. Every wait is for an older
// or an earlier run, and one that makes no progress lapses, so nobody waits for ever.
//
// A train is only a plan. It is in no log, each Turn says what a new leader needs, and validation alone decides what
// lands. The package has no goroutine, clock or socket. See journal/the-train.md.
package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// sight bounds how many waiters, and how many started runs, one run is compared with.
	sight = 256
	// A run lapses once its checks have read nothing new for slower times as long as recent ones took in all.
	slower        = 3
	leastPatience = 10 * time.Second
	// firstPatience stands in for that until a check has passed.
	firstPatience = 2 * leastPatience
	// One that keeps reading new names lapses after so many times that wait.
	busyPatience = 10
)

// A Train is one tenant's. The zero value is empty. It is not safe for concurrent use.
type Train struct {
	Sharing
	line    []*rider // all of them, oldest run first
	started []*rider // in the order of their starts
	hurried []*rider // those whose workers are stopping, by compareHaste
	history history
	window  window
	probes  []*batch // oldest first
	// moreProbes than the parts of one batch may be checked at once.
	moreProbes int
	// rate is that of all changes, and hits that of those which failed checks have named.
	rate, hits badRate
	// blind says that the last batch to fail named none of its runs, or too few.
	blind  bool
	ticked time.Duration
	woken  []uint64
}

type rider struct {
	serial uint64
	*pb.Turn
	guess guess
	// asked has the changes without those of its checks.
	asked []uint32
	read  int // how many keys its own last Turn had

	// blocker keeps it from starting, or else from having the turn.
	blocker   *rider
	followers []*rider // that have had it as their blocker

	started, lapsed bool
	haste           haste
	began, advanced time.Duration // when its latest check did
	lastTurn        time.Duration // how long the one before this took
	early
	seat
	suspicion
}

// Hear takes a run's newest Turn. Answer follows.
func (t *Train) Hear(now time.Duration, serial uint64, turn *pb.Turn) {
	if turn.Step == pb.Turn_LEAVES {
		t.Leave(now, serial, false)
		return
	}
	at, found := t.find(serial)
	if !found {
		t.line = slices.Insert(t.line, at, &rider{serial: serial, asked: turn.Changes})
	}
	r := t.line[at]
	if turn.Step == pb.Turn_CHECKS && len(turn.Reads) != r.read {
		r.advanced = now
	}
	if turn.Step != pb.Turn_CHECKS && (!found || turn.Number != r.Number) {
		defer t.shunt(now)
	}
	if r.Turn, r.read = turn, len(turn.Reads); t.hearInBatch(now, r) {
		return
	}
	switch turn.Step {
	case pb.Turn_ASKS:
		t.standUp(now, r)
		t.review(now, r)
	case pb.Turn_WAITS:
		t.hearOfEarlyEnd(now, r)
		t.review(now, r)
	case pb.Turn_CHECKS:
		t.start(now, r)
		if t.hearOfCheck(r); turn.Settled {
			t.history.glimpse(turn)
		}
	case pb.Turn_PASSED:
		t.start(now, r)
		before := r.asked
		if r.batch != nil {
			before = r.Changes
		}
		t.history.add(turn, before, max(r.took, now-r.began))
		r.guess = guess{}
	}
	t.reviewFollowers(now, r)
}

// Answer returns what to say to a run's newest Turn.
func (t *Train) Answer(now time.Duration, serial uint64) *pb.Response {
	at, found := t.find(serial)
	if !found {
		return &pb.Response{}
	}
	switch r := t.line[at]; {
	case r.Step == pb.Turn_PASSED:
		return &pb.Response{}
	case r.Step == pb.Turn_CHECKS && r.recalled:
		return &pb.Response{NotYourTurn: true}
	case r.isAside():
		return t.answerAside(now, r)
	case r.Step == pb.Turn_CHECKS:
		return &pb.Response{NotYourTurn: r.spoiled || r.tooSoon}
	case r.blocker == nil:
		r.missed = r.missed || r.spoiled || r.withdrawn // that would be no news
		doomed := r.withdrawn && r.failed
		t.board(now, r, nil)
		if r.begin(now, r.batch != nil, nil); r.batch != nil {
			return &pb.Response{Ahead: &pb.Ahead{Own: r.Cargo, Passengers: cargoesOf(r.passengers())}}
		}
		r.withdrawn = doomed
		return &pb.Response{}
	default:
		ahead := t.sendAhead(now, r)
		return &pb.Response{NotYourTurn: true, Ahead: ahead}
	}
}

// begin notes that a run has been told to check, on top of some others.
func (r *rider) begin(now time.Duration, isAhead bool, basis []*rider) {
	r.began, r.advanced, r.lapsed, r.told, r.recalled = now, now, false, r.Number, false
	r.isAhead, r.basis, r.spoiled, r.withdrawn, r.ended, r.tooSoon = isAhead, basis, false, false, false, false
}

// standUp puts a run back in the line that asks for another turn. Those that waited for it and are older go first.
func (t *Train) standUp(now time.Duration, r *rider) {
	if !r.started {
		return
	}
	if r.Lost {
		t.history.forget(r.guess.like)
	}
	t.spoilThoseOn(r)
	t.stop(r)
	r.lastTurn = now - r.began
}

// startedTooSoon reports whether what the checks have really read shows that a run meets an earlier one, and lacks its changes.
func (t *Train) startedTooSoon(r *rider) bool {
	return slices.ContainsFunc(t.before(r), func(other *rider) bool {
		if other.lapsed || slices.Contains(r.basis, other) {
			return false
		} else if r.isAhead && r.blocker != nil { // it will wait for the other before it lands
			return !other.withdrawn && overlap(other.Changes, r.Reads)
		}
		return overlap(r.Changes, other.Reads) || overlap(other.Changes, r.Reads)
	})
}

// Leave takes a run out, if it is in.
func (t *Train) Leave(now time.Duration, serial uint64, landed bool) {
	at, found := t.find(serial)
	if !found {
		return
	}
	r := t.line[at]
	wasPassenger, checkedAlone := r.batch != nil && !r.leads(), (r.Step == pb.Turn_CHECKS || r.missed) && len(r.passengers()) == 0
	if !landed && checkedAlone && r.leads() && r.batch.probe {
		t.timeProbe(now, r)
	}
	resume := t.leaveBatch(now, r, landed)
	if landed {
		if t.clear(r); r.started {
			t.window.landed(r.took > 0 && !r.missed)
		}
	} else if t.spoilThoseOn(r) {
		t.window.narrow()
	}
	if !landed && checkedAlone {
		t.note(r, true)
	}
	t.line = slices.Delete(t.line, at, at+1)
	t.hurried = slices.DeleteFunc(t.hurried, func(other *rider) bool { return other == r })
	t.stop(r)
	resume()
	t.doubtNeighbours(now, r, landed)
	t.endSearch(now, r, landed)
	if t.reviewFollowers(now, r); !landed || !wasPassenger {
		t.shunt(now)
	}
}

// Admit gives a run the turn at once, whomever it meets.
func (t *Train) Admit(now time.Duration, serial uint64) {
	if at, found := t.find(serial); found {
		r := t.line[at]
		if r.isAside() {
			t.disband(now, r.batch)
		}
		t.start(now, r)
		r.blocker, r.admitted, t.woken = nil, true, append(t.woken, serial)
	}
}

// Tick lets the checks lapse that are overdue, and takes out those whose runs are gone.
// A check that has lapsed goes on, and its run may still land, but nobody waits for it.
func (t *Train) Tick(now time.Duration, gone func(serial uint64) bool) {
	t.excuseCrowding(now)
	t.tickBatches(now, gone)
	for _, r := range slices.Clone(t.started) {
		if gone(r.serial) {
			t.Leave(now, r.serial, false)
		} else if r.started && t.isOverdue(now, r) {
			if r.lapsed = true; t.spoilThoseOn(r) {
				t.window.narrow()
			}
			t.reviewFollowers(now, r)
		}
	}
	t.shunt(now)
}

func (t *Train) isOverdue(now time.Duration, r *rider) bool {
	waits := r.blocker != nil && r.Step == pb.Turn_WAITS && (r.ended || !r.isAhead || r.spoiled)
	idle := max(now-r.advanced, (now-r.began)/busyPatience)
	return !r.lapsed && !waits && idle > leastPatience && idle > t.patience(r)
}

func (t *Train) patience(r *rider) time.Duration {
	usual, known := t.history.length(r.Kind)
	if known {
		return max(slower*usual, 2*r.lastTurn)
	} else if !r.started {
		return firstPatience
	}
	// Each check that has lapsed may only be slow. So the next gets as long as the first has had.
	return max(firstPatience, 2*r.lastTurn, r.began-t.started[0].began)
}

// Woken returns the runs whose answers may have changed since it was last called.
func (t *Train) Woken() (serials []uint64) {
	serials, t.woken = t.woken, nil
	return serials
}

// Place returns where a run stands, counting from 1, and the run that it waits for. Each is zero if there is none.
// A run that is checking ahead does both.
func (t *Train) Place(serial uint64) (place int, waitsFor uint64, checking bool) {
	at, found := t.find(serial)
	if !found {
		return 0, 0, false
	}
	r := t.line[at]
	if r.blocker != nil {
		waitsFor = r.blocker.serial
	} else if r.batch != nil && !r.leads() {
		waitsFor = r.batch.runs[0].serial
	}
	if r.started {
		return slices.Index(t.started, r) + 1, waitsFor, r.blocker == nil || r.Step == pb.Turn_CHECKS
	}
	for _, other := range t.started {
		if other.serial > serial {
			at++
		}
	}
	return at + 1, waitsFor, r.isAside() && r.Step == pb.Turn_CHECKS
}

// Empty reports whether no run is in the train.
func (t *Train) Empty() bool { return len(t.line) == 0 }

func (t *Train) find(serial uint64) (at int, found bool) {
	return slices.BinarySearchFunc(t.line, serial, func(r *rider, serial uint64) int { return cmp.Compare(r.serial, serial) })
}

func (t *Train) start(now time.Duration, r *rider) {
	if !r.started {
		r.started, r.blocker, r.began, r.advanced = true, nil, now, now
		t.started, t.woken = append(t.started, r), append(t.woken, r.serial)
	}
}

func (t *Train) stop(r *rider) {
	if at := slices.Index(t.started, r); at >= 0 {
		t.started = slices.Delete(t.started, at, at+1)
	}
	r.started, r.lapsed, r.blocker, r.early = false, false, nil, early{}
}

// before returns the nearest of the runs that have started before one.
func (t *Train) before(r *rider) []*rider {
	if r.started {
		return last(t.started[:slices.Index(t.started, r)])
	}
	return last(t.started)
}

// review moves a run on as far as it may go, and has it follow what is then in its way. So a run that leaves wakes few others.
func (t *Train) review(now time.Duration, r *rider) {
	if r.admitted || r.isAside() {
		return
	}
	if r.guess = t.history.guess(r.Turn); r.ended && !r.withdrawn { // it is known what it reads
		r.guess = guess{knowsKind: true, knowsArea: true}
	}
	var blocker *rider
	if !r.started {
		blocker = t.nearestInLine(r)
	}
	if blocker == nil {
		blocker = t.startBehind(now, r, t.ahead(r))
	}
	if blocker != nil && blocker != r.blocker {
		blocker.followers = append(blocker.followers, r)
	}
	if r.blocker = blocker; r.started {
		t.woken = append(t.woken, r.serial)
	}
}

// startBehind starts a run if it can do anything behind some others. It returns the one whose news it needs next.
func (t *Train) startBehind(now time.Duration, r *rider, ahead []*rider) (blocker *rider) {
	if len(ahead) == 0 {
		t.start(now, r)
		r.advanced = now
		return nil
	}
	if r.started && (r.ended || len(ahead) < t.window.size()) {
		return ahead[len(ahead)-1]
	} else if r.started || !r.GoesAhead || !r.guess.replayable || len(ahead) >= t.window.size() {
		return ahead[0]
	} else if _, lacking := cargoOf(ahead); lacking != nil {
		return lacking
	} else if t.awaitsCompany(r) {
		return ahead[len(ahead)-1]
	}
	for _, other := range ahead {
		if other.tooSoon || other.Area == r.Area && !r.guess.knowsArea && !r.guess.readByAll { // that one will show what else it needs
			return other
		}
	}
	t.start(now, r)
	return ahead[len(ahead)-1]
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
			waited := !follower.started
			follower.blocker = nil
			if t.review(now, follower); waited && follower.started {
				changed = append(changed, follower)
			}
		}
	}
}

// nearestInLine returns an older run that has yet to start, and that a run meets.
func (t *Train) nearestInLine(r *rider) *rider {
	if r.haste != unhurried {
		at, _ := slices.BinarySearchFunc(t.hurried, r, compareHaste)
		return r.nearestOf(t.hurried[:at])
	}
	at, _ := t.find(r.serial)
	return cmp.Or(r.nearestOf(t.line[:at]), r.nearestOf(t.hurried))
}

func (r *rider) nearestOf(older []*rider) *rider {
	for _, other := range slices.Backward(last(older)) {
		if !other.started && !other.isAside() && r.meets(other) {
			return other
		}
	}
	return nil
}

// ahead returns the started runs that are to land before a run.
func (t *Train) ahead(r *rider) []*rider {
	return slices.DeleteFunc(slices.Clone(t.before(r)), func(other *rider) bool {
		return other.lapsed || !r.meets(other) && !slices.Contains(r.basis, other)
	})
}

func (r *rider) meets(other *rider) bool {
	// Until a check of some kind, or in some area, has shown what it reads, the others there let it.
	scouts := !r.guess.knowsKind || !r.guess.knowsArea && other.Area == r.Area
	alike := other.Kind == r.Kind && (scouts || r.guess.readByAll || other.guess.readByAll)
	// Runs that share checks form one line as soon as any has to wait, since a batch reads what all of its runs' checks would.
	queued := r.Shares && other.Shares && (r.offered != nil || other.offered != nil)
	return alike || queued || r.mayRead(other.Changes) || other.mayRead(r.Changes)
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
