package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A cluster follows the plans, and checks each step against the rules.
type cluster struct {
	testing.TB
	stores []Store
	shards []*pb.Shard
	swaps  int
}

// grid returns stores listed machine by machine. Machines are dealt to the zones, of which there may be none.
func grid(zones, machines, storesEach int) (stores []Store) {
	for i := range machines * storesEach {
		s := Store{Name: fmt.Sprint("s", i), Machine: fmt.Sprint("m", i/storesEach)}
		if zones > 0 {
			s.Zone = fmt.Sprint("z", i/storesEach%zones)
		}
		stores = append(stores, s)
	}
	return stores
}

func machineOf(s Store) string { return s.Machine }
func zoneOf(s Store) string    { return s.Zone }

// spread counts the machines or zones of some stores, up to the number of replicas.
func spread(stores []Store, place func(Store) string) int {
	places := map[string]bool{}
	for _, s := range stores {
		places[place(s)] = true
	}
	return min(Replicas, len(places))
}

func (c *cluster) named(names []string) []Store {
	return slices.DeleteFunc(slices.Clone(c.stores), func(s Store) bool { return !slices.Contains(names, s.Name) })
}

func mustGo(s Store) bool { return s.Health == Failed || s.Draining }

func (c *cluster) step(caughtUp func(int, string) bool) (changed bool) {
	next, joins := Next(c.shards, c.stores, caughtUp), map[string]int{}
	for i, shard := range next {
		old := c.shards[i]
		before, after := c.named(old.Replicas), c.named(shard.Replicas)
		holders := slices.Concat(shard.Replicas, shard.Joining, shard.Leaving)
		gone := slices.DeleteFunc(slices.Clone(before), func(s Store) bool { return slices.Contains(after, s) })
		switch {
		case len(c.named(holders)) != len(holders) || len(after) < len(before) || len(gone) > 1:
			c.Fatalf("%v became %v", old, shard)
		case len(gone) == 1 && !slices.Contains(shard.Leaving, gone[0].Name):
			c.Fatalf("%v became %v, with no time for the leaver's bodies to be copied", old, shard)
		case !slices.Equal(before, after) && !caughtUp(i, old.Joining[0]):
			c.Fatalf("%v became %v before the joiner had caught up", old, shard)
		case spread(after, machineOf) < spread(before, machineOf):
			c.Fatalf("a shard went to fewer machines: from %v to %v", before, after)
		case spread(after, machineOf) == spread(before, machineOf) && spread(after, zoneOf) < spread(before, zoneOf) &&
			!mustGo(gone[0]):
			c.Fatalf("a shard went to fewer zones by choice: from %v to %v", before, after)
		}
		c.swaps += len(gone)
		for _, name := range shard.Joining {
			if joins[name]++; joins[name] > joinsPerStore {
				c.Fatalf("%s copies %d shards at once", name, joins[name])
			}
		}
	}
	changed, c.shards = !slices.Equal(next, c.shards), next
	return changed
}

func (c *cluster) settle() {
	for steps := 0; c.step(func(int, string) bool { return true }); steps++ {
		if steps > 20*len(c.shards) {
			c.Fatalf("the shards never stop moving: %v on %v", c.shards, c.stores)
		}
	}
}

func (c *cluster) loads() map[string]int {
	loads := map[string]int{}
	for _, shard := range c.shards {
		for _, name := range shard.Replicas {
			loads[name]++
		}
	}
	return loads
}

// checkIdeal holds a settled cluster to the best that its sound stores allow, if they are on enough machines.
func (c *cluster) checkIdeal() {
	sound := slices.DeleteFunc(slices.Clone(c.stores), mustGo)
	if len(sound) < Replicas || spread(sound, machineOf) < spread(c.stores, machineOf) {
		return
	}
	for _, shard := range c.shards {
		replicas := c.named(shard.Replicas)
		if len(replicas) != Replicas || slices.ContainsFunc(replicas, mustGo) ||
			spread(replicas, machineOf) < spread(sound, machineOf) || spread(replicas, zoneOf) < spread(sound, zoneOf) {
			c.Fatalf("a shard rests on %v, of %v", replicas, c.stores)
		}
	}
	loads := c.loads()
	for _, a := range sound {
		for _, b := range sound {
			if a.Machine == b.Machine && loads[a.Name] > loads[b.Name]+1 {
				c.Fatalf("%s and %s share a machine, and the loads are %v", a.Name, b.Name, loads)
			}
		}
	}
}

// blind returns the shards as a planner that knew no machines or zones would place them.
func blind(shards int, stores []Store) []*pb.Shard {
	stores = slices.Clone(stores)
	for i := range stores {
		stores[i].Machine, stores[i].Zone = "", ""
	}
	return First(shards, stores)
}

func TestAnyClusterReachesItsBestPlacementThroughAnyFaults(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			all := grid(random.IntN(5), 1+random.IntN(7), 4)
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			all = all[:1+random.IntN(len(all))]
			c := &cluster{TB: t, stores: all[:1+random.IntN(len(all))]}
			c.shards = First(1+random.IntN(30), c.stores)
			c.checkIdeal()
			if c.step(func(int, string) bool { return true }) {
				t.Fatalf("a new cluster moves its shards: %v on %v", c.shards, c.stores)
			}
			if random.IntN(2) == 0 {
				c.shards = blind(len(c.shards), c.stores)
			}
			for range 40 {
				c.injectFault(random, all)
				luck := random.Uint64()
				c.step(func(shard int, store string) bool { return luck>>((shard+len(store))%64)&1 == 0 })
			}
			for i := range c.stores {
				c.stores[i].DiskLow, c.stores[i].Excluded = false, false
				if c.stores[i].Health == Absent {
					c.stores[i].Health = Healthy
				}
			}
			c.settle()
			c.checkIdeal()
		})
	}
}

func (c *cluster) injectFault(random *rand.Rand, all []Store) {
	switch s := &c.stores[random.IntN(len(c.stores))]; random.IntN(16) {
	case 0:
		s.Health = Failed
	case 1:
		s.Health = Absent
	case 2:
		s.DiskLow = true
	case 3:
		s.Draining = s.Draining || random.IntN(3) == 0
	case 4, 5, 6:
		s.Health, s.DiskLow, s.Excluded = Healthy, false, false
	case 9:
		s.Excluded, s.Suspect = true, true
	case 7, 8:
		c.stores = all[:min(len(all), len(c.stores)+1)]
	}
}

func TestFirstShardsAreEvenAndSeldomTogether(t *testing.T) {
	for count := 1; count <= 40; count++ {
		for _, shards := range []int{1, 12, count, 4 * count} {
			c, sets := &cluster{TB: t, stores: grid(0, count, 1)}, map[string]int{}
			c.shards = First(shards, c.stores)
			for _, shard := range c.shards {
				if len(c.named(shard.Replicas)) != min(Replicas, count) {
					t.Fatalf("of %d stores, a shard is on %v", count, shard.Replicas)
				}
				sets[fmt.Sprint(c.named(shard.Replicas))]++
			}
			if most := slices.Max(slices.Collect(maps.Values(c.loads()))); most > (Replicas*shards+count-1)/count {
				t.Errorf("one of %d stores has %d of %d shards", count, most, shards)
			}
			if most := slices.Max(slices.Collect(maps.Values(sets))); count >= 12 && most > 3 {
				t.Errorf("three of %d stores have the only copies of %d of %d shards", count, most, shards)
			}
		}
	}
}

func TestABlindPlacementIsMendedWithFewCopies(t *testing.T) {
	for _, stores := range [][]Store{grid(0, 3, 3), grid(3, 12, 1), grid(3, 9, 4)} {
		c := &cluster{TB: t, stores: stores, shards: blind(4*len(stores), stores)}
		needed := 0
		for _, shard := range c.shards {
			needed += Replicas - spread(c.named(shard.Replicas), func(s Store) string {
				if s.Zone == "" {
					return s.Machine
				}
				return s.Zone
			})
		}
		c.settle()
		c.checkIdeal()
		t.Logf("%d stores: %d copies, of %d needed", len(stores), c.swaps, needed)
		if needed == 0 || c.swaps > needed*3/2 {
			t.Errorf("%d copies were made, and %d needed", c.swaps, needed)
		}
	}
}

func TestALostZonesShardsAreCopiedAndMoveBack(t *testing.T) {
	c := &cluster{TB: t, stores: grid(3, 6, 1)}
	c.shards = First(24, c.stores)
	for _, health := range []Health{Failed, Healthy} {
		c.stores[0].Health, c.stores[3].Health = health, health
		c.settle()
		c.checkIdeal()
	}
	if loads := fmt.Sprint(c.loads()); loads != "map[s0:12 s1:12 s2:12 s3:12 s4:12 s5:12]" {
		t.Fatal(loads)
	}
}

func TestALostMachinesShardsWaitForAnotherMachine(t *testing.T) {
	c := &cluster{TB: t, stores: grid(0, 3, 2)}
	c.shards = First(12, c.stores)
	c.stores[0].Health, c.stores[1].Health = Failed, Failed
	c.settle()
	c.stores[0].Draining = true
	if _, stranded := Stranded(c.shards, c.stores, "s0"); !stranded || c.swaps > 0 {
		t.Fatalf("stranded: %t, after %d swaps", stranded, c.swaps)
	}
	c.stores = append(c.stores, Store{Name: "new", Machine: "another"})
	if _, stranded := Stranded(c.shards, c.stores, "s0"); stranded {
		t.Fatal("a store on a new machine does not help")
	}
	c.settle()
	c.checkIdeal()
}

func TestABusyStoreHoldsUpNoRepair(t *testing.T) {
	c := &cluster{TB: t, stores: grid(0, 5, 1)}
	c.shards = First(24, c.stores[:4])
	c.stores[0].Health = Failed
	for range 100 {
		c.step(func(_ int, store string) bool { return store != "s4" })
	}
	if left := c.loads()["s0"]; left > joinsPerStore {
		t.Fatalf("%d shards are still on the failed store", left)
	}
}

func BenchmarkNext(b *testing.B) {
	for _, lost := range []bool{false, true} {
		b.Run(fmt.Sprint("zone lost: ", lost), func(b *testing.B) {
			stores := grid(3, 360, 1)
			shards := First(1024, stores)
			for i := 0; lost && i < len(stores); i += 3 {
				stores[i].Health = Failed
			}
			for b.Loop() {
				Next(shards, stores, func(int, string) bool { return true })
			}
		})
	}
}

func BenchmarkFirst(b *testing.B) {
	for b.Loop() {
		First(1024, grid(3, 360, 1))
	}
}

func TestCopiesWithNoSourceHoldUpNoRepair(t *testing.T) {
	stores := []Store{{Name: "kept"}, {Name: "spare"}}
	for _, name := range []string{"a", "b", "c"} {
		stores = append(stores, Store{Name: name, Health: Failed, Down: true})
	}
	shards := []*pb.Shard{{Replicas: []string{"a", "b", "kept"}}}
	for range joinsPerStore {
		shards = append(shards, &pb.Shard{Replicas: []string{"a", "b", "c"}},
			&pb.Shard{Replicas: []string{"a", "b", "c"}, Joining: []string{"spare"}})
	}
	next := Next(shards, stores, func(int, string) bool { return false })
	if !slices.Equal(next[0].Joining, []string{"spare"}) || !slices.Equal(next[1:], shards[1:]) {
		t.Errorf("only the first shard should take a step: %v", next)
	}
}
