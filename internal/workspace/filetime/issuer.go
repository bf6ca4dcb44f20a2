package filetime

import (
	"sync"

	"github.com/tidwall/btree"
)

// Step is the least distance between two stored times, which are even, and between two times of writes, which are odd.
// So no branch's write has the time of a commit, on whichever worker that was made.
const Step = 2

// maxAhead bounds an Issuer's memory to about 16 MB.
const maxAhead = 1 << 20

// Stored returns the first time from ns on that a commit may store.
func Stored(ns int64) int64 { return (ns + 1) &^ 1 }

// An Issuer gives no two writes on a worker the same time, and so none that share a cache. It forgets a time only if
// maxAhead nearer ones are still in the future, or if the clock is set back by more than two minutes.
// It is safe for concurrent use, and the zero Issuer is ready.
type Issuer struct {
	mu sync.Mutex
	// Every time that was issued is before floor, or in ahead.
	floor int64
	ahead btree.Set[int64]
	// renames has the hashes of the latest renames, and of those before them.
	renames [2]map[uint64]uint64
}

// issue returns the first free time from ns on. A nil Issuer takes every time to be free.
func (i *Issuer) issue(now, ns int64) int64 {
	if i == nil {
		return ns
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.floor < now || i.floor > now+2*maxLead {
		i.floor = now | 1
	}
	for first, found := i.ahead.Min(); found && first < i.floor; first, found = i.ahead.Min() {
		i.ahead.PopMin()
	}
	issued := max(ns|1, i.floor)
	isAhead := issued > i.floor
	for i.ahead.Contains(issued) {
		issued += Step
	}
	if !isAhead {
		i.floor = issued + Step
		return issued
	}
	i.ahead.Insert(issued)
	if i.ahead.Len() > maxAhead {
		i.ahead.PopMax()
	}
	return issued
}
