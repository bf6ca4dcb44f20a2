package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/sequencer/placement"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A move is the step that a shard is at, the index that ends the step, and a configuration that has it.
type move struct {
	shard        *pb.Shard
	index, epoch uint64
}

// stores describes every store for package placement.
func (nm *nodeManager) stores() (stores []placement.Store) {
	stuck := map[string]*placement.ShardSet{}
	for h, progress := range nm.health.shards {
		if progress.Waited() < shardStallAfter {
			continue
		} else if stuck[h.store] == nil {
			stuck[h.store] = &placement.ShardSet{}
		}
		(*stuck[h.store])[h.shard] = true
	}
	for _, node := range nm.state.config.Nodes {
		if node.Role != roleStore {
			continue
		}
		verdict := nm.health.verdicts[node.Name]
		store := placement.Store{
			Name: node.Name, Machine: pb.Machine(node.Address), Zone: node.Zone, Down: node.Lost,
			Draining: node.Draining, DiskLow: nm.isLow(node.Name), Excluded: node.Excluded, Suspect: verdict.Suspect,
			Stuck: stuck[node.Name],
		}
		if beat := nm.members[node.Name].heartbeat; beat != nil && beat.RoomBytes != nil {
			store.Space = &placement.Space{Room: *beat.RoomBytes, Shards: map[int]uint64{}}
			for _, shard := range beat.Shards {
				store.Space.Shards[int(shard.GetShard())] = shard.GetBytes()
			}
		}
		switch {
		case verdict.Failed:
			store.Health = placement.Failed
		case node.Lost:
			store.Health = placement.Absent
		}
		stores = append(stores, store)
	}
	return stores
}

func (nm *nodeManager) placeFirstShards() {
	current := nm.state.config.Shards
	if len(current) == 0 || len(current[0].Replicas) > 0 || nm.wentBack() != "" {
		return
	}
	if stores := nm.stores(); len(stores) >= max(1, nm.options.Stores) {
		nm.reconfigure(&pb.Reconfigured{Shards: placement.First(len(current), stores)})
	}
}

// noteMoves records where each step that was logged since the last call ends.
func (nm *nodeManager) noteMoves() {
	config := nm.state.config
	for i, shard := range config.Shards {
		if nm.moves[i].shard != shard {
			nm.moves[i] = move{shard, nm.state.index, config.Epoch}
		}
	}
}

func (nm *nodeManager) tendShards() {
	if nm.wentBack() != "" {
		return
	}
	config := nm.state.config
	shards := placement.Next(config.Shards, nm.stores(), nm.takesOver)
	if !slices.Equal(shards, config.Shards) {
		nm.reconfigure(&pb.Reconfigured{Shards: shards})
	}
}

// caughtUp reports whether a store has made a shard durable as far as its last step.
//
// A store deletes a shard some time after it hears that the shard has left. If the shard is given back meanwhile, the
// store's progress is that of a copy about to go. So progress counts only once the store has acted on the move.
func (nm *nodeManager) caughtUp(shard int, store string) bool {
	step := nm.moves[shard]
	acted := nm.members[store].heartbeat.GetShardsEpoch() >= step.epoch
	return acted && nm.progress(store, shard).GetDurableIndex() >= step.index
}

// progress returns what a store last said of a shard, or nil.
func (nm *nodeManager) progress(store string, shard int) *pb.ShardProgress {
	if m := nm.members[store]; m != nil {
		for _, progress := range m.heartbeat.GetShards() {
			if int(progress.GetShard()) == shard {
				return progress
			}
		}
	}
	return nil
}

func (nm *nodeManager) isLow(name string) bool { return nm.members[name].heartbeat.GetDiskLow() }

// logDiskLow reports whether a sequencer's disk is low.
func (nm *nodeManager) logDiskLow() bool {
	return slices.ContainsFunc(nm.state.config.Nodes, func(node *pb.Node) bool { return node.Role == roleSequencer && nm.isLow(node.Name) })
}

// lowMajority returns the members of a group whose disks are low, unless a majority has room. One that is down has none.
func (nm *nodeManager) lowMajority(group []string) []string {
	low := slices.DeleteFunc(slices.Clone(group), func(name string) bool { return !nm.isLow(name) })
	if len(low) == 0 {
		return nil
	}
	roomy := slices.DeleteFunc(slices.Clone(group), func(name string) bool {
		return nm.isLow(name) || slices.ContainsFunc(nm.state.config.Nodes, func(node *pb.Node) bool { return node.Name == name && node.Lost })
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
	logDiskLow := l.nodes.logDiskLow()
	for i, shard := range l.state.config.Shards {
		var indexes []uint64
		for _, name := range slices.Concat(shard.Replicas, shard.Joining) {
			progress, grace := l.nodes.progress(name, i), forLaggard
			if logDiskLow || l.state.nodes[name].Lost {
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
