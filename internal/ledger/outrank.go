package ledger

import (
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
)

// Large commits and shares
//
// One large commit can be much of what its tenant is due in a window. While the cluster is saturated, such a
// commit of a tenant that is within its share does not wait for holders: it goes past them, and they are aborted
// when it lands. A sixth attempt cannot be aborted. It is killed only if it is another tenant's, and only once
// the commits that wait are so much of the tenant's demand that it has no more than the promised part left.

const (
	// A commit is large from this cost, and its tenant's large commits may wait until they are this part of its pace.
	largeCost, waitingPart = fewestLost, 1.0 / 7
	promisedPart           = 0.8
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

// promoteLargeCommits lets large commits past holders, if waiting would cost their tenants a share.
func (l *Leader) promoteLargeCommits() {
	for _, t := range l.state.tenants {
		t.waitingCost = 0
	}
	if !l.saturated() {
		return
	}
	var large []*run
	costs := map[*tenant]float64{}
	for _, r := range l.waiting {
		if !r.owner.Waits() || !l.modest(r.tenant) {
			continue
		}
		if r.tenant.waitingCost += max(r.wait.cost, 1); r.wait.cost >= largeCost {
			large, costs[r.tenant] = append(large, r), costs[r.tenant]+r.wait.cost
		}
	}
	for _, r := range large {
		if r.owner.Waits() && costs[r.tenant] >= waitingPart*r.tenant.pace.commits {
			l.waitAs(r, promoted)
			l.makeWay(r)
		}
	}
}

// makeWay removes what a promoted run waits for, unless that is another such run, or a last attempt that it can wait out.
func (l *Leader) makeWay(r *run) {
	blocker, isFence := r.owner.Obstacle()
	if blocker == nil {
		return
	}
	switch other, t := l.state.runs.logged(blocker.Serial), r.tenant; {
	case other.state == promoted:
	case isFence || other.aborts < limits.Attempts-1:
		l.state.reservations.LetPass(r.owner)
	case other.tenant != t && t.pace.cost < promisedPart*(t.pace.cost+t.waitingCost):
		l.killRun(other, api.ReasonFairness, fmt.Sprintf(
			"Its reservation held back a large commit that tenant %s needed for its share, and it had no aborts to spare. Run it again.", r.Tenant))
	}
}
