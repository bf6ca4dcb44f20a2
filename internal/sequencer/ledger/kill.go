package ledger

import (
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	killedOnRequest = "It was killed on request. Nothing that it did was kept."
	// killedAtOnce bounds the runs that a kill ends in one batch, and so those that its answer lists.
	killedAtOnce = 1 << 12
)

func (rm *runManager) kill(kill *pb.Kill) *pb.Response {
	if kill.Run != "" {
		response := &pb.Response{Status: pb.Response_ENDED}
		if r := rm.state.runs.byID(kill.Run); r != nil && (kill.Tenant == "" || kill.Tenant == r.Owner()) {
			response.Receipt = rm.killRun(r, api.ReasonKill, killedOnRequest)
		}
		return response
	}
	t := rm.state.tenants[kill.Tenant]
	if t == nil {
		return invalid(fmt.Errorf("there is no tenant %q", kill.Tenant))
	}
	return &pb.Response{Runs: rm.killOldest(t)}
}

// killedPart reports whether a call is to kill more runs than fit a batch. If so it has ended some, and will be decided again.
// None of the tenant's commits lands meanwhile, or those that waited for the first to go would be let through by the kill.
func (rm *runManager) killedPart(c *call) bool {
	kill := c.request.GetKill()
	if kill == nil || kill.Run != "" {
		return false
	}
	t := rm.state.tenants[kill.Tenant]
	if t == nil {
		return false
	} else if t.live-t.operators <= killedAtOnce || c.request.Fence != nil && rm.state.passFence(c.request.Fence) != nil {
		t.killedBelow = 0
		return false
	}
	rm.killOldest(t)
	rm.enqueue(Call{c, place{work: flushWork}})
	return true
}

func (rm *runManager) killOldest(t *tenant) (killed []*api.LiveRun) {
	for r := range rm.state.runs.between(t.killedBelow, rm.state.runs.nextSerial) {
		if t.live == t.operators || len(killed) == killedAtOnce {
			break
		} else if r.Owner() == t.Name {
			killed, t.killedBelow = append(killed, &api.LiveRun{Id: r.Run, Tenant: r.Tenant, Worker: r.Node}), r.Serial
			rm.killRun(r, api.ReasonKill, killedOnRequest)
		}
	}
	if t.live == t.operators {
		t.killedBelow = 0
	}
	return killed
}
