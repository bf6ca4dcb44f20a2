package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stalled names the nodes that are stalled, with a star for those that are excluded.
func (c *cluster) stalled() string {
	var names []string
	for _, node := range c.follower.Config().Nodes {
		if node.Excluded {
			names = append(names, node.Name+"*")
		} else if node.Stall != "" {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, " ")
}

func (c *cluster) beatOf(name string) *pb.Heartbeat {
	for _, beat := range c.beats {
		if beat.Node.Name == name {
			return beat
		}
	}
	c.Fatalf("%s is not up", name)
	return nil
}

func TestAStoreThatDoesNotApplyIsNamedAndReplaced(t *testing.T) {
	c := withStores(t, 4)
	c.follow(5 * time.Second)
	c.follow(time.Minute, "s2")
	same(t, c.stalled(), "")
	c.start("a").submit(nil).commits()
	c.follow(20*time.Second, "s2")
	same(t, c.stalled()+" "+c.layout(), "s2* map[s1:9 s2:9 s3:9 s4:9] 0")
	same(t, c.beat(c.beatOf("s2")).ok().Stall, "it does not apply and sync the log")
	c.failOver()
	c.follow(5*time.Second, "s2")
	same(t, c.stalled(), "s2*")
	c.follow(35*time.Second, "s2")
	same(t, strings.Contains(c.layout(), "s2"), false)
	c.follow(5 * time.Minute)
	same(t, c.stalled()+" "+c.layout(), " map[s1:9 s2:9 s3:9 s4:9] 0")
}

func TestStoresThatAllHangAreNamedAndKeepTheirShards(t *testing.T) {
	c := withStores(t, 5)
	c.follow(5 * time.Second)
	before := c.layout()
	c.start("a").submit(nil).commits()
	c.follow(5*time.Minute, "s1", "s2", "s3", "s4", "s5")
	same(t, c.stalled(), "s1 s2 s3 s4 s5")
	c.follow(10*time.Second, "s1", "s2", "s3")
	c.follow(time.Minute)
	same(t, c.stalled(), "")
	same(t, c.layout(), before)
}

func TestAStoreThatIsUpNowAndThenIsReplaced(t *testing.T) {
	c := withStores(t, 4)
	for life := range uint64(3) {
		c.stop("s2")
		c.follow(25 * time.Second)
		c.boot("s2", roleStore, 100+life)
		c.follow(time.Second, "s2")
	}
	same(t, strings.HasPrefix(c.layout(), "map[s1:12 s3:12 s4:12]"), true)
}

func TestAStalledCopyHoldsUpNoRepair(t *testing.T) {
	c := withStores(t, 3)
	c.boot("s4", roleStore, 14)
	c.follow(5*time.Second, "s4")
	c.boot("s5", roleStore, 15)
	c.stop("s1")
	c.follow(14*time.Second, "s4")
	same(t, c.stalled(), "s4*")
	c.follow(30*time.Second, "s4")
	same(t, strings.HasPrefix(c.layout(), "map[s2:12 s3:12 s5:12]"), true)
}

func TestALongCopyIsNotGivenUpWhileItAdvances(t *testing.T) {
	c := withStores(t, 3)
	joiner := c.boot("s4", roleStore, 14)
	for step := range uint64(60) {
		joiner.Shards = nil
		for shard := range uint32(testShards) {
			joiner.Shards = append(joiner.Shards, &pb.ShardProgress{Shard: shard, Steps: step})
		}
		c.follow(10*time.Second, "s4")
		same(t, c.stalled()+c.layout(), "map[s1:12 s2:12 s3:12] 4")
	}
}

func TestAStuckWorkerLosesItsRunsOnlyToASoundOne(t *testing.T) {
	c := newCluster(t, Options{})
	stuck, other := c.beatOf("w"), c.boot("x", roleWorker, 2)
	c.start("a")
	stuck.Ready, stuck.Problem, stuck.Stuck = true, "it cannot stage", true
	other.Ready, other.Problem = true, stuck.Problem
	c.pass(time.Minute)
	same(t, c.stalled(), "w x")
	same(t, c.ends["a"], nil)
	other.Problem = ""
	c.pass(3 * time.Second)
	same(t, c.stalled(), "w*")
	c.stop("w")
	for range 11 {
		c.beat(stuck)
		c.pass(time.Second)
	}
	same(t, c.ends["a"] != nil, true)
}

func TestAWorkerThatHasReachedNoStoreReplacesNobody(t *testing.T) {
	c := newCluster(t, Options{})
	stuck := c.beatOf("w")
	c.start("a")
	stuck.Ready, stuck.Problem, stuck.Stuck = true, "it cannot stage", true
	joiner := c.boot("x", roleWorker, 2)
	joiner.Ready, joiner.InDoubt = true, true
	c.pass(time.Minute)
	same(t, c.stalled(), "w")
	joiner.InDoubt = false
	c.pass(3 * time.Second)
	same(t, c.stalled(), "w*")
}

func TestAWorkerThatKeepsCrashingIsExcludedUntilItStops(t *testing.T) {
	c := newCluster(t, Options{})
	c.boot("x", roleWorker, 2).Ready = true
	for crash := range 8 {
		if crash < 3 {
			same(t, c.stalled(), "")
			accept := c.acceptance("", fmt.Sprint(crash))
			accept.GetAccept().Incarnation = c.follower.nodes["w"].Incarnation
			c.send(accept).ok()
		}
		c.boot("w", roleWorker, uint64(100+crash))
		c.pass(8 * time.Second)
		same(t, c.stalled() == "w*", crash >= 2)
	}
	c.pass(30 * time.Second)
	same(t, c.stalled(), "")
}

// followWithSources is follow, except that a store copies a shard only while one of its replicas is up.
func (c *cluster) followWithSources(duration time.Duration) {
	isUp := func(name string) bool {
		return slices.ContainsFunc(c.beats, func(beat *pb.Heartbeat) bool { return beat.Node.Name == name })
	}
	for range duration / time.Second {
		config := c.follower.Config()
		for _, beat := range c.beats {
			beat.Shards, beat.ShardsEpoch = nil, config.Epoch
			for i, shard := range config.Shards {
				holds := slices.Contains(slices.Concat(shard.Replicas, shard.Joining), beat.Node.Name)
				if holds && slices.ContainsFunc(shard.Replicas, isUp) {
					beat.Shards = append(beat.Shards, &pb.ShardProgress{Shard: uint32(i), DurableIndex: c.index})
				}
			}
		}
		c.pass(time.Second)
	}
}

func TestAShardWithNoReplicaUpIsNotCopied(t *testing.T) {
	c := withStores(t, 6)
	c.follow(5 * time.Second)
	lost := c.follower.Config().Shards[0].Replicas
	for _, name := range lost {
		c.stop(name)
	}
	c.followWithSources(2 * time.Minute)
	same(t, fmt.Sprint(c.follower.Config().Shards[0].Joining, c.stalled()), "[]")

	c.boot(lost[0], roleStore, 100)
	c.followWithSources(5 * time.Minute)
	same(t, strings.Contains(c.layout(), lost[1]) || strings.Contains(c.layout(), lost[2]), false)
}

func TestACopyThatLosesAllItsSourcesIsNoStall(t *testing.T) {
	c := withStores(t, 3)
	c.boot("s4", roleStore, 14)
	c.follow(2*time.Second, "s4")
	for _, name := range []string{"s1", "s2", "s3"} {
		c.stop(name)
	}
	c.followWithSources(25 * time.Second)
	same(t, c.stalled()+c.layout(), "map[s1:12 s2:12 s3:12] 4")
	c.followWithSources(time.Minute)
	same(t, c.stalled(), "")
}

// laggards all owe the leader an answer, and only "slow" ever gives one.
type laggards struct{ index uint64 }

func (l *laggards) Following(name string) (uint64, bool) {
	if l.index++; name == "slow" {
		return l.index, true
	}
	return 1, true
}

func TestAFollowerThatAcknowledgesNothingIsStalled(t *testing.T) {
	c := newCluster(t, Options{Group: &laggards{}})
	c.bootReady("mute", roleSequencer, 2)
	c.bootReady("slow", roleSequencer, 3)
	c.boot("starting", roleSequencer, 4)
	c.pass(followerStallAfter / 2)
	same(t, c.stalled(), "")
	c.pass(followerStallAfter)
	same(t, c.stalled(), "mute")
}

func TestFrequentElectionsPutOffNoRepair(t *testing.T) {
	for _, dead := range []bool{true, false} {
		c, term := withStores(t, 4), 25*time.Second
		if c.follow(5 * time.Second); dead {
			c.stop("s2")
			term = 8 * time.Second
		}
		c.start("a").submit(nil).commits()
		for range 25 {
			c.failOver()
			c.follow(term, "s2")
		}
		same(t, c.layout(), "map[s1:12 s3:12 s4:12] 0")
	}
}

func TestFollowersThatAreCutOffFromEachOtherAreStalled(t *testing.T) {
	c := newCluster(t, Options{})
	for i, name := range []string{"a", "b", "c"} {
		c.bootReady(name, roleSequencer, uint64(2+i))
	}
	c.beatOf("a").Silences, c.beatOf("b").Silences = map[uint64]uint32{3: 60}, map[uint64]uint32{2: 60}
	c.pass(followerStallAfter / 2)
	same(t, c.stalled(), "")
	c.pass(followerStallAfter)
	same(t, c.stalled(), "a b")
	c.stop("b")
	c.pass(followerStallAfter)
	same(t, c.stalled(), "")
}
