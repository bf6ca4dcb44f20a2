package ledger

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAnIDIsAcceptedOnce(t *testing.T) {
	c := newCluster(t, Options{})
	request := c.acceptance("", "a")
	a := c.start("a")
	c.failOver()
	same(t, c.send(request).ok().Start.Serial, a.start.Serial)
	rival := request.CloneVT()
	rival.GetAccept().Nonce = 7
	same(t, c.send(rival).is(pb.Response_DUPLICATE).Runs[0].Id, "a")

	// The end and the repeated call share a batch, whose index nobody knows yet.
	request.GetAccept().AbsentAtIndex = c.index
	c.enqueue(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: "a"}}})
	same(t, c.send(request).is(pb.Response_LOOK_AGAIN).Index, c.index)
	a.submit(nil, create("x")).is(pb.Response_ENDED)
	same(t, c.follower.Head(), 0)

	unrelated := c.acceptance("", "b")
	unrelated.GetAccept().AbsentAtIndex = 0
	c.pass(20 * time.Second)
	c.send(unrelated).ok()
	c.pass(time.Minute)
	same(t, c.follower.ended.remembered(), 0)
	c.send(request).is(pb.Response_LOOK_AGAIN)
}

func TestRecallNamesEveryIDThatTheStoresMayHaveMissed(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("stored").submit(nil, create("x")).commits()
	recall := &pb.Recall{Runs: []string{"stored", "ended", "new", "live"}, AbsentAtIndex: c.index}
	known := func() string {
		return strings.Join(c.send(&pb.Request{Call: &pb.Request_Recall{Recall: recall}}).ok().Known, " ")
	}
	c.start("ended").submit(nil, create("y")).commits()
	c.start("live")
	c.failOver()
	same(t, known(), "ended live")
	c.pass(time.Minute)
	same(t, known(), "stored ended new live")
	recall.AbsentAtIndex = math.MaxUint64
	same(t, known(), "live")
}

func TestARunThatWasKilledInTheQueueEndsAsItIsAccepted(t *testing.T) {
	c := newCluster(t, Options{})
	request, again := c.acceptance("", "a"), c.acceptance("", "a")
	request.GetAccept().Killed = true
	same(t, c.send(request).is(pb.Response_ENDED).Receipt.Reason, api.ReasonKill)
	c.failOver()
	c.send(again).is(pb.Response_LOOK_AGAIN)
}

func TestOnlyTheLoggedAttemptIsHeard(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a")
	a.retry("x", nil, nil).ok()
	c.failOver()
	a.submit(nil, create("x")).is(pb.Response_FENCED)
	a.began(a.retry("x", nil, nil))
	a.attempt.Incarnation++
	a.submit(nil, create("x")).is(pb.Response_FENCED)
	a.attempt.Incarnation--
	receipt := a.submit(nil, create("x")).commits()
	same(t, [3]uint32{receipt.Attempts, receipt.ConflictAborts, receipt.Conflicts[0].Attempt}, [3]uint32{2, 1, 1})
	same(t, a.submit(nil, create("x")).is(pb.Response_ENDED).Index, c.index)
	same(t, c.follower.Head(), 1)
}

func TestWatchersHearOfTheEnd(t *testing.T) {
	c := newCluster(t, Options{})
	a, watch := c.start("a"), &pb.Request{Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: "a", Wait: true}}}
	first := c.send(watch).waits()
	c.pass(3 * time.Second)
	first.is(pb.Response_WAITING)
	second := c.send(watch).waits()
	c.failOver()
	second.is(pb.Response_NOT_LEADER)
	third := c.send(watch).waits()
	receipt := &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonConflict, Conflicts: []*api.Conflict{{Path: "x"}}}
	a.call(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: receipt}}}).is(pb.Response_ENDED)
	same(t, third.is(pb.Response_ENDED).Receipt.ConflictAborts, 1)
	same(t, third.Receipt.Conflicts[0].Path, "x")
}

func TestALostWorkersRunsAreKilled(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("g", roleGateway, 2)
	a, beat := c.start("a").holding(files("x"), nil), c.beats[0]
	c.stop("w")
	c.pass(9 * time.Second)
	same(t, c.reason("a"), "")
	c.pass(2 * time.Second)
	same(t, c.reason("a"), api.ReasonWorkerLost)
	c.send(c.acceptance("", "b")).is(pb.Response_FENCED)
	c.beat(beat).is(pb.Response_FENCED)
	c.boot("w", roleWorker, 4)
	a.submit(nil, create("x")).is(pb.Response_ENDED)
	c.start("after").submit(nil, create("x")).commits()

	c.start("c")
	c.boot("w", roleWorker, 3)
	same(t, c.reason("c"), api.ReasonWorkerLost)
	c.beat(beat).is(pb.Response_FENCED)
}

func TestOtherFailuresKillNothing(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("g", roleGateway, 2)
	a, beats := c.start("a"), c.beats
	c.beats = beats[1:]
	c.pass(8 * time.Second)
	c.failOver()
	c.pass(8 * time.Second)
	c.beats = beats
	c.pass(time.Second)

	c.now = c.now.Add(time.Hour) // The leader was paused, or its clock jumped.
	c.leader.Tick(c.now)
	c.flush()

	c.beats = nil // Workers cannot be heard while no gateway is.
	c.pass(time.Minute)
	c.beats = beats[1:]
	c.pass(5 * time.Second)
	a.submit(nil, create("x")).commits()
}

func TestTheBackstopSparesWaiters(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("forgotten")
	c.start("holder").holding(nil, files("x"))
	waiter := c.start("waiter")
	waiter.retry("", nil, files("x")).waits()
	c.pass(11 * time.Minute)
	same(t, len(c.ends), 0)
	c.pass(10 * time.Minute)
	same(t, c.reason("holder"), api.ReasonTimeLimit)
	same(t, c.reason("forgotten"), api.ReasonTimeLimit)
	waiter.holding(nil, files("x")).submit(nil, create("x")).commits()
}

func TestRefusalsNameTheQuota(t *testing.T) {
	c := newCluster(t, Options{Stores: 3})
	refused := func(quota string) {
		t.Helper()
		refusal := c.send(c.acceptance("t", "refused")).is(pb.Response_REFUSED).Refusal
		same(t, refusal.Quota, quota)
		same(t, refusal.RetryAfterMs > 0, true)
	}
	c.send(c.acceptance("t", "a")).is(pb.Response_INVALID)
	c.setTenant(&api.Tenant{Name: "t", MaxLiveRuns: 1})
	c.configure(&pb.Configure{SetTenant: &api.Tenant{Name: "t", Weight: 2}}).is(pb.Response_CONFLICT)
	a := c.startAs("t", "a")
	refused("live_runs")
	c.setTenant(&api.Tenant{Name: "t", Paused: true})
	refused("paused")
	a.submit(nil, create("long name")).waits()
	c.setTenant(&api.Tenant{Name: "t", MaxBytes: 5})
	a.submit(nil, create("long name")).commits()
	c.failOver()
	refused("bytes")
	c.setTenant(&api.Tenant{Name: "t"})

	c.boot("s1", roleStore, 11).DiskLow = true
	second := c.boot("s2", roleStore, 12)
	c.boot("s3", roleStore, 13)
	c.pass(2 * time.Second)
	c.startAs("t", "b")
	second.DiskLow = true
	c.pass(2 * time.Second)
	refused("disk")
}

func TestRunsAreRefusedWithOneStoreFullAndAnotherDown(t *testing.T) {
	c := newCluster(t, Options{Stores: 3})
	first := c.boot("s1", roleStore, 11)
	c.boot("s2", roleStore, 12)
	c.boot("s3", roleStore, 13)
	c.pass(5 * time.Second)
	first.DiskLow = true
	c.pass(2 * time.Second)
	c.start("before")
	c.stop("s2")
	c.pass(10 * time.Second)
	same(t, c.send(c.acceptance("", "after")).is(pb.Response_REFUSED).Refusal.Quota, "disk")
}

func TestTheHorizonDoesNotWaitForARunThatIsInLineToStartAfresh(t *testing.T) {
	c := newCluster(t, Options{})
	c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
	waiter := c.start("waiter")
	for _, id := range []string{"a", "b", "c"} {
		c.start(id).submit(nil).commits()
	}
	c.start("holder").holding(nil, files("n"))
	waiter.retry("", nil, files("n")).waits()
	c.pass(2 * time.Second)
	same(t, c.follower.marks.Horizon, 2)
}

func TestTheHorizonWaitsForLiveForks(t *testing.T) {
	c := newCluster(t, Options{})
	c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
	c.start("a").submit(nil).commits()
	old := c.start("old")
	for _, id := range []string{"b", "c", "d"} {
		c.start(id).submit(nil).commits()
	}
	c.pass(2 * time.Second)
	same(t, c.follower.marks.Horizon, 1)
	old.submit(nil).commits()
	c.pass(2 * time.Second)
	same(t, c.follower.marks.Horizon, 4)
}

func TestManyLostWorkersAreSpreadOverBatches(t *testing.T) {
	const workers, runsEach = 8, flushWork / callWork / 2
	c := newCluster(t, Options{})
	for w := range workers {
		name := fmt.Sprint("worker-", w)
		c.boot(name, roleWorker, 1)
		c.stop(name)
		for i := range runsEach {
			request := c.acceptance("", fmt.Sprint(name, "-", i))
			request.GetAccept().Node = name
			c.enqueue(request)
		}
		c.flush()
	}
	survivor := c.start("survivor")
	c.pass(runLease)
	c.now = c.now.Add(timerPeriod)
	c.leader.Tick(c.now)
	c.flushOnce()
	same(t, len(c.ends), 2*runsEach)
	same(t, c.follower.nodes["worker-1"].Lost, true)
	same(t, c.follower.nodes["worker-2"].Lost, false)
	c.flush()
	same(t, len(c.ends), workers*runsEach)
	survivor.submit(nil, create("file")).commits()
}

// Go aligns an object to a line of the cache only if its size is a multiple of that. Otherwise each sweep takes half as long again.
func TestARunIsWholeLinesOfTheCache(t *testing.T) {
	if size := reflect.TypeFor[run]().Size(); size%64 != 0 {
		t.Errorf("a run has %d bytes: pack its fields, or pad it to a multiple of 64", size)
	}
}
