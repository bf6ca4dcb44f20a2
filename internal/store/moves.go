package store

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// awaitedMoves has the step that each shard is at whose move waits for this store.
//
// The leader takes a move's next step once stores have made the shard durable past the last. That needs one early sync
// for each step. Syncing early throughout a repair would multiply the work of compaction, just when stores are short.
type awaitedMoves struct {
	store string
	steps map[uint32]moveStep
}

type moveStep struct {
	shard *pb.Shard
	index uint64 // at or after the step's record
}

// awaitSync reports whether a sync would now let some move go on. The configuration was logged by the index that was heard.
func (m awaitedMoves) awaitSync(config *pb.Config, heard uint64, held []*pb.ShardProgress, isPartial func(shard uint32) bool) (awaited bool) {
	for _, progress := range held {
		number := progress.Shard
		if int(number) >= len(config.Shards) || !m.isUrgent(config, config.Shards[number]) {
			delete(m.steps, number)
			continue
		}
		if shard := config.Shards[number]; !m.steps[number].shard.EqualVT(shard) {
			m.steps[number] = moveStep{shard, heard}
		}
		if step := m.steps[number].index; progress.DurableIndex < step && step <= progress.AppliedIndex && !isPartial(number) {
			awaited = true
		}
	}
	return awaited
}

// isUrgent is true of a shard that this store joins, or that a live store waits to leave.
func (m awaitedMoves) isUrgent(config *pb.Config, shard *pb.Shard) bool {
	waitsToLeave := func(node *pb.Node) bool { return !node.Lost && slices.Contains(shard.Leaving, node.Name) }
	return slices.Contains(shard.Joining, m.store) || slices.ContainsFunc(config.Nodes, waitsToLeave)
}
