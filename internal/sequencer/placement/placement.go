// Package placement decides which stores hold each shard. It has no clock and no state: the same shards and stores
// always give the same plan, so a new leader carries on where the last one stopped.
//
// A shard's replicas are on as many machines as possible, and then in as many zones as possible. No move puts a shard on
// fewer machines, even to replace a dead replica: two replicas are a majority, so their machine could hold the only
// copies of an acknowledged body. Only the replacement of a failed or draining replica puts a shard in fewer zones, and
// the shard moves back once a store in another zone can take it.
//
// Within those rules the stores get equal numbers of shards. A shard moves for these reasons, the most urgent first:
//
//  1. A replica has been silent or stalled for 30 s, or is being drained.
//  2. Two replicas share a machine, or a zone, and need not.
//  3. No majority of its replicas has room on disk.
//  4. A replica has two shards more than a store that could take its place.
//
// The old store serves until the new one has taken its place. At most four shards move to one store at once.
package placement

import (
	"cmp"
	"slices"
)

// Replicas is how many stores hold a shard, if there are that many.
const Replicas = 3

// Health says whether a store works.
type Health int

const (
	// Healthy stores may be given shards.
	Healthy Health = iota
	// Absent stores do not work now and may soon again. They keep their shards.
	Absent
	// Failed stores are replaced.
	Failed
)

// Store is what placement needs to know of one store.
type Store struct {
	Name string
	// An empty Machine or Zone is unknown, and is taken to differ from every other.
	Machine, Zone string
	Health        Health
	// Nothing can be copied from a store that is Down. One that has Failed may still answer.
	Down bool
	// A store that is Draining gives up its shards. Neither it nor one with DiskLow gets more.
	Draining, DiskLow bool
	// An Excluded store keeps its shards and gets no more. A Suspect one is the last choice for a repair.
	Excluded, Suspect bool
	// Stuck has the shards on which it has work left, and makes no progress.
	Stuck *ShardSet
	// Space is nil if it is unknown, and any shard may then fit.
	Space *Space
}

// Space says in bytes how much more a store can hold, and how large its shards are.
type Space struct {
	Room   uint64
	Shards map[int]uint64
}

// A ShardSet has shards' numbers. A nil one is empty.
type ShardSet map[int]bool

func (s *ShardSet) has(shard int) bool { return s != nil && (*s)[shard] }

type store struct {
	Store
	machine, zone int
	load          int    // its shards, once the moves under way are made
	joins         int    // the shards that it is copying
	coming        uint64 // their bytes, of which some may be on its disk already
}

// A group is the replicas of one shard.
type group []*store

// index numbers the machines and zones, which makes them quick to compare. Each gets its first store's position.
func index(stores []Store) group {
	all := make(group, len(stores))
	machines, zones := map[string]int{}, map[string]int{}
	for i, s := range stores {
		all[i] = &store{Store: s, machine: number(machines, s.Machine, i), zone: number(zones, s.Zone, i)}
	}
	return all
}

func number(numbers map[string]int, name string, unused int) int {
	if _, known := numbers[name]; !known || name == "" {
		numbers[name] = unused
	}
	return numbers[name]
}

// bytes returns the least that any replica knows a shard to take, since the others may have more garbage.
func (g group) bytes(shard int) (least uint64) {
	for _, s := range g {
		if s.Space != nil && s.Space.Shards[shard] > 0 {
			least = min(cmp.Or(least, s.Space.Shards[shard]), s.Space.Shards[shard])
		}
	}
	return least
}

func (s *store) fits(bytes uint64) bool { return s.Space == nil || s.coming+bytes <= s.Space.Room }

func (g group) names() []string {
	names := make([]string, len(g))
	for i, s := range g {
		names[i] = s.Name
	}
	return names
}

// A risk says how far a group is from the ideal, whose risk is zero. The fields are in order of importance.
type risk struct {
	missing        int // replicas that have failed or do not exist
	draining       int
	sharedMachines int // replicas on the machine of an earlier one
	sharedZones    int
	diskLow        int // counted only if no majority has room
}

func (r risk) compare(other risk) int {
	return cmp.Or(r.missing-other.missing, r.draining-other.draining,
		r.sharedMachines-other.sharedMachines, r.sharedZones-other.sharedZones, r.diskLow-other.diskLow)
}

// repairs reports whether r has more replicas that will stay than before.
func (r risk) repairs(before risk) bool {
	return cmp.Or(r.missing-before.missing, r.draining-before.draining) < 0
}

func (g group) risk() risk {
	r, withRoom := risk{missing: Replicas - len(g)}, 0
	for i, s := range g {
		switch {
		case s.Health == Failed:
			r.missing++
		case s.Draining:
			r.draining++
		case s.DiskLow:
			r.diskLow++
		case s.Health == Healthy:
			withRoom++
		}
		if slices.ContainsFunc(g[:i], func(other *store) bool { return other.machine == s.machine }) {
			r.sharedMachines++
		}
		if slices.ContainsFunc(g[:i], func(other *store) bool { return other.zone == s.zone }) {
			r.sharedZones++
		}
	}
	if withRoom > len(g)/2 {
		r.diskLow = 0
	}
	return r
}

// A move adds one store to a group. Unless the group is short of replicas, it takes another out.
type move struct {
	in, out *store
	after   risk
}

func (g group) with(m move) group {
	return append(slices.DeleteFunc(slices.Clone(g), func(s *store) bool { return s == m.out }), m.in)
}

// admit returns the best move that brings a store into the group. There is none if each would cost a machine.
func (g group) admit(in *store, before risk) (best move, found bool) {
	var buffer [Replicas]*store
	if len(g) < Replicas {
		return move{in: in, after: append(append(group(buffer[:0]), g...), in).risk()}, true
	}
	for i, out := range g {
		changed := append(group(buffer[:0]), g...)
		changed[i] = in
		m := move{in, out, changed.risk()}
		if m.after.sharedMachines > before.sharedMachines {
			continue
		}
		if !found || cmp.Or(m.after.compare(best.after), compareLeavers(out, best.out)) < 0 {
			best, found = m, true
		}
	}
	return best, found
}

// compareLeavers puts first the store that is less fit, or else has more shards.
func compareLeavers(a, b *store) int {
	return cmp.Or(int(b.Health-a.Health), count(b.Excluded)-count(a.Excluded), count(b.DiskLow)-count(a.DiskLow),
		b.load-a.load)
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// evens returns by how many shards the move's stores differ. It makes the loads more even if that is two or more.
func (m move) evens() int {
	if m.out == nil {
		return -m.in.load
	}
	return m.out.load - m.in.load
}

// book counts a move as made, so that the next is not planned on a load that is about to change.
func (m move) book() {
	m.in.load++
	if m.out != nil {
		m.out.load--
	}
}
