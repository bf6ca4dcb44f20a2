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

func (l *Leader) kill(kill *pb.Kill) *pb.Response {
	if kill.Run != "" {
		response := &pb.Response{Status: pb.Response_ENDED}
		if r := l.state.runs.byID(kill.Run); r != nil && (kill.Tenant == "" || kill.Tenant == r.Tenant) {
			response.Receipt = l.killRun(r, api.ReasonKill, killedOnRequest)
		}
		return response
	}
	t := l.state.tenants[kill.Tenant]
	if t == nil {
		return invalid(fmt.Errorf("there is no tenant %q", kill.Tenant))
	}
	return &pb.Response{Runs: l.killOldest(t)}
}

// killedPart reports whether a call is to kill more runs than fit a batch. If so it has ended some, and will be decided again.
// None of the tenant's commits lands meanwhile, or those that waited for the first to go would be let through by the kill.
func (l *Leader) killedPart(c *call) bool {
	kill := c.request.GetKill()
	if kill == nil || kill.Run != "" {
		return false
	}
	t := l.state.tenants[kill.Tenant]
	if t == nil {
		return false
	} else if t.live <= killedAtOnce || c.request.Fence != nil && l.state.passFence(c.request.Fence) != nil {
		t.killedBelow = 0
		return false
	}
	l.killOldest(t)
	l.enqueue(Call{c, place{work: flushWork}})
	return true
}

func (l *Leader) killOldest(t *tenant) (killed []*api.LiveRun) {
	for r := range l.state.runs.from(t.killedBelow) {
		if t.live == 0 || len(killed) == killedAtOnce {
			break
		} else if r.tenant == t {
			killed, t.killedBelow = append(killed, &api.LiveRun{Id: r.Run, Tenant: r.Tenant, Worker: r.Node}), r.Serial
			l.killRun(r, api.ReasonKill, killedOnRequest)
		}
	}
	if t.live == 0 {
		t.killedBelow = 0
	}
	return killed
}
