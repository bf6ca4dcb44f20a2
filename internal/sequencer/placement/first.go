package placement

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// First places a new cluster's shards. Within the rules for machines and zones, it gives the stores equal numbers of
// shards, and any two of them as few in common as it can. A few slow stores then have little that no other can answer
// for, and more of a lookup's names have some store in common.
func First(shardCount int, stores []Store) []*pb.Shard {
	p := newPlanner(stores)
	for _, s := range p.stores {
		s.Store = Store{Name: s.Name} // whatever its state, it gets its part
	}
	groups, common := make([]group, shardCount), map[[2]*store]int{}
	for i := range groups {
		for range min(Replicas, len(stores)) {
			next := p.firstChoice(groups[i], common)
			for _, other := range groups[i] {
				common[[2]*store{next, other}]++
				common[[2]*store{other, next}]++
			}
			groups[i] = append(groups[i], next)
			next.load++
		}
	}
	p.settle(groups)
	shards := make([]*pb.Shard, shardCount)
	for i, g := range groups {
		shards[i] = &pb.Shard{Replicas: g.names()}
	}
	return shards
}

// firstChoice returns the next replica of a group. Common counts the shards that each pair of stores has so far.
func (p planner) firstChoice(g group, common map[[2]*store]int) *store {
	type choice struct {
		move
		overlap int
	}
	var choices []choice
	for _, s := range p.stores {
		if slices.Contains(g, s) {
			continue
		}
		var c choice
		c.move, _ = g.admit(s, risk{}) // a group that is short admits any store
		for _, other := range g {
			c.overlap += common[[2]*store{s, other}]
		}
		choices = append(choices, c)
	}
	return slices.MinFunc(choices, func(a, b choice) int {
		return cmp.Or(a.after.compare(b.after), a.in.load-b.in.load, a.overlap-b.overlap)
	}).in
}

// settle makes at once the moves that Next would plan, while they cost no copying.
func (p planner) settle(groups []group) {
	for moved := true; moved; {
		moved = false
		for i, g := range groups {
			if m, found := p.bestMove(g, 0); found {
				m.book()
				groups[i], moved = g.with(m), true
			}
		}
	}
}
