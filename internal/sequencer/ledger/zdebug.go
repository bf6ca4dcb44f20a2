package ledger

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
	"time"
)

func (l *Leader) ZLocked(key uint64) bool { return l.state.reservations.ZLocked(key) }
func (l *Leader) ZLanded(d time.Duration, first bool) {
	if first {
		l.scheduler.parking.Lasted(d)
	}
	l.scheduler.parking.Landed(false)
}

var zRV = reservation.Knob("RV", 1)

func zRival(c *pb.Commit) int {
	if zRV > 0 && len(c.Mutations) >= 100 {
		return 0
	}
	return len(c.Reads)
}
