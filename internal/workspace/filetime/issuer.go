package filetime

import (
	"sync"
	"time"
)

// Step is the least distance between two stored times, which are even, and between two times of writes, which are odd.
// So no branch's write has the time of a commit, on whichever worker that was made.
const Step = 2

// Stored returns the first time from ns on that a commit may store.
func Stored(ns int64) int64 { return (ns + 1) &^ 1 }

// An Issuer gives no two writes on a worker the same time, and so none that share a cache, unless the clock is set back
// by more than maxSkew. It is safe for concurrent use.
type Issuer struct {
	// Sleep lets time pass on the clock whose readings are issued.
	Sleep func(time.Duration)

	mu   sync.Mutex
	last int64
	// renames has the hashes of the latest renames, and of those before them.
	renames [2]map[uint64]uint64
}

// issue returns the first free time from ns on. A nil Issuer takes every time to be free.
func (i *Issuer) issue(ns int64) int64 {
	if i == nil {
		return ns | 1
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.last += Step; i.last < ns || i.last > ns+maxSkew {
		i.last = ns
	}
	i.last |= 1
	return i.last
}

// Await returns once the clock has come from now to ns. It waits a second at most, since only a clock that was set
// back needs more. A nil Issuer serves no program, and does not wait.
func (i *Issuer) Await(now, ns int64) {
	if i != nil && ns > now {
		i.Sleep(min(time.Duration(ns-now), time.Second+time.Duration(arrivalRoom)))
	}
}
