package ledger

import (
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
)

// Large commits and shares
//
// One large commit can be much of what its tenant is due in a window. While the cluster is saturated, such a
// commit of a tenant that is within its share does not wait for holders: it goes past them, and they are aborted
// when it lands. Another tenant's holder that cannot spare an abort is killed, since the line for the token could not
// take them all. Only another tenant's share excuses a kill, so the commit's own tenant's holders do go to that line.

const (
	// A commit is large from this cost, and its tenant's large commits may wait until they are this part of its pace.
	largeCost, waitingPart = fewestLost, 1.0 / 7
	// A saturation counts once it has lasted this long, and until no run has started late for endedSaturation.
	lastingSaturation, endedSaturation = time.Second, 2 * time.Second
)

// waitingCost returns about what the commit of a run that waits would cost.
func waitingCost(request *pb.Request) float64 {
	if submit := request.GetSubmit(); submit != nil {
		return float64(Cost(submit.Commit))
	}
	wanted := request.GetReserve().GetWanted()
	if retry := request.GetRetry(); retry != nil {
		wanted = retry.Footprint
	}
	return float64(len(wanted.GetReads())+mutationWork*len(wanted.GetWrites())) / unitWork
}

// noteSaturation is called once in each guardPeriod.
func (l *Leader) noteSaturation() {
	if !l.leveller.Saturated(l.clock) || l.clock-l.lastLateStart > endedSaturation {
		l.unsaturated = l.clock
	}
}

// promoteLargeCommits lets large commits past holders, if waiting would cost their tenants a share.
func (l *Leader) promoteLargeCommits() {
	if l.clock-l.unsaturated < lastingSaturation {
		return
	}
	var large []*run
	costs := map[*tenant]float64{}
	for _, r := range l.waiting {
		if r.wait.cost >= largeCost && !r.wait.suspended && !l.leveller.Backlogged(l.clock, r.Tenant) {
			large, costs[r.tenant] = append(large, r), costs[r.tenant]+r.wait.cost
		}
	}
	for _, r := range large {
		if r.wait != nil && costs[r.tenant] >= waitingPart*r.tenant.pace.commits {
			r.promoted = true
			l.makeWay(r)
		}
	}
}

// makeWay removes what a promoted run waits for, unless that is another such run, or its own tenant's last attempt.
func (l *Leader) makeWay(r *run) {
	blocker, isFence := r.owner.Obstacle()
	if blocker == nil {
		return
	}
	switch other := l.state.runs.logged(blocker.Serial); {
	case other.promoted, !isFence && other.tenant == r.tenant && other.aborts >= limits.Attempts-1:
	case isFence || other.tenant == r.tenant || other.aborts < limits.Attempts-2:
		l.state.reservations.LetPass(r.owner)
	default:
		l.killRun(other, api.ReasonFairness, fmt.Sprintf(
			"Its reservation held back a large commit of tenant %s in a saturated cluster, and it had no aborts to spare. Run it again.", r.Tenant))
	}
}
