package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newWitnessed returns a cluster with three stores, which say only what report has them say.
func newWitnessed(t *testing.T, sequencers int) *cluster {
	c := newCluster(t, Options{Stores: 3})
	for i := range sequencers {
		c.boot(fmt.Sprint("q", i), roleSequencer, 1)
	}
	for _, store := range []string{"a", "b", "c"} {
		c.boot(store, roleStore, 1)
		c.stop(store)
	}
	c.options.FromDisk = true
	return c
}

// applied returns the progress of a shard that has applied the whole log.
func (c *cluster) applied() *pb.ShardProgress {
	return &pb.ShardProgress{AppliedIndex: c.index, AppliedVersion: c.follower.head, Stamp: c.follower.stamp}
}

func (c *cluster) report(store string, progress *pb.ShardProgress) {
	beat := &pb.Heartbeat{Node: c.follower.nodes[store].CloneVT()}
	for shard := range uint32(testShards) {
		beat.Shards = append(beat.Shards, progress.CloneVT())
		beat.Shards[shard].Shard = shard
	}
	c.beat(beat).ok()
}

// copyDisk returns a function that starts the sequencers again on the log as it is now.
func (c *cluster) copyDisk() (restore func()) {
	saved, index := encode(c, c.follower), c.index
	return func() {
		c.follower, _ = Restore(bytes.NewReader(saved))
		c.leader.state, c.index, c.now = c.follower, index, c.now.Add(time.Second)
		c.failOver()
	}
}

func TestAStoreOfAnotherLogIsKnownHoweverLongThisOneGrows(t *testing.T) {
	for _, sequencers := range []int{1, 3} {
		for grown := range uint64(5) {
			c := newWitnessed(t, sequencers)
			restore, lagging := c.copyDisk(), c.applied()
			c.start("one")
			c.start("two") // neither makes a version
			ahead := c.applied()
			restore()
			for i := range grown {
				c.boot("g", roleGateway, 1+i)
			}
			accepted := c.send(c.acceptance("", "new")).waits()
			c.report("a", lagging)
			accepted.waits()
			c.report("b", ahead)
			accepted.is(pb.Response_INVALID)
		}
	}
}

func TestCommitsWaitForMostOfEachShardsStoresAfterARestart(t *testing.T) {
	c := newWitnessed(t, 1)
	behind := c.applied()
	c.start("old")
	before := c.applied()
	c.failOver()
	accepted := c.send(c.acceptance("", "new"))
	c.pass(2 * otherLease)
	c.report("a", before)
	c.report("b", behind) // only it can tell whether the next batch follows its last
	accepted.waits()
	c.report("b", c.applied())
	same(t, accepted.Response != nil && accepted.Status != pb.Response_INVALID, true)

	behind.Diverged = true
	c.report("c", behind)
	c.send(c.acceptance("", "later")).is(pb.Response_INVALID)
}

func TestSeveralVotersWaitForNoStoreThatIsDown(t *testing.T) {
	c := newWitnessed(t, 3)
	c.failOver()
	accepted := c.send(c.acceptance("", "new")).waits()
	c.pass(2 * otherLease)
	same(t, accepted.Response != nil && accepted.Status != pb.Response_INVALID, true)
}

func TestTheNextLeaderKnowsOfAStoreThatIsAhead(t *testing.T) {
	c := newWitnessed(t, 3)
	c.options.FromDisk = false
	ahead := c.applied()
	ahead.AppliedVersion++
	c.report("a", ahead)
	c.failOver()
	c.send(c.acceptance("", "refused")).is(pb.Response_INVALID)
	c.report("a", c.applied()) // its disk was emptied
	c.failOver()
	c.start("accepted")
}

func TestReadsWaitForNoEntryThatEveryReplicaRefuses(t *testing.T) {
	c := newWitnessed(t, 3)
	position := func() uint64 {
		return c.send(&pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}).ok().Index
	}
	stuck := c.applied()
	stuck.Diverged = true
	c.report("a", stuck)
	c.report("b", stuck)
	c.report("c", c.applied())
	same(t, position(), c.index)
	c.report("c", stuck)
	same(t, position(), stuck.AppliedIndex)
}

// A restart hears from any two stores of three, so a commit that only one could apply might be lost unnoticed.
func TestNoCommitIsMadeThatOnlyAMinorityOfStoresCouldWitness(t *testing.T) {
	for _, stopsInOrder := range []bool{false, true} {
		c := newCluster(t, Options{Stores: 3})
		beats := map[string]*pb.Heartbeat{}
		for _, store := range []string{"a", "b", "c"} {
			beats[store] = c.boot(store, roleStore, 1)
		}
		leave := func(store string) {
			if c.stop(store); stopsInOrder {
				beats[store].Stopping = true
				c.beat(beats[store]).ok()
			} else {
				c.pass(2 * otherLease)
			}
		}
		put := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: "k"}
		leave("c")
		c.start("with two").submit(nil, put).commits()
		leave("b")
		late := c.start("with one")
		held := late.submit(nil, put).waits()
		c.boot("b", roleStore, 2)
		c.pass(time.Second)
		held.is(pb.Response_WAITING)
		late.submit(nil, put).commits()
	}
}
