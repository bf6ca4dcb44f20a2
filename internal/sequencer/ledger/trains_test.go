package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// turn speaks for a run that meets every other. Its steps are numbered in their usual order.
func (a *agent) turn(step pb.Turn_Step) *answer {
	turn := &pb.Turn{Step: step, Number: uint32(step) + 1, Changes: []uint32{1}, Reads: []uint32{1}}
	return a.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}})
}

func (a *answer) hasTurn(want bool) { a.Helper(); same(a.TB, !a.ok().NotYourTurn, want) }

func (a *agent) described() *api.LiveRun {
	return a.send(&pb.Request{Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: a.attempt.Run}}}).ok().Runs[0]
}

func TestATurnPassesOnHoweverItsRunEnds(t *testing.T) {
	for name, end := range map[string]func(*agent){
		"it lands":  func(a *agent) { a.submit(nil, put("f")).commits() },
		"it leaves": func(a *agent) { a.turn(pb.Turn_LEAVES).ok() },
		"it is killed": func(a *agent) {
			a.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: a.attempt.Run}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			first, second := c.start("first"), c.start("second")
			first.turn(pb.Turn_ASKS).hasTurn(true)
			second.turn(pb.Turn_ASKS).hasTurn(false)
			wait := second.turn(pb.Turn_WAITS).waits()
			live := second.described()
			same(t, [3]any{live.State, live.Place, live.WaitsFor}, [3]any{"waiting", uint32(2), "first"})
			end(first)
			wait.hasTurn(true)
		})
	}
}

func TestTenantsHaveTrainsOfTheirOwn(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{Name: "red", Weight: 1})
	c.start("first").turn(pb.Turn_ASKS).hasTurn(true)
	c.startAs("red", "second").turn(pb.Turn_ASKS).hasTurn(true)
}

func TestALateTurnPutsNobodyBackInTheTrain(t *testing.T) {
	c := newCluster(t, Options{})
	first := c.start("first")
	first.turn(pb.Turn_LEAVES).ok()
	first.turn(pb.Turn_CHECKS).ok()
	c.start("second").turn(pb.Turn_ASKS).hasTurn(true)
}

func TestANewLeaderLearnsTheTrainFromItsRuns(t *testing.T) {
	c := newCluster(t, Options{})
	first, second := c.start("first"), c.start("second")
	first.turn(pb.Turn_ASKS).hasTurn(true)
	wait := second.turn(pb.Turn_WAITS).waits()
	c.failOver()
	wait.is(pb.Response_NOT_LEADER)
	first.turn(pb.Turn_CHECKS).hasTurn(true)
	wait = second.turn(pb.Turn_WAITS).waits()
	first.submit(nil, put("f")).commits()
	wait.hasTurn(true)
}

func TestAHolderWaitsForItsTurnOnlyWhileThatHarmsNobody(t *testing.T) {
	for name, parks := range map[string]func(c *cluster, onTurn *agent) *agent{
		"the run that it waits for": func(_ *cluster, onTurn *agent) *agent { return onTurn },
		"another tenant":            func(c *cluster, _ *agent) *agent { return c.startAs("red", "other") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			c.setTenant(&api.Tenant{Name: "red", Weight: 1})
			first, holder := c.start("first"), c.start("holder").holding(nil, files("f"))
			first.turn(pb.Turn_ASKS).hasTurn(true)
			wait := holder.turn(pb.Turn_WAITS)
			c.start("rival").submit(nil, put("f")).waits()
			c.pass(timerPeriod)
			wait.waits()
			parks(c, first).submit(nil, put("f")).waits()
			c.pass(timerPeriod)
			wait.hasTurn(true)
		})
	}
}

func TestTheTokenWaitsForNoTurn(t *testing.T) {
	c := newCluster(t, Options{})
	last := c.longLoser("last", 5, loseBroadly)
	c.start("first").turn(pb.Turn_ASKS).hasTurn(true)
	last.turn(pb.Turn_ASKS).hasTurn(true)
}

func TestAWaitForATurnOutlastsTheTimeLimit(t *testing.T) {
	c := newCluster(t, Options{})
	request := c.acceptance("", "second")
	request.GetAccept().TimeoutMs = 1000
	second := &agent{cluster: c, tenant: request.Tenant, attempt: &pb.Attempt{Run: "second", Incarnation: request.GetAccept().Incarnation}}
	second.began(c.send(request))
	for end := c.now.Add(backstopSlack + time.Minute); c.now.Before(end); c.pass(holdCalls) {
		second.turn(pb.Turn_WAITS)
	}
	same(t, c.reason("second"), "")
}
