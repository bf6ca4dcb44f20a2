package store

import (
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// steps counts work that no durable index shows yet, so that the leader can tell a long job from a stalled one.
// Shards take turns, so a shard is credited with the work of all that it waits behind.
type steps struct {
	front   atomic.Uint64 // for the shards that keep up with the log
	catchUp atomic.Uint64 // for those that are being copied, lack their history, or are far behind
}

// counting returns keep, made to count a step each time that it succeeds.
func counting(steps *atomic.Uint64, keep func([]*pb.Piece) error) func([]*pb.Piece) error {
	return func(pieces []*pb.Piece) error {
		err := keep(pieces)
		if err == nil {
			steps.Add(1)
		}
		return err
	}
}

// describeProgress adds what only the process knows to the replica's progress.
func (s *server) describeProgress(shards []*pb.ShardProgress, isPartial func(shard uint32) bool) {
	highest := uint64(0)
	for _, shard := range shards {
		highest = max(highest, shard.AppliedIndex)
	}
	for _, shard := range shards {
		standing := &s.shards[shard.Shard]
		shard.CopiedIndex, shard.Steps = standing.wantedLog(), s.steps.front.Load()
		if standing.copying.Load() || isPartial(shard.Shard) || shard.AppliedIndex+nearby < highest {
			shard.Steps = s.steps.catchUp.Load()
		}
		if since(&standing.stuckAt) < troubleLasts { // it has had its turn, and waits behind nobody
			shard.Steps = standing.steps.Load()
		}
		standing.steps.Store(shard.Steps)
	}
}
