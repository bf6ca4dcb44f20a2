package placement

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestStuckCopiesHoldUpNoOther(t *testing.T) {
	for _, begun := range []bool{false, true} {
		stores, stuck := grid(0, 4, 1), ShardSet{}
		var shards []*pb.Shard
		for i := range joinsPerStore + 1 {
			shards = append(shards, &pb.Shard{Replicas: []string{"s0", "s1", "s2"}})
			if stuck[i] = i < joinsPerStore; stuck[i] && begun {
				shards[i].Joining, stores[3].Stuck = []string{"s3"}, &stuck
			}
		}
		stores[0].Health, stores[0].Down, stores[1].Health, stores[1].Down, stores[2].Stuck = Failed, true, Failed, true, &stuck
		if next := Next(shards, stores, func(int, string) bool { return false }); len(next[joinsPerStore].Joining) == 0 {
			t.Errorf("the sound shard waits: %v", next)
		}
	}
}

func TestADrainIsAllowedExactlyIfItEnds(t *testing.T) {
	for old := 1; old <= Replicas; old++ {
		for all := old; all <= Replicas+1; all++ {
			c := &cluster{TB: t, stores: grid(0, all, 1)}
			c.shards = First(4, c.stores[:old])
			c.stores[0].Draining = true
			_, stranded := Stranded(c.shards, c.stores, "s0")
			if c.settle(); stranded != (c.loads()["s0"] > 0) {
				t.Errorf("%d stores became %d. Stranded is %t, and the loads are %v", old, all, stranded, c.loads())
			}
		}
	}
}

// The leaver may have the only copy of a body that the dead replica staged with it.
func TestALeaverKeepsItsShardIfItsReturnIsGivenUp(t *testing.T) {
	c := &cluster{TB: t, stores: grid(0, 4, 1), shards: []*pb.Shard{{Replicas: []string{"s0", "s1", "s3"}, Leaving: []string{"s2"}}}}
	behind := func(int, string) bool { return false }
	c.stores[0].Health, c.stores[0].Down = Failed, true
	if c.step(behind); !slices.Equal(c.shards[0].Joining, []string{"s2"}) {
		t.Fatalf("the leaver does not replace the dead replica: %v", c.shards)
	}
	c.stores[2].DiskLow = true
	if c.step(behind); !slices.Equal(c.shards[0].Leaving, []string{"s2"}) {
		t.Fatalf("it is told to delete a shard that the replicas have not caught up with: %v", c.shards)
	}
	c.stores[2].DiskLow = false
	c.settle()
	c.checkIdeal()
}

func TestKnownOneLowStoreKeepsItsShards(t *testing.T) {
	c := &cluster{TB: t, stores: grid(0, 5, 1)}
	c.shards = First(10, c.stores)
	c.stores[0].DiskLow = true
	c.settle()
	known.Issue(t, c.loads()["s0"] == 0, c.loads())
}

// A busy store is low each time that its garbage builds up, until the next scrub.
func TestAStoreThatIsLowNowAndThenKeepsNoShardMoving(t *testing.T) {
	c := &cluster{TB: t, stores: grid(0, 4, 1)}
	c.shards = First(12, c.stores)
	for range 10 {
		c.stores[0].DiskLow = !c.stores[0].DiskLow
		c.settle()
	}
	if c.swaps > len(c.shards) {
		t.Errorf("%d shards made %d moves", len(c.shards), c.swaps)
	}
}

// It counts for nothing, and yet it may have the current state, or all of the shard.
func TestAJoinerIsKeptWhileNoOtherStoreHasItsShard(t *testing.T) {
	for _, trouble := range []func(*Store){
		func(s *Store) { s.Health, s.Down = Failed, true },
		func(s *Store) { s.Excluded = true },
		func(s *Store) { s.DiskLow = true },
	} {
		c := &cluster{TB: t, stores: grid(0, 5, 1), shards: []*pb.Shard{{Replicas: []string{"s0", "s1", "s2"}, Joining: []string{"s3"}}}}
		behind := func(int, string) bool { return false }
		for i := range Replicas {
			c.stores[i].Health, c.stores[i].Down = Failed, true
		}
		trouble(&c.stores[3])
		if c.step(behind); !slices.Equal(c.shards[0].Joining, []string{"s3"}) {
			t.Errorf("%+v is told to delete the last copy: %v", c.stores[3], c.shards)
		}
		c.stores[0].Health, c.stores[0].Down = Healthy, false
		if c.step(behind); slices.Contains(c.shards[0].Joining, "s3") {
			t.Errorf("%+v keeps a repair waiting: %v", c.stores[3], c.shards)
		}
	}
}

// A replica that is up may have an empty disk, and one that had caught up may have died since.
func TestNoCopyIsDroppedUntilAReplicaThatHoldsTheShardServes(t *testing.T) {
	replicas := []string{"s0", "s1", "s2"}
	for _, start := range []*pb.Shard{{Replicas: replicas, Joining: []string{"s3"}}, {Replicas: replicas, Leaving: []string{"s3"}}} {
		for states := range 1 << (2 * Replicas) {
			c, served := &cluster{TB: t, stores: grid(0, 5, 1), shards: []*pb.Shard{start}}, false
			c.stores[3].Health, c.stores[3].Down = Failed, true
			holds := map[string]bool{}
			for i, name := range replicas {
				if holds[name] = states>>(2*i)&1 == 1; states>>(2*i)&2 == 0 {
					c.stores[i].Health, c.stores[i].Down = Failed, true
				}
				served = served || holds[name] && !c.stores[i].Down
			}
			for range 3 {
				c.step(func(_ int, name string) bool { return holds[name] })
			}
			if shard := c.shards[0]; !served && !slices.Contains(slices.Concat(shard.Joining, shard.Leaving), "s3") {
				t.Fatalf("%v became %v, though it is on %v of %+v", start, shard, holds, c.stores)
			}
			c.stores[0].Health, c.stores[0].Down, c.stores[1].Health, c.stores[1].Down = Healthy, false, Healthy, false
			if c.settle(); len(c.shards[0].Joining)+len(c.shards[0].Leaving) > 0 {
				t.Fatalf("%v stays %v", start, c.shards[0])
			}
		}
	}
}
