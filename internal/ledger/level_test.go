package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/pb"
)

// backlogged starts runs of two tenants that have waited for their turns, lets them work for a second,
// and lands the first tenant's until the second is behind.
func backlogged(t *testing.T, options Options) (c *cluster, ahead, behind []*agent) {
	c = newCluster(t, options)
	runs := map[string][]*agent{}
	for i := range 20 {
		for _, tenant := range []string{"ahead", "behind"} {
			if i == 0 {
				c.setTenant(&api.Tenant{Name: tenant})
			}
			request := c.acceptance(tenant, fmt.Sprint(tenant, i))
			accept := request.GetAccept()
			accept.BacklogMs = 1000
			a := &agent{cluster: c, tenant: tenant, attempt: &pb.Attempt{Run: accept.Run, Incarnation: accept.Incarnation}}
			runs[tenant] = append(runs[tenant], a.began(c.send(request)))
		}
	}
	c.pass(time.Second)
	for _, a := range runs["ahead"][:5] {
		a.submit(nil).commits()
	}
	return c, runs["ahead"][5:], runs["behind"]
}

// held submits a commit that the leveller takes, and asks again as a worker does.
func (a *agent) held(path string) *answer {
	a.Helper()
	a.submit(nil, create(path)).is(pb.Response_WAITING)
	return a.submit(nil, create(path)).waits()
}

func TestACommitWaitsForATenantThatIsBehindAndIsValidatedAgain(t *testing.T) {
	c, ahead, behind := backlogged(t, Options{})
	stale, current := ahead[0].held("a"), ahead[1].held("b")
	c.start("prompt").submit(nil, create("a")).commits()
	c.pass(300 * time.Millisecond)
	current.waits()
	behind[0].submit(nil).commits()
	stale.is(pb.Response_CONFLICT)
	receipt := current.commits()
	same(t, receipt.ParkedUs, 300_000)
	same(t, receipt.LevelledUs, 300_000)
}

func TestACommitIsHeldNoLongerThanItsTenantsRunsLast(t *testing.T) {
	c, ahead, _ := backlogged(t, Options{})
	killed, patient := ahead[0].held("a"), ahead[1].held("b")
	c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: ahead[0].attempt.Run}}})
	same(t, killed.is(pb.Response_ENDED).Receipt.Outcome, api.Killed)
	c.pass(time.Second)
	patient.commits()
}

func TestNothingIsHeldThatOthersMayWaitFor(t *testing.T) {
	_, ahead, _ := backlogged(t, Options{})
	ahead[0].holding(nil, files("a")).submit(nil, create("a")).commits()
}

func TestFirstComeFirstServedHoldsNothing(t *testing.T) {
	_, ahead, _ := backlogged(t, Options{FirstComeFirstServed: true})
	ahead[0].submit(nil).commits()
}
