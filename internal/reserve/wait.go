package reserve

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/keys"
)

// Waiting
//
// A waiter sleeps on one other owner: the first that it found in its way. When that one releases, is granted
// or leaves, the waiter becomes ready and its caller asks again. A line on one key is thus a chain in which
// each sleeps on the one before, so a release wakes one waiter however long the line is.
//
// A waiter fences each key that has blocked it. Fences pile up until nothing younger can get in its way, so
// everyone is served in the end. Keys that never blocked it stay open, which keeps one long wait from spreading.
// But some of a wide writer's keys would always be taken again before the rest came free, so it fences them all.

// A Purpose says what a request is for.
type Purpose uint8

const (
	// Start takes a footprint before an attempt begins. The owner holds nothing.
	Start Purpose = iota
	// Extend takes more keys during an attempt.
	Extend
	// Commit changes the Exclusive keys. It takes no time, so only holders are in its way.
	Commit
)

// A Request lists keys that its owner does not hold yet, or that it would change.
type Request struct {
	Purpose           Purpose
	Shared, Exclusive []keys.Key
}

type wait struct {
	purpose Purpose
	since   time.Duration
	number  uint64 // in order of joining the queue
	fenced  []keys.Key
	obstacle
	place       int // among its blocker's dependents
	ready       bool
	closesAll   bool     // it fences every key that it would write
	behindBroad bool     // it cannot go before some broad holder ends
	inCohort    bool     // it waits for its cohort to start
	passFences  bool     // its cohort has started
	barges      bool     // a fence had it in a deadlock
	overrides   []*Owner // holders that had it in a deadlock
}

type obstacle struct {
	blocker *Owner
	key     keys.Key
	fence   bool
}

// Acquire reports whether the owner may go ahead now. If so the caller must Hold the keys or commit, and
// then call Leave. If not, the owner waits, and Ready returns it when it is worth asking again.
// The table keeps no reference to the request.
func (t *Table) Acquire(o *Owner, request Request) bool {
	if o.token {
		return true
	}
	if o.wait != nil && o.wait.purpose != request.Purpose {
		t.Leave(o)
	}
	if o.wait == nil {
		o.wait = &wait{purpose: request.Purpose, since: t.now}
		t.enqueue(o.wait)
	}
	if o.wait.inCohort {
		return false
	}
	previous := o.wait.obstacle
	t.detach(o)
	broad := len(o.shared)+len(request.Shared) >= BroadKeys
	found, exclusive := t.firstObstacle(o, request, broad)
	if broad && t.joinCohort(o, request, found) {
		return false
	}
	if found.blocker == nil {
		return true
	}
	t.sleep(o, found, exclusive)
	if t.policy.CloseAll && o.Defers && !o.wait.closesAll && len(request.Exclusive) >= BroadKeys {
		o.wait.closesAll = true
		for _, key := range request.Exclusive {
			t.fence(o, key, true)
		}
	}
	// Callers ask again every few seconds, and only a new link can close a cycle.
	if found == previous || !t.breakCycle(o) {
		t.noteBroad(o)
	}
	return false
}

// Leave ends the owner's wait, if it has one.
func (t *Table) Leave(o *Owner) {
	w := o.wait
	if w == nil {
		return
	}
	if w.inCohort {
		t.cohort.members = remove(t.cohort.members, o)
	} else {
		t.dequeue(w)
	}
	t.detach(o)
	t.unfence(o)
	o.wait = nil
}

// Ready returns the oldest owner whose obstacle has gone, or nil.
func (t *Table) Ready() *Owner {
	if !t.sorted {
		slices.SortFunc(t.ready, func(a, b *Owner) int { return cmp.Compare(b.Serial, a.Serial) })
		t.sorted = true
	}
	for len(t.ready) > 0 {
		last := len(t.ready) - 1
		o := t.ready[last]
		t.ready[last], t.ready = nil, t.ready[:last]
		if o.wait != nil && o.wait.ready {
			o.wait.ready = false
			return o
		}
	}
	return nil
}

// Blocker returns whom the owner waits for and on which key. It returns nil for one that waits for its cohort.
func (o *Owner) Blocker() (*Owner, keys.Key) {
	if o == nil || o.wait == nil {
		return nil, 0
	}
	return o.wait.blocker, o.wait.key
}

// Obstacle returns whom a waiter sleeps on, if anyone, and whether that is only another waiter's fence.
func (o *Owner) Obstacle() (blocker *Owner, isFence bool) {
	if !o.Waits() {
		return nil, false
	}
	return o.wait.blocker, o.wait.fence
}

func (t *Table) firstObstacle(o *Owner, request Request, broad bool) (found obstacle, exclusive bool) {
	for _, key := range request.Shared {
		if found = t.obstacleAt(o, key, false, broad); found.blocker != nil {
			return found, false
		}
	}
	for _, key := range request.Exclusive {
		if found = t.obstacleAt(o, key, true, broad); found.blocker != nil {
			return found, true
		}
	}
	return obstacle{}, false
}

// obstacleAt prefers the nearest fence ahead of the owner, and then a broad holder, which will last longest.
func (t *Table) obstacleAt(o *Owner, key keys.Key, exclusive, broad bool) obstacle {
	l := t.locks[key]
	if l == nil {
		return obstacle{}
	}
	if w := o.wait; w.purpose != Commit && !w.barges {
		for _, c := range slices.Backward(l.fences[:l.place(o)]) {
			if (exclusive || c.exclusive) && !t.passes(o, broad, c.owner.wait) {
				return obstacle{c.owner, key, true}
			}
		}
	}
	var holder *Owner
	for _, c := range slices.Backward(l.holders) {
		if c.owner == o || !exclusive && !c.exclusive || !c.owner.token && slices.Contains(o.wait.overrides, c.owner) {
			continue
		}
		if c.owner.broad() {
			return obstacle{c.owner, key, false}
		}
		holder = cmp.Or(holder, c.owner)
	}
	return obstacle{holder, key, false}
}

// place returns how many of the lock's fences are older than the owner.
func (l *lock) place(o *Owner) int {
	i, _ := slices.BinarySearchFunc(l.fences, o.Serial, func(c claim, serial uint64) int {
		return cmp.Compare(c.owner.Serial, serial)
	})
	return i
}

func (t *Table) sleep(o *Owner, found obstacle, exclusive bool) {
	w, blocker := o.wait, found.blocker
	w.obstacle, w.place = found, len(blocker.dependents)
	blocker.dependents = append(blocker.dependents, o)
	t.fence(o, found.key, exclusive)
}

func (t *Table) fence(o *Owner, key keys.Key, exclusive bool) {
	w, l := o.wait, t.lock(key)
	if i := l.place(o); i == len(l.fences) || l.fences[i].owner != o {
		l.fences = slices.Insert(l.fences, i, claim{o, exclusive})
		w.fenced = append(w.fenced, key)
	}
}

// noteBroad records whether a waiter is behind a broad holder. If it newly is, those behind it may pass.
func (t *Table) noteBroad(o *Owner) {
	w := o.wait
	was, blocker := w.behindBroad, w.blocker
	w.behindBroad = !w.fence && blocker.broad() || blocker.wait != nil && blocker.wait.behindBroad
	if w.behindBroad && !was {
		t.wakeDependents(o)
	}
}

func (t *Table) detach(o *Owner) {
	w := o.wait
	if w.blocker != nil {
		dependents := w.blocker.dependents
		last := len(dependents) - 1
		dependents[last].wait.place = w.place
		dependents[w.place] = dependents[last]
		dependents[last], w.blocker.dependents = nil, dependents[:last]
	}
	w.obstacle, w.ready = obstacle{}, false
}

func (t *Table) unfence(o *Owner) {
	if len(o.wait.fenced) == 0 {
		return
	}
	for _, key := range o.wait.fenced {
		l := t.locks[key]
		i := l.place(o)
		l.fences = slices.Delete(l.fences, i, i+1)
		t.tidy(key, l)
	}
	o.wait.fenced = nil
	t.wakeDependents(o)
}

func (t *Table) wake(o *Owner) {
	t.detach(o)
	o.wait.ready = true
	t.ready, t.sorted = append(t.ready, o), false
}

func (t *Table) wakeDependents(o *Owner) {
	for len(o.dependents) > 0 {
		t.wake(o.dependents[len(o.dependents)-1])
	}
}

// Waits reports whether the owner is in line. A nil owner is not.
func (o *Owner) Waits() bool { return o != nil && o.wait != nil }
