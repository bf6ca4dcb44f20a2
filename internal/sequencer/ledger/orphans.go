package ledger

import (
	"fmt"
	"maps"
	"time"
)

const (
	// restartTimeout is how long an orphan waits with no gateway that has its request, or with no worker up.
	restartTimeout = 15 * time.Second
	// longestWaitForRoom is how long it waits while a gateway offers it to workers that turn it away.
	longestWaitForRoom = 10 * time.Minute
)

// offers remembers when each orphan was last being offered to workers, by serial.
type offers map[uint64]time.Duration

// noteOffer records that a gateway has asked for an orphan, as it does before each worker that it tries.
func (rm *runManager) noteOffer(r *run) {
	if rm.state.leases.workers > 0 {
		rm.offers[r.Serial] = rm.clock
	}
}

func (o offers) forgetOld(now time.Duration) {
	maps.DeleteFunc(o, func(_ uint64, at time.Duration) bool { return now-at >= restartTimeout })
}

// expireOrphan reports whether it killed a run for which no worker came.
func (rm *runManager) expireOrphan(r *run) bool {
	if !r.orphaned {
		return false
	}
	limit := restartTimeout
	if _, offered := rm.offers[r.Serial]; offered {
		limit = longestWaitForRoom
	}
	age := rm.state.ageOf(r)
	if age < limit {
		return false
	}
	rm.killLost(r, fmt.Sprintf("was lost, and no worker started the run again within %v", age.Truncate(time.Second)))
	return true
}
