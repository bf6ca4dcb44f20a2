package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (c *cluster) fenced(subject, id string, request *pb.Request) *pb.Request {
	request.Fence = &pb.Fence{Subject: subject, Position: c.index, Id: id}
	return request
}

func (c *cluster) retain(id string, versions uint64) *pb.Request {
	return c.fenced("history", id, &pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{KeepVersions: &versions}}})
}

func TestALateCallIsSupersededEvenByOneThatChangedNothing(t *testing.T) {
	c := newCluster(t, Options{})
	late := c.retain("five", 5)
	c.send(c.retain("all", 0)).ok()
	c.failOver()
	c.send(late).is(pb.Response_SUPERSEDED)
	same(t, c.follower.Config().KeepVersions, 0)
}

func TestARepeatedCallTakesEffectOnce(t *testing.T) {
	c := newCluster(t, Options{})
	c.send(c.retain("five", 5)).ok()
	same(t, c.follower.Config().KeepVersions, 5)
	c.send(c.retain("all", 0)).ok()
	c.failOver()
	c.send(c.retain("five", 5)).ok()
	same(t, c.follower.Config().KeepVersions, 0)
}

func TestACallThatFailedDoesNotSucceedLate(t *testing.T) {
	c := withStores(t, 3)
	drain := func() *pb.Request {
		return c.fenced("s1", "drain", &pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{DrainNode: "s1"}}})
	}
	late := drain()
	c.send(drain()).is(pb.Response_INVALID)
	c.boot("s4", roleStore, 14)
	c.send(late).is(pb.Response_SUPERSEDED)
	same(t, c.follower.nodes["s1"].Draining, false)
	c.send(drain()).ok()
	same(t, c.follower.nodes["s1"].Draining, true)
}

func TestALateKillSparesLaterRuns(t *testing.T) {
	for _, kill := range []*pb.Kill{{Tenant: api.DefaultTenant}, {Run: "later"}} {
		c := newCluster(t, Options{})
		request := c.fenced("runs", "", &pb.Request{Call: &pb.Request_Kill{Kill: kill}})
		check := c.fenced("runs", "", &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
		c.send(check).ok()
		c.send(request)
		later := c.start("later")
		c.send(check).is(pb.Response_SUPERSEDED)
		c.send(request).is(pb.Response_SUPERSEDED)
		later.submit(nil).commits()
	}
}

func TestOtherSubjectsSupersedeOnlyWhatIsForgotten(t *testing.T) {
	c := newCluster(t, Options{})
	others := func(count int) {
		for i := range count {
			c.send(c.fenced(fmt.Sprint(i), "", &pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: "none"}}})).is(pb.Response_ENDED)
		}
	}
	request := c.retain("five", 5)
	others(10)
	c.send(request).ok()
	c.send(c.retain("all", 0)).ok()
	others(rememberedFences)
	c.send(request).is(pb.Response_SUPERSEDED)
	same(t, len(c.follower.fenced), rememberedFences)
}

func TestALateFirstHeartbeatDisplacesNobody(t *testing.T) {
	c := newCluster(t, Options{})
	var late []*pb.Heartbeat
	for incarnation := range uint64(3) {
		late = append(late, &pb.Heartbeat{Node: &pb.Node{Release: upgrade.This, Name: "w", Role: roleWorker, Incarnation: incarnation + 1}, First: true, Replaces: incarnation})
		c.boot("w", roleWorker, incarnation+2)
	}
	run := c.start("a")
	c.failOver()
	for _, beat := range late {
		same(t, c.beat(beat).is(pb.Response_FENCED).Incarnation, 4)
	}
	run.submit(nil).commits()
}

func TestAStoreThatHasNotActedOnAMoveHasNotCaughtUp(t *testing.T) {
	c := withStores(t, 3)
	joiner := c.boot("s4", roleStore, 14)
	for shard := range uint32(testShards) {
		joiner.Shards = append(joiner.Shards, &pb.ShardProgress{Shard: shard, DurableIndex: 1 << 40})
	}
	joiner.ShardsEpoch = c.follower.Config().Epoch
	c.follow(shardStallAfter-time.Second, "s4")
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 4")
}
