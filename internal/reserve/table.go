// Package reserve keeps the reservations by which a run that keeps losing gets to land.
//
// A reservation makes one promise: no commit changes a held key, unless this package lets it override the
// holder, and the holder is then told. Everything else here is scheduling. Validation never relies on who
// waits for whom, so a rule that lets someone pass can cost time but cannot make a wrong commit.
//
// What is held follows from the log and is the same on every sequencer (Hold, Release). Who waits is known
// only to the leader (Acquire, Ready), and is rebuilt after a failover as callers ask again: a place in line
// is a run's serial, so nobody loses theirs. The package has no clock, goroutine or random order.
package reserve

import (
	"iter"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/keys"
)

// TokenKey stands for the cluster's one token. It is waited for and held like any exclusive key.
const TokenKey keys.Key = 1

// An Owner is a run that holds keys or waits for them.
type Owner struct {
	// Serial orders owners by age, lowest first.
	Serial uint64
	// Aborts decides who gives way in a deadlock.
	Aborts uint32
	// Defers says that its attempt takes its footprint late. See Policy.Defers.
	Defers bool

	shared, exclusive []keys.Key
	token             bool
	wait              *wait
	dependents        []*Owner // those whose wait names this owner
}

// Held returns what the owner holds. Later changes leave the result as it is.
func (o *Owner) Held() (shared, exclusive []keys.Key) { return o.shared, o.exclusive }

// Count returns how many keys the owner holds. A nil owner holds none.
func (o *Owner) Count() int {
	if o == nil {
		return 0
	}
	return len(o.shared) + len(o.exclusive)
}

// A claim is a hold, or a fence: the mark by which a waiter keeps younger runs from taking a key first.
type claim struct {
	owner     *Owner
	exclusive bool
}

type lock struct {
	holders []claim
	fences  []claim // oldest owner first
}

// A Table holds every reservation. It is not safe for concurrent use.
type Table struct {
	policy Policy
	locks  map[keys.Key]*lock
	broad  []*Owner // holders of many keys
	ready  []*Owner // youngest first, when sorted
	sorted bool
	cohort *cohort
	now    time.Duration
	queued int    // waiters that are not in a cohort
	waits  uint64 // how many there have been
}

// NewTable returns an empty table with the default policy.
func NewTable() *Table { return &Table{policy: DefaultPolicy(), locks: map[keys.Key]*lock{}} }

// SetPolicy changes how waiters are scheduled.
func (t *Table) SetPolicy(policy Policy) { t.policy = policy }

// Len returns how many keys are held or waited for.
func (t *Table) Len() int { return len(t.locks) }

// Touches reports whether any of the keys is held or waited for. It is all that most commits pay.
func (t *Table) Touches(changed []keys.Key) bool {
	return slices.ContainsFunc(changed, func(key keys.Key) bool { return t.locks[key] != nil })
}

// HasLine reports whether writers are taking turns at a key: one holds it and another waits to.
func (t *Table) HasLine(key keys.Key) bool {
	l := t.locks[key]
	return l != nil && slices.ContainsFunc(l.holders, func(c claim) bool { return c.exclusive }) &&
		slices.ContainsFunc(l.fences, func(c claim) bool { return c.exclusive && c.owner.wait.purpose == Start })
}

// Holds reports whether the owner holds a key, in either way.
func (t *Table) Holds(o *Owner, key keys.Key) bool {
	l := t.locks[key]
	return l != nil && slices.ContainsFunc(l.holders, func(c claim) bool { return c.owner == o })
}

// Holders yields those who hold a key. The table must not change meanwhile.
func (t *Table) Holders(key keys.Key) iter.Seq[*Owner] {
	return func(yield func(*Owner) bool) {
		if l := t.locks[key]; l != nil {
			for _, c := range l.holders {
				if !yield(c.owner) {
					return
				}
			}
		}
	}
}

// Hold records that the owner holds more keys, none of which it held before.
func (t *Table) Hold(o *Owner, shared, exclusive []keys.Key) {
	wasBroad := o.broad()
	for _, key := range shared {
		l := t.lock(key)
		l.holders = append(l.holders, claim{o, false})
	}
	for _, key := range exclusive {
		l := t.lock(key)
		l.holders = append(l.holders, claim{o, true})
		o.token = o.token || key == TokenKey
	}
	o.shared, o.exclusive = append(o.shared, shared...), append(o.exclusive, exclusive...)
	if o.broad() && !wasBroad {
		t.broad = append(t.broad, o)
	}
}

// Release drops all that the owner holds.
func (t *Table) Release(o *Owner) {
	if o.broad() {
		t.releasedBroad(o)
	}
	for _, held := range [][]keys.Key{o.shared, o.exclusive} {
		for _, key := range held {
			l := t.locks[key]
			l.holders = without(l.holders, o)
			t.tidy(key, l)
		}
	}
	o.shared, o.exclusive, o.token = nil, nil, false
	t.wakeDependents(o)
}

func (t *Table) lock(key keys.Key) *lock {
	l := t.locks[key]
	if l == nil {
		l = &lock{}
		t.locks[key] = l
	}
	return l
}

func (t *Table) tidy(key keys.Key, l *lock) {
	if len(l.holders)+len(l.fences) == 0 {
		delete(t.locks, key)
	}
}

func without(claims []claim, o *Owner) []claim {
	return slices.DeleteFunc(claims, func(c claim) bool { return c.owner == o })
}

func remove(owners []*Owner, o *Owner) []*Owner {
	return slices.DeleteFunc(owners, func(other *Owner) bool { return other == o })
}
