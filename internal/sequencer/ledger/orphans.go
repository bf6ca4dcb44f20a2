package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// restartPatience is how long an orphan waits with no gateway that has its request, or with no worker up.
	restartPatience = 15 * time.Second
	// longestWaitForRoom is how long it waits while a gateway offers it to workers that turn it away.
	longestWaitForRoom = 10 * time.Minute
)

// offers remembers when each orphan was last being offered to workers, by serial.
type offers map[uint64]time.Duration

// noteOffer records that a gateway has asked for an orphan, as it does before each worker that it tries.
func (l *Leader) noteOffer(r *run) {
	if slices.ContainsFunc(l.state.config.Nodes, func(node *pb.Node) bool { return node.Role == roleWorker && !node.Lost }) {
		l.offers[r.Serial] = l.clock
	}
}

func (o offers) forgetOld(now time.Duration) {
	maps.DeleteFunc(o, func(_ uint64, at time.Duration) bool { return now-at >= restartPatience })
}

// expireOrphan reports whether it killed a run for which no worker came.
func (l *Leader) expireOrphan(r *run) bool {
	if !r.orphaned {
		return false
	}
	limit := restartPatience
	if _, offered := l.offers[r.Serial]; offered {
		limit = longestWaitForRoom
	}
	if r.age < limit {
		return false
	}
	l.killLost(r, fmt.Sprintf("was lost, and no worker started the run again within %v", r.age.Truncate(time.Second)))
	return true
}
