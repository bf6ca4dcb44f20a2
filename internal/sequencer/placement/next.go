package placement

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving a shard
//
// A store first joins: it copies the shard and follows the log, and counts for nothing. Once it has caught up
// it takes a replica's place in one record, and that replica is leaving. From that record on, stage proofs
// need a majority of the new replicas. Bodies committed before it may be only on the old ones, so the leaver
// serves until every new replica has made the log durable past the swap. A shard makes one move at a time.
//
// No copy is dropped unless a replica that is up has caught up, since one that is merely up may have an empty disk. So a
// joiner that is no longer wanted becomes a leaver, unless a majority is known to hold the shard.
//
// A replica that has failed for lack of room leaves even if no store can take its place, once the others are a sound majority.
// It counts for nothing as it is, and may need room to apply the very records that would free some. It joins again when it has room.

// joinsPerStore bounds the shards that one store copies at once.
const joinsPerStore = 4

type planner struct {
	stores   group
	named    map[string]*store
	machines int
}

func newPlanner(stores []Store) planner {
	p := planner{stores: index(stores), named: make(map[string]*store, len(stores))}
	for i, s := range p.stores {
		p.named[s.Name] = s
		p.machines += count(s.machine == i)
	}
	return p
}

func (p planner) group(names []string) group {
	g := make(group, len(names))
	for i, name := range names {
		g[i] = p.named[name]
	}
	return g
}

// Next returns the shards after one more step of each. A shard that takes no step is the same pointer as before.
// Stores must include all that the shards name. CaughtUp reports whether a store has made a shard durable as far as
// the record of that shard's last step.
func Next(shards []*pb.Shard, stores []Store, caughtUp func(shard int, store string) bool) []*pb.Shard {
	p := newPlanner(stores)
	groups, risks := make([]group, len(shards)), make([]risk, len(shards))
	for i, shard := range shards {
		groups[i] = p.group(shard.Replicas)
		risks[i] = groups[i].risk()
		for _, s := range groups[i] {
			s.load++
		}
	}
	next := slices.Clone(shards)
	var idle []int
	for i, shard := range shards {
		behind := func(name string) bool { return !caughtUp(i, name) }
		switch {
		case len(shard.Joining) > 0:
			next[i] = p.continueJoin(i, shard, groups[i], behind)
		case len(shard.Leaving) > 0 && !slices.ContainsFunc(shard.Replicas, behind) && groups[i].holders(behind) > 0:
			next[i] = &pb.Shard{Replicas: shard.Replicas}
		case p.hasSource(shard):
			idle = append(idle, i)
		}
	}
	// The shards at most risk have the first claim on the stores, unless their copies may be stuck as they are.
	slices.SortStableFunc(idle, func(a, b int) int {
		return cmp.Or(count(groups[b].advances(b))-count(groups[a].advances(a)), risks[b].compare(risks[a]))
	})
	for _, i := range idle {
		next[i] = p.startMove(i, shards[i], groups[i])
	}
	return next
}

// advances reports whether some replica of a shard is up and not stuck.
func (g group) advances(shard int) bool {
	return slices.ContainsFunc(g, func(s *store) bool { return !s.Down && !s.Stuck.has(shard) })
}

// holders counts the replicas that are up and have caught up.
func (g group) holders(behind func(string) bool) (n int) {
	for _, s := range g {
		n += count(!s.Down && !behind(s.Name))
	}
	return n
}

// hasSource reports whether a shard is on some store that is up.
func (p planner) hasSource(shard *pb.Shard) bool {
	isUp := func(name string) bool { return p.named[name] != nil && !p.named[name].Down }
	return slices.ContainsFunc(shard.Replicas, isUp) || slices.ContainsFunc(shard.Leaving, isUp)
}

func (p planner) continueJoin(number int, shard *pb.Shard, g group, behind func(string) bool) *pb.Shard {
	joiner := p.named[shard.Joining[0]]
	m, wanted := p.stillWanted(g, g.bytes(number), joiner)
	switch {
	case !wanted && !p.hasSource(shard):
		return shard // no other store could copy it, and the joiner may have all that is left of it
	case !wanted && (shard.Rejoining || g.holders(behind) <= len(g)/2):
		return &pb.Shard{Replicas: shard.Replicas, Leaving: slices.Concat(shard.Leaving, shard.Joining)}
	case !wanted:
		return &pb.Shard{Replicas: shard.Replicas, Leaving: shard.Leaving}
	}
	m.book()
	joiner.coming += g.bytes(number)
	if joiner.Health != Healthy || behind(joiner.Name) {
		// A copy that is stuck, or has no source, holds up no other. It is kept, since the joiner may have all of it already.
		joiner.joins += count(p.hasSource(shard) && !joiner.Stuck.has(number))
		return shard
	}
	leaving := shard.Leaving
	if m.out != nil {
		leaving = slices.Concat(leaving, []string{m.out.Name})
	}
	return &pb.Shard{Replicas: g.with(m).names(), Leaving: leaving}
}

// stillWanted returns the move that a joiner would make now, unless that does harm or keeps a repair waiting.
func (p planner) stillWanted(g group, bytes uint64, joiner *store) (move, bool) {
	before := g.risk()
	m, found := g.admit(joiner, before)
	if !found || !joiner.takesShards() || m.after.compare(before) > 0 {
		return move{}, false
	}
	if before.missing == 0 || m.after.repairs(before) {
		return m, true
	}
	other, found := p.bestMove(g, bytes)
	return m, !found || !other.after.repairs(before)
}

func (p planner) startMove(number int, shard *pb.Shard, g group) *pb.Shard {
	m, found := p.bestMove(g, g.bytes(number))
	if !found {
		return relieveFull(number, shard, g)
	} else if !m.in.canStartCopy() {
		return shard
	}
	unsettled := len(shard.Leaving) > 0 || slices.ContainsFunc(g, func(s *store) bool { return s.Health == Absent })
	if unsettled && !m.after.repairs(g.risk()) {
		return shard
	}
	m.book()
	m.in.joins++
	m.in.coming += g.bytes(number)
	leaving := slices.DeleteFunc(slices.Clone(shard.Leaving), func(name string) bool { return name == m.in.Name })
	return &pb.Shard{Replicas: shard.Replicas, Joining: []string{m.in.Name}, Leaving: leaving, Rejoining: len(leaving) < len(shard.Leaving)}
}

func relieveFull(number int, shard *pb.Shard, g group) *pb.Shard {
	full := slices.IndexFunc(g, func(s *store) bool { return s.Health == Failed && s.DiskLow && !s.Down && s.Stuck.has(number) })
	if full < 0 || len(g) < Replicas {
		return shard
	}
	rest := slices.Delete(slices.Clone(g), full, full+1)
	if slices.ContainsFunc(rest, func(s *store) bool { return s.Health != Healthy || s.Excluded || s.Stuck.has(number) }) {
		return shard
	}
	return &pb.Shard{Replicas: rest.names(), Leaving: slices.Concat(shard.Leaving, []string{g[full].Name})}
}

func (s *store) takesShards() bool {
	return s.Health != Failed && !s.Draining && !s.DiskLow && !s.Excluded
}

func (s *store) canStartCopy() bool { return s.Health == Healthy && s.joins < joinsPerStore }

// bestMove returns the move that lowers a group's risk most, or else evens the load most. Its store may be absent or
// busy, and is then worth waiting for. A move that lowers the risk waits only if no other store would lower it as far.
func (p planner) bestMove(g group, bytes uint64) (best move, found bool) {
	before, heaviest := g.risk(), 0
	for _, s := range g {
		heaviest = max(heaviest, s.load)
	}
	delay := func(m move) int {
		return count(m.after != before) * (2*count(m.in.Suspect) + count(!m.in.canStartCopy()))
	}
	for _, in := range p.stores {
		mayEven := in.Health == Healthy && in.load+1 < heaviest
		if before == (risk{}) && !mayEven || !in.takesShards() || !in.fits(bytes) || slices.Contains(g, in) {
			continue
		}
		m, possible := g.admit(in, before)
		possible = possible && (p.machines < Replicas || m.after.sharedMachines <= before.sharedMachines)
		useful := m.after.compare(before) < 0 || m.after == before && mayEven && m.evens() > 1
		if !possible || !useful {
			continue
		}
		if !found || cmp.Or(m.after.compare(best.after), delay(m)-delay(best), best.evens()-m.evens()) < 0 {
			best, found = m, true
		}
	}
	return best, found
}

// Stranded returns a shard of the named store that could not leave all its draining replicas, if there is one.
func Stranded(shards []*pb.Shard, stores []Store, name string) (shard int, found bool) {
	p := newPlanner(stores)
	for i, shard := range shards {
		if slices.Contains(shard.Replicas, name) && !p.canDrain(p.group(shard.Replicas)) {
			return i, true
		}
	}
	return 0, false
}

func (p planner) canDrain(g group) bool {
	for len(g) < Replicas { // until then, no replica makes way for a store that joins
		m, found := p.bestMove(g, 0)
		if !found {
			return false
		}
		g = g.with(m)
	}
	for _, out := range g {
		if !out.Draining {
			continue
		}
		i := slices.IndexFunc(p.stores, func(in *store) bool {
			free := in.Health == Healthy && in.takesShards() && !slices.Contains(g, in)
			return free && g.with(move{in: in, out: out}).risk().sharedMachines <= g.risk().sharedMachines
		})
		if i < 0 {
			return false
		}
		g = g.with(move{in: p.stores[i], out: out})
	}
	return true
}
