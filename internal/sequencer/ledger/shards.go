package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving a shard
//
// A store first joins: it copies the shard and follows the log, and counts for nothing. Once it has caught up
// it takes a replica's place in one record, and that replica is leaving. From that record on, stage proofs
// need a majority of the new replicas. Bodies committed before it may be only on the old ones, so the leaver
// serves until every new replica has made the log durable past the swap. A shard makes one move at a time.
//
// A store deletes a shard some time after it hears that the shard has left. If the shard is given back meanwhile, the
// store's progress is that of a copy about to go. So progress counts only once the store has acted on the move.

const (
	replicaCount = 3
	// deadAfter is how long a store is silent before its shards are copied elsewhere.
	deadAfter = 30 * time.Second
	// joinsPerStore bounds the shards that one store copies at once.
	joinsPerStore = 4
)

// A move is the step that a shard is at, the index that ends the step, and a configuration that has it.
type move struct {
	shard        *pb.Shard
	index, epoch uint64
}

// usableStores returns the stores that may be given shards.
func (l *Leader) usableStores() (names []string) {
	for _, node := range l.state.config.Nodes {
		if node.Role == roleStore && !node.Lost && !node.Draining && !l.isLow(node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (l *Leader) placeFirstShards() {
	current := l.state.config.Shards
	var stores []string
	for _, node := range l.state.config.Nodes {
		if node.Role == roleStore {
			stores = append(stores, node.Name)
		}
	}
	if len(current) == 0 || len(current[0].Replicas) > 0 || len(stores) < max(1, l.options.Stores) || l.wentBack() != "" {
		return
	}
	l.reconfigure(&pb.Reconfigured{Shards: firstShards(len(current), stores)})
}

// firstShards gives the stores equal numbers of shards, and any two of them as few in common as it can. A few slow stores
// then have little that no other can answer for, and more of a lookup's names have some store in common.
func firstShards(count int, stores []string) []*pb.Shard {
	shards, load, common := make([]*pb.Shard, count), map[string]int{}, map[[2]string]int{}
	for i := range shards {
		var replicas []string
		overlap := func(name string) (sum int) {
			for _, other := range replicas {
				sum += common[[2]string{name, other}]
			}
			return sum
		}
		for range min(replicaCount, len(stores)) {
			free := slices.DeleteFunc(slices.Clone(stores), func(name string) bool { return slices.Contains(replicas, name) })
			next := slices.MinFunc(free, func(a, b string) int { return cmp.Or(load[a]-load[b], overlap(a)-overlap(b)) })
			for _, other := range replicas {
				common[[2]string{next, other}]++
				common[[2]string{other, next}]++
			}
			replicas = append(replicas, next)
			load[next]++
		}
		shards[i] = &pb.Shard{Replicas: replicas}
	}
	return shards
}

// progress returns what a store last said of a shard, or nil.
func (l *Leader) progress(store string, shard int) *pb.ShardProgress {
	if m := l.members[store]; m != nil {
		for _, progress := range m.heartbeat.GetShards() {
			if int(progress.GetShard()) == shard {
				return progress
			}
		}
	}
	return nil
}

func (l *Leader) isLow(name string) bool { return l.members[name].heartbeat.GetDiskLow() }

// cramped reports whether a sequencer's disk is low.
func (l *Leader) cramped() bool {
	return slices.ContainsFunc(l.state.config.Nodes, func(node *pb.Node) bool { return node.Role == roleSequencer && l.isLow(node.Name) })
}

// lowMajority returns the members of a group whose disks are low, unless a majority has room. One that is down has none.
func (l *Leader) lowMajority(group []string) []string {
	low := slices.DeleteFunc(slices.Clone(group), func(name string) bool { return !l.isLow(name) })
	if len(low) == 0 {
		return nil
	}
	roomy := slices.DeleteFunc(slices.Clone(group), func(name string) bool {
		return l.isLow(name) || slices.ContainsFunc(l.state.config.Nodes, func(node *pb.Node) bool { return node.Name == name && node.Lost })
	})
	if len(roomy) > len(group)/2 {
		return nil
	}
	return low
}

// trimmable returns how far a majority of every shard's replicas has made the log durable, or less while
// another replica has grace. One that is copying has it for as long as that takes, or it might never finish.
func (l *Leader) trimmable() uint64 {
	index, forLost, forLaggard := l.state.index, l.indexAgo(lostGrace), l.indexAgo(laggardGrace)
	cramped := l.cramped()
	for i, shard := range l.state.config.Shards {
		var indexes []uint64
		for _, name := range slices.Concat(shard.Replicas, shard.Joining) {
			progress, grace := l.progress(name, i), forLaggard
			if cramped || l.state.nodes[name].Lost {
				grace = forLost
			} else if copied := progress.GetCopiedIndex(); copied > 0 {
				grace = copied
			}
			index, indexes = min(index, max(progress.GetDurableIndex(), grace)), append(indexes, progress.GetDurableIndex())
		}
		if indexes = indexes[:len(shard.Replicas)]; len(indexes) == 0 {
			return 0
		}
		slices.Sort(indexes)
		index = min(index, indexes[(len(indexes)-1)/2])
	}
	return index
}

// A placement plans one round of moves.
type placement struct {
	*Leader
	usable  []string
	load    map[string]int // replicas and joins
	joining map[string]int
}

func (l *Leader) tendShards() {
	if l.wentBack() != "" {
		return
	}
	shards := slices.Clone(l.state.config.Shards)
	p := placement{l, l.usableStores(), map[string]int{}, map[string]int{}}
	for _, shard := range shards {
		for _, name := range slices.Concat(shard.Replicas, shard.Joining) {
			p.load[name]++
		}
		for _, name := range shard.Joining {
			p.joining[name]++
		}
	}
	// Count each move under way as made, so that the next is not planned on a load that is about to go.
	replaced := make([]string, len(shards))
	for i, shard := range shards {
		if len(shard.Joining) > 0 && len(shard.Replicas) >= replicaCount {
			replaced[i] = p.worst(shard)
			p.load[replaced[i]]--
		}
	}
	for i, shard := range shards {
		if len(shard.Replicas) > 0 {
			shards[i] = p.next(i, shard, replaced[i])
		}
	}
	if !slices.Equal(shards, l.state.config.Shards) {
		l.reconfigure(&pb.Reconfigured{Shards: shards})
	}
}

// next returns a shard after its next step, or as it is.
func (p placement) next(i int, shard *pb.Shard, replaced string) *pb.Shard {
	if p.moves[i].shard != shard {
		p.moves[i] = move{shard, p.state.index, p.state.config.Epoch}
	}
	behind := func(name string) bool {
		return p.members[name].heartbeat.GetShardsEpoch() < p.moves[i].epoch || p.progress(name, i).GetDurableIndex() < p.moves[i].index
	}
	switch {
	case len(shard.Joining) > 0:
		joiner := shard.Joining[0]
		if p.mustGo(joiner) || p.isLow(joiner) {
			return &pb.Shard{Replicas: shard.Replicas, Leaving: shard.Leaving}
		}
		if behind(joiner) || p.state.nodes[joiner].Lost {
			return shard
		}
		replicas := slices.DeleteFunc(slices.Concat(shard.Replicas, shard.Joining), func(name string) bool { return name == replaced })
		leaving := shard.Leaving
		if replaced != "" {
			leaving = slices.Concat(leaving, []string{replaced})
		}
		return &pb.Shard{Replicas: replicas, Leaving: leaving}
	case len(shard.Leaving) > 0 && !slices.ContainsFunc(shard.Replicas, behind):
		return &pb.Shard{Replicas: shard.Replicas}
	}
	worst, best := p.worst(shard), p.best(shard)
	short := len(shard.Replicas) < replicaCount
	uneven := len(shard.Leaving) == 0 && p.load[worst] > p.load[best]+1 && !p.anyLost(shard)
	crowded := len(shard.Leaving) == 0 && len(p.lowMajority(shard.Replicas)) > 0
	if best == "" || !short && !p.mustGo(worst) && !uneven && !crowded {
		return shard
	}
	p.load[best]++
	p.joining[best]++
	if !short {
		p.load[worst]--
	}
	leaving := slices.DeleteFunc(slices.Clone(shard.Leaving), func(name string) bool { return name == best })
	return &pb.Shard{Replicas: shard.Replicas, Joining: []string{best}, Leaving: leaving}
}

func (p placement) dead(name string) bool {
	return p.state.nodes[name].Lost && p.clock-p.members[name].heard > deadAfter
}

func (p placement) mustGo(name string) bool { return p.dead(name) || p.state.nodes[name].Draining }

func (p placement) anyLost(shard *pb.Shard) bool {
	return slices.ContainsFunc(shard.Replicas, func(name string) bool { return p.state.nodes[name].Lost })
}

// worst returns the replica to replace first: a lost one, a draining one, one that lacks room, or the most loaded.
func (p placement) worst(shard *pb.Shard) string {
	badness := func(name string) int {
		switch node := p.state.nodes[name]; {
		case p.dead(name):
			return math.MaxInt
		case node.Lost:
			return math.MaxInt - 1
		case node.Draining:
			return math.MaxInt - 2
		case p.isLow(name):
			return len(p.state.config.Shards) + p.load[name]
		}
		return p.load[name]
	}
	return slices.MaxFunc(shard.Replicas, func(a, b string) int { return cmp.Compare(badness(a), badness(b)) })
}

// best returns the least loaded store that could join the shard now, or "".
func (p placement) best(shard *pb.Shard) (best string) {
	for _, name := range p.usable {
		if !slices.Contains(shard.Replicas, name) && (best == "" || p.load[name] < p.load[best]) {
			best = name
		}
	}
	if p.joining[best] >= joinsPerStore {
		return ""
	}
	return best
}
