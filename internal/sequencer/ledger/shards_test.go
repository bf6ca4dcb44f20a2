package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func withStores(t *testing.T, count int) *cluster {
	c := newCluster(t, Options{Stores: count})
	for i := 1; i <= count; i++ {
		same(t, len(c.follower.Config().Shards[0].Replicas), 0)
		c.boot(fmt.Sprint("s", i), roleStore, uint64(10+i))
	}
	return c
}

// follow lets time pass while the stores that are up, except those stuck, keep up with the log.
func (c *cluster) follow(duration time.Duration, stuck ...string) {
	for range duration / time.Second {
		for _, beat := range c.beats {
			if slices.Contains(stuck, beat.Node.Name) {
				continue
			}
			beat.Shards, beat.ShardsEpoch = nil, c.follower.Config().Epoch
			for i, shard := range c.follower.Config().Shards {
				if slices.Contains(slices.Concat(shard.Replicas, shard.Joining), beat.Node.Name) {
					beat.Shards = append(beat.Shards, &pb.ShardProgress{Shard: uint32(i), DurableIndex: c.index})
				}
			}
		}
		c.pass(time.Second)
	}
}

// layout says how many replicas each store has, and how many moves are under way.
func (c *cluster) layout() string {
	load, moving := map[string]int{}, 0
	for _, shard := range c.follower.Config().Shards {
		for _, name := range shard.Replicas {
			load[name]++
		}
		moving += len(shard.Joining) + len(shard.Leaving)
	}
	return fmt.Sprint(load, moving)
}

func TestShardsSpreadToAddedStores(t *testing.T) {
	c := withStores(t, 1)
	same(t, c.layout(), "map[s1:12] 0")
	c.boot("s2", roleStore, 12)
	c.boot("s3", roleStore, 13)
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 0")
	c.boot("s4", roleStore, 14)
	c.follow(shardStallAfter-time.Second, "s4")
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 4")
	c.failOver()
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:9 s2:9 s3:9 s4:9] 0")
	index := c.index
	c.follow(time.Minute)
	same(t, c.index, index)
}

func TestADeadStoresShardsMove(t *testing.T) {
	c := withStores(t, 4)
	c.stop("s2")
	c.follow(25 * time.Second)
	same(t, c.layout(), "map[s1:9 s2:9 s3:9 s4:9] 0")
	c.follow(25 * time.Second)
	same(t, c.layout(), "map[s1:12 s3:12 s4:12] 0")
	c.configure(&pb.Configure{RemoveNode: "s2"}).ok()
}

func TestShardsMoveOffAMachineThatTwoReplicasShare(t *testing.T) {
	c := withStores(t, 6)
	for i, beat := range c.beats[1:] {
		beat.Node.Address = fmt.Sprintf("host-%d:%d", i/2, i)
	}
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:6 s2:6 s3:6 s4:6 s5:6 s6:6] 0")
	for _, shard := range c.follower.Config().Shards {
		hosts := map[string]bool{}
		for _, name := range shard.Replicas {
			hosts[pb.Machine(c.follower.nodes[name].Address)] = true
		}
		same(t, len(hosts), 3)
	}
	c.configure(&pb.Configure{DrainNode: "s1"}).ok()
	c.configure(&pb.Configure{DrainNode: "s2"}).is(pb.Response_INVALID)
}

func TestAStoreLeavesAfterItsSuccessorsHaveEverything(t *testing.T) {
	c := withStores(t, 3)
	c.configure(&pb.Configure{DrainNode: "s1"}).is(pb.Response_INVALID)
	c.boot("s4", roleStore, 14)
	c.configure(&pb.Configure{DrainNode: "s1"}).ok()
	c.follow(time.Minute, "s2")
	same(t, c.layout(), "map[s2:12 s3:12 s4:12] 12")
	c.configure(&pb.Configure{RemoveNode: "s1"}).is(pb.Response_INVALID)
	c.follow(5 * time.Second)
	c.configure(&pb.Configure{RemoveNode: "s1"}).ok()
}

func TestARemovedNodeNeverRegistersAgain(t *testing.T) {
	c := newCluster(t, Options{})
	c.stop("w")
	for _, name := range []string{"w", "not started yet"} {
		c.configure(&pb.Configure{RemoveNode: name}).ok()
		c.failOver()
		for incarnation := range uint64(3) {
			c.beat(&pb.Heartbeat{Node: &pb.Node{Release: upgrade.This, Name: name, Role: roleWorker, Incarnation: incarnation}, First: true}).is(pb.Response_INVALID)
		}
	}
	same(t, len(c.follower.Config().Nodes), 0)
}

func TestTrimmingFollowsAQuorumOfEveryShard(t *testing.T) {
	c := withStores(t, 3)
	c.start("a").submit(nil).commits()
	committed := c.index
	c.follow(2*time.Minute, "s1", "s2")
	same(t, c.follower.TrimBelow(), 0)
	c.follow(10*time.Minute, "s1")
	same(t, c.follower.TrimBelow(), 0)
	c.follow(4*time.Minute, "s1")
	same(t, c.follower.TrimBelow() >= committed, true)

	c.start("b").submit(nil).commits()
	committed = c.index
	c.stop("s1")
	c.follow(50 * time.Second)
	same(t, c.follower.TrimBelow() >= committed, false)
	c.follow(20 * time.Second)
	same(t, c.follower.TrimBelow() >= committed, true)

	c.start("c").submit(nil).commits()
	committed = c.index
	c.follow(20*time.Minute, "s2")
	same(t, c.follower.TrimBelow() >= committed, false)
}

func TestTheLogIsKeptForACopyHoweverLongItTakes(t *testing.T) {
	c := withStores(t, 3)
	c.start("a").submit(nil).commits()
	c.follow(time.Second)
	copied := c.index
	for _, beat := range c.beats {
		if beat.Node.Name == "s1" {
			beat.Shards = []*pb.ShardProgress{{Shard: 5, CopiedIndex: copied}}
		}
	}
	c.start("b").submit(nil).commits()
	c.follow(time.Hour, "s1")
	same(t, c.follower.TrimBelow(), copied)
	c.stop("s1")
	c.follow(2 * time.Minute)
	same(t, c.follower.TrimBelow() > copied, true)
}

func TestAStoreThatIsTooFullToFollowStartsAfresh(t *testing.T) {
	c := withStores(t, 3)
	c.follow(5 * time.Second)
	c.start("a").submit(nil).commits()
	c.beatOf("s3").DiskLow = true
	c.follow(time.Minute, "s2", "s3")
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 0")
	c.follow(time.Minute, "s3")
	same(t, c.layout(), "map[s1:12 s2:12] 0")
	c.beatOf("s3").DiskLow = false
	c.follow(time.Minute)
	same(t, c.layout(), "map[s1:12 s2:12 s3:12] 0")
}

func TestASmallStoreGetsTheShardsThatFit(t *testing.T) {
	const shardBytes, disk = 100, 250
	c := withStores(t, 3)
	for second := range 120 {
		if second == 5 {
			c.boot("s4", roleStore, 14)
		}
		config := c.follower.Config()
		for _, beat := range c.beats[1:] {
			beat.Shards, beat.ShardsEpoch, beat.RoomBytes = nil, config.Epoch, new(uint64(100*disk))
			for i, shard := range config.Shards {
				if slices.Contains(slices.Concat(shard.Replicas, shard.Joining), beat.Node.Name) {
					beat.Shards = append(beat.Shards, &pb.ShardProgress{Shard: uint32(i), DurableIndex: c.index, Bytes: shardBytes})
				}
			}
			if room := disk - shardBytes*len(beat.Shards); beat.Node.Name == "s4" {
				beat.RoomBytes, beat.DiskLow = new(uint64(max(0, room))), room < 0
			}
		}
		c.pass(time.Second)
	}
	same(t, c.layout(), "map[s1:11 s2:11 s3:12 s4:2] 0")
}
