// Package reservation keeps the reservations by which a run that keeps losing gets to land.
//
// A reservation makes one promise: no commit changes a held key, unless this package lets it override the
// holder, and the holder is then told. Everything else here is scheduling. Validation never relies on who
// waits for whom, so a rule that lets someone pass can cost time but cannot make a wrong commit.
//
// What is held follows from the log and is the same on every sequencer (Hold, Release). Who waits is known
// only to the leader (Acquire, Ready), and is rebuilt after a failover as callers ask again.
// The package has no clock, goroutine or random order. journal/landing-any-mix.md has the reasons for its rules.
package reservation

import (
	"iter"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// TokenKey stands for the cluster's one token. It is waited for and held like any exclusive key.
const TokenKey keys.Key = 1

// An Owner is a run that holds keys or waits for them.
type Owner struct {
	// Serial orders owners by age, lowest first.
	Serial uint64
	// Aborts decides who gives way in a deadlock.
	Aborts uint32
	// Yields says that its attempt is below the level All. What it holds gives way to others, as wait.go describes.
	Yields bool
	// ByAge says that its attempt is running, and holds its reads as age.go describes.
	ByAge bool
	// Fork is the version at which the work of its attempt began.
	Fork uint64
	// Length is how long its first attempt lasted, if that is known.
	Length time.Duration
	// Extended is how old its attempt was when it last got more keys. Only a leader sets it.
	Extended time.Duration

	shared, exclusive []keys.Key
	token             bool
	// The table's count of tickets, and its clock, when it began to hold reads.
	granted uint64
	since   time.Duration

	// ticket orders readers and writers by when they came. It lasts, with the intents, until the run ends.
	ticket     uint64
	intents    []keys.Key
	ahead      bool // it runs again without waiting for the readers of what it will change
	wait       *wait
	dependents []*Owner // those whose wait names this owner
	node       forestNode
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

type lock struct {
	readers, writers []*Owner  // hold it shared, and exclusively
	intents          []*Owner  // are going to change it, in order of ticket
	line             []*Owner  // wait for its writers to let go, oldest first
	batch            *batch    // of the readers that wait for it together
	overlap          int       // how many have held it shared since it last had no reader
	oneReader        [1]*Owner // room for readers, of which most locks have one
}

// A Table holds every reservation. It is not safe for concurrent use.
type Table struct {
	policy   Policy
	locks    lockMap
	ready    readyQueue
	batches  []*batch
	now      time.Duration
	tickets  uint64
	meetings meetings

	readClaims, writeClaims claimants
}

// NewTable returns an empty table with the default policy.
func NewTable() *Table {
	return &Table{policy: DefaultPolicy(), locks: lockMap{slots: make([]lockSlot, fewestSlots)}, readClaims: claimants{}, writeClaims: claimants{}}
}

// SetPolicy changes how waiters are scheduled.
func (t *Table) SetPolicy(policy Policy) { t.policy = policy }

// Len returns how many keys are held or waited for.
func (t *Table) Len() int { return t.locks.count }

// Touches reports whether any of the keys is held. It is all that most commits pay.
func (t *Table) Touches(changed []keys.Key) bool {
	return slices.ContainsFunc(changed, func(key keys.Key) bool {
		l := t.locks.get(key)
		return l != nil && len(l.readers)+len(l.writers) > 0
	})
}

// HasWriter reports whether anyone holds a key exclusively.
func (t *Table) HasWriter(key keys.Key) bool {
	return t.locks.get(key) != nil && len(t.locks.get(key).writers) > 0
}

// Holds reports whether the owner holds a key, in either way.
func (t *Table) Holds(o *Owner, key keys.Key) bool {
	l := t.locks.get(key)
	return l != nil && (slices.Contains(l.writers, o) || slices.Contains(l.readers, o))
}

// Holders yields those who hold a key. The table must not change meanwhile.
func (t *Table) Holders(key keys.Key) iter.Seq[*Owner] {
	return func(yield func(*Owner) bool) {
		l := t.locks.get(key)
		if l == nil {
			return
		}
		for _, holders := range [...][]*Owner{l.readers, l.writers} {
			for _, o := range holders {
				if !yield(o) {
					return
				}
			}
		}
	}
}

// Hold records that the owner holds more keys, none of which it held before.
func (t *Table) Hold(o *Owner, shared, exclusive []keys.Key) {
	if len(o.shared) == 0 {
		if o.granted, o.since = t.tickets, t.now; o.Waits() && o.wait.admitted {
			o.granted = o.ticket // however late it starts, it belongs to its batch
		}
	}
	t.locks.load(shared)
	for _, key := range shared {
		l := t.lock(key)
		l.overlap++
		l.readers = append(l.readers, o)
	}
	for _, key := range exclusive {
		l := t.lock(key)
		l.writers = append(l.writers, o)
		o.token = o.token || key == TokenKey
	}
	o.shared, o.exclusive = append(o.shared, shared...), append(o.exclusive, exclusive...)
}

// Release ends the owner's attempt: it drops all that it holds or waits for. Its intents stay for the next.
func (t *Table) Release(o *Owner) {
	t.Leave(o)
	t.locks.load(o.shared)
	t.locks.load(o.exclusive)
	for _, key := range o.shared {
		t.update(key, func(l *lock) {
			if l.readers = without(l.readers, o); len(l.readers) == 0 {
				l.overlap = 0
			}
		})
	}
	for _, key := range o.exclusive {
		t.update(key, func(l *lock) { l.writers = without(l.writers, o) })
	}
	o.shared, o.exclusive, o.token = nil, nil, false
	o.ByAge, o.Extended = false, 0
	t.wakeDependents(o)
}

func (t *Table) lock(key keys.Key) *lock { return t.locks.make(key) }

// update takes something out of a key's lock, and drops the lock if that was all.
func (t *Table) update(key keys.Key, change func(*lock)) {
	l := t.locks.get(key)
	if change(l); len(l.readers)+len(l.writers)+len(l.intents)+len(l.line) == 0 && l.batch == nil {
		t.locks.remove(key)
	}
}

func without(owners []*Owner, o *Owner) []*Owner {
	if i := slices.Index(owners, o); i >= 0 {
		return removeAt(owners, i)
	}
	return owners
}

// removeAt moves the shorter side. A popular key has thousands of holders or waiters, and the oldest mostly leave first.
func removeAt(owners []*Owner, i int) []*Owner {
	if i >= len(owners)/2 {
		return slices.Delete(owners, i, i+1)
	}
	copy(owners[1:], owners[:i])
	owners[0] = nil
	return owners[1:]
}
