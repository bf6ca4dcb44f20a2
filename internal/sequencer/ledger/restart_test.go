package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const testDigest = 77

func (c *cluster) acceptWith(id string, change func(*pb.Accept)) (*agent, *answer) {
	request := c.acceptance("", id)
	accept := request.GetAccept()
	accept.Digest, accept.Nonce = testDigest, c.index
	change(accept)
	return &agent{cluster: c, tenant: request.Tenant, attempt: &pb.Attempt{Run: id, Incarnation: accept.Incarnation}}, c.send(request)
}

func (c *cluster) startRestartable(id string, maxAttempts uint32) *agent {
	c.Helper()
	a, answer := c.acceptWith(id, func(accept *pb.Accept) { accept.MaxAttempts = maxAttempts })
	return a.began(answer)
}

func restarting(accept *pb.Accept) { accept.Restart = true }

// restart has the worker take an orphan over, and begin its next attempt.
func (c *cluster) restart(id string) *agent {
	c.Helper()
	a, answer := c.acceptWith(id, restarting)
	return a.began(answer).holding(nil, nil)
}

func (c *cluster) rebootWorker() { c.boot("w", roleWorker, c.follower.nodes["w"].Incarnation+1) }

func (c *cluster) awaitLoss(id string, digest uint64) *answer {
	return c.send(&pb.Request{Call: &pb.Request_AwaitLoss{AwaitLoss: &pb.AwaitLoss{Run: id, Digest: digest}}})
}

func TestALostWorkersRunStartsAgainOnce(t *testing.T) {
	c := newCluster(t, Options{})
	lost, beat := c.startRestartable("a", 0).holding(nil, files("x")), c.beats[0]
	c.startRestartable("twice", 0)
	c.stop("w")
	c.pass(9 * time.Second)
	gateway := c.awaitLoss("a", testDigest).waits()
	c.pass(1500 * time.Millisecond)
	gateway.ok()
	c.failOver()

	// The worker was only cut off. It must register again, which at worst it does as the same incarnation.
	c.beat(beat).is(pb.Response_FENCED)
	beat.First = true
	c.beats = append(c.beats, beat)
	c.pass(time.Second)
	lost.submit(nil, create("x")).is(pb.Response_FENCED)
	c.start("rival").submit(nil, create("x")).commits()
	heir := c.restart("a")
	c.restart("twice")
	c.failOver()
	lost.submit(nil, create("y")).is(pb.Response_ENDED)
	staged := create("y")
	staged.Body = &pb.Body{Size: 1, Serial: lost.attempt.Serial, Ordinal: 1}
	heir.submit(nil, staged).is(pb.Response_INVALID)
	receipt := heir.submit(nil, create("y")).commits()
	same(t, fmt.Sprintln(receipt.Attempts, receipt.ConflictAborts, receipt.LostWorker), "2 0 w\n")

	c.awaitLoss("twice", testDigest).waits() // a loss with notice would still start it again
	c.rebootWorker()
	same(t, c.reason("twice"), api.ReasonWorkerLost)
	same(t, c.follower.tenants[api.DefaultTenant].live, 0)
}

func TestOnlyARestartOfTheSameRequestTakesAnOrphan(t *testing.T) {
	c := newCluster(t, Options{})
	c.startRestartable("a", 0)
	_, early := c.acceptWith("a", restarting)
	early.is(pb.Response_DUPLICATE)
	c.rebootWorker()
	c.awaitLoss("a", testDigest+1).is(pb.Response_DUPLICATE)
	_, other := c.acceptWith("a", func(accept *pb.Accept) { accept.Restart, accept.Digest = true, testDigest+1 })
	other.is(pb.Response_DUPLICATE)
	_, lateCopy := c.acceptWith("a", func(*pb.Accept) {})
	lateCopy.is(pb.Response_DUPLICATE)
	_, unknown := c.acceptWith("b", restarting)
	unknown.is(pb.Response_ENDED)
	c.restart("a")
	_, second := c.acceptWith("a", restarting)
	second.is(pb.Response_DUPLICATE)
}

func TestAnOrphanEndsByAKillOrInTime(t *testing.T) {
	c := newCluster(t, Options{})
	c.startRestartable("killed", 0)
	c.startRestartable("forsaken", 0)
	hasty := c.startRestartable("hasty", 2)
	hasty.began(hasty.retry("x", nil, nil))
	c.rebootWorker()
	same(t, c.reason("hasty"), api.ReasonWorkerLost)

	c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: "killed"}}})
	_, late := c.acceptWith("killed", restarting)
	late.is(pb.Response_ENDED)
	same(t, c.reason("killed"), api.ReasonKill)

	c.pass(restartTimeout - 2*time.Second)
	same(t, c.reason("forsaken"), "")
	c.pass(4 * time.Second)
	same(t, c.reason("forsaken"), api.ReasonWorkerLost)
	same(t, c.ends["forsaken"].Receipt.Attempts, 1)
}

func TestAnOrphanWaitsForRoomWhileItIsOfferedToWorkers(t *testing.T) {
	c := newCluster(t, Options{})
	for _, id := range []string{"lands", "no room ever", "gateway lost"} {
		c.startRestartable(id, 0)
	}
	c.rebootWorker()
	offer := func(duration time.Duration, ids ...string) {
		for range duration / (5 * time.Second) {
			for _, id := range ids {
				c.awaitLoss(id, testDigest)
			}
			c.pass(5 * time.Second)
		}
	}
	offer(time.Minute, "lands", "no room ever", "gateway lost")
	same(t, len(c.ends), 0)
	c.restart("lands").submit(nil).commits()
	offer(20*time.Second, "no room ever")
	same(t, c.reason("gateway lost"), api.ReasonWorkerLost)
	same(t, c.reason("no room ever"), "")
	offer(longestWaitForRoom, "no room ever")
	same(t, c.reason("no room ever"), api.ReasonWorkerLost)

	c.startRestartable("no worker", 0)
	c.stop("w")
	offer(runLease+restartTimeout+5*time.Second, "no worker")
	same(t, c.reason("no worker"), api.ReasonWorkerLost)
}

func TestAbortsOutliveARestart(t *testing.T) {
	for lostAfter := range uint32(limits.Attempts) {
		c := newCluster(t, Options{})
		a := c.startRestartable("a", 0)
		for aborts := range uint32(limits.Attempts) {
			if aborts == lostAfter {
				c.rebootWorker()
				a = c.restart("a")
			}
			if same(t, a.start.Token, aborts == limits.Attempts-1); !a.start.Token {
				a.began(a.retry("x", files("x"), nil))
			}
		}
		a.retry("x", nil, nil).is(pb.Response_INVALID)
		receipt := a.submit(nil, create("x")).commits()
		same(t, fmt.Sprint(receipt.Attempts, receipt.ConflictAborts, len(receipt.Conflicts)), "7 5 5")
	}
}

func TestARunThatLosesItsWorkerInLineLeavesTheLine(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("other", roleWorker, 9)
	holder, answer := c.acceptWith("holder", func(accept *pb.Accept) { accept.Node, accept.Incarnation = "other", 9 })
	holder.began(answer).holding(nil, files("x"))
	inLine := c.startRestartable("a", 0).retry("x", nil, files("x")).waits()
	c.rebootWorker()
	inLine.is(pb.Response_FENCED)
	holder.submit(nil, create("x")).commits()
	receipt := c.restart("a").submit(nil, put("x")).commits()
	same(t, fmt.Sprint(receipt.Attempts, receipt.ConflictAborts), "3 1")
}

// The list of runs shows an orphan on no worker, so a drain has nothing left to wait for.
func TestALostWorkerIsRemovedWhileItsRunsWaitToRestart(t *testing.T) {
	c := newCluster(t, Options{})
	c.startRestartable("a", 0)
	c.configure(&pb.Configure{RemoveNode: "w"}).is(pb.Response_INVALID)
	c.stop("w")
	c.pass(11 * time.Second)
	c.configure(&pb.Configure{RemoveNode: "w"}).ok()
	c.failOver()
	c.boot("heir", roleWorker, 5)
	accept := &pb.Accept{Run: "a", Node: "heir", Incarnation: 5, Nonce: 1, Digest: testDigest, Restart: true}
	heir := &agent{cluster: c, attempt: &pb.Attempt{Run: "a", Incarnation: 5}}
	heir.began(c.send(&pb.Request{Call: &pb.Request_Accept{Accept: accept}}))
	same(t, heir.holding(nil, nil).submit(nil, create("x")).commits().LostWorker, "w")
}

func TestALossWithNoticeUsesUpNoRestart(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.startRestartable("a", 0)
	c.startRestartable("unlucky", 0)
	lose := func(withNotice bool) {
		for _, beat := range c.beats {
			beat.Stopping = withNotice && beat.Node.Name == "w"
		}
		c.pass(2 * time.Second)
		c.rebootWorker()
		c.failOver()
	}
	for _, withNotice := range []bool{true, true, false, true} {
		lose(withNotice)
		c.awaitLoss("a", testDigest).ok()
		a = c.restart("a")
		c.restart("unlucky")
	}
	a.began(a.retry("x", nil, nil))
	receipt := a.submit(nil, create("x")).commits()
	same(t, fmt.Sprint(receipt.Attempts, receipt.ConflictAborts, receipt.Interruptions, receipt.LostWorkers), "6 1 3 4")

	c.startRestartable("endless", 0)
	lose(false)
	same(t, c.reason("unlucky"), api.ReasonWorkerLost)
	for range maxLosses {
		c.restart("endless")
		lose(true)
	}
	same(t, c.reason("endless"), api.ReasonWorkerLost)
}

func TestAWorkersNoticeOutlivesTheLeader(t *testing.T) {
	c := newCluster(t, Options{})
	c.startRestartable("a", 0)
	for _, beat := range c.beats {
		beat.Stopping = beat.Node.Name == "w"
	}
	c.pass(2 * time.Second)
	c.stop("w")
	c.failOver()
	c.rebootWorker()
	c.restart("a")
	c.rebootWorker() // with no notice, which uses the one restart
	receipt := c.restart("a").submit(nil, create("x")).commits()
	same(t, fmt.Sprint(receipt.Interruptions, receipt.LostWorkers), "1 2")
}

func TestAReceiptCountsTheLossThatKilledItsRun(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("never")
	c.startRestartable("twice", 0)
	c.startRestartable("orphan", 0)
	c.rebootWorker()
	c.restart("twice")
	c.rebootWorker()
	c.pass(2 * restartTimeout)
	for id, want := range map[string]uint32{"never": 1, "twice": 2, "orphan": 1} {
		same(t, c.ends[id].Receipt.LostWorkers, want)
	}
}

func TestAGatewayIsRemovedOnlyOnceItHasHandedOver(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("h", roleGateway, 2)
	leaver := c.boot("g", roleGateway, 3)
	leaver.KeepsRequests = true
	c.pass(time.Second)
	c.configure(&pb.Configure{DrainNode: "g"}).ok()
	c.configure(&pb.Configure{RemoveNode: "g"}).is(pb.Response_CONFLICT)
	c.failOver()
	c.configure(&pb.Configure{RemoveNode: "g"}).is(pb.Response_CONFLICT)
	leaver.KeepsRequests = false
	c.pass(time.Second)
	c.configure(&pb.Configure{RemoveNode: "g"}).ok()
}

func TestAnOrphanWaitsWhileOtherRequestsAreStillArriving(t *testing.T) {
	c := newCluster(t, Options{})
	resent := []string{"a", "b", "c", "d", "e"}
	for _, id := range append(resent, "forsaken") {
		c.startRestartable(id, 0)
	}
	c.rebootWorker()
	for _, id := range resent {
		c.pass(restartTimeout - 2*time.Second)
		c.awaitLoss(id, testDigest).ok()
		c.restart(id).submit(nil).commits()
	}
	same(t, c.reason("forsaken"), "")
	c.pass(restartTimeout + 2*time.Second)
	same(t, c.reason("forsaken"), api.ReasonWorkerLost)
}

func TestAnOrphanWaitsUntilTheClusterTakesRequests(t *testing.T) {
	for _, role := range []string{roleGateway, roleStore} {
		c := newCluster(t, Options{Stores: 1})
		c.startRestartable("resent", 0)
		c.startRestartable("forsaken", 0)
		starting := c.boot("slow", role, 1)
		c.rebootWorker()
		c.pass(3 * restartTimeout)
		starting.Ready = true
		c.pass(restartTimeout - 3*time.Second)
		same(t, len(c.ends), 0)
		c.restart("resent").submit(nil).commits()
		c.pass(5 * time.Second)
		same(t, c.reason("forsaken"), api.ReasonWorkerLost)
	}
}
