package store

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The log gains an entry each second. The joiner copies from second 10 to 20, has the history at 40, and takes over at 50.
func TestAMoveSyncsEarlyOnceForEachStepThatWaits(t *testing.T) {
	for _, c := range []struct {
		store string
		lost  bool
		want  []uint64
	}{{"replica", false, []uint64{50}}, {"joiner", false, []uint64{40, 50}}, {"replica", true, nil}, {"joiner", true, []uint64{40}}} {
		moves, progress, joins := awaitedMoves{c.store, map[uint32]moveStep{}}, &pb.ShardProgress{}, c.store == "joiner"
		var synced []uint64
		for second := uint64(1); second < 70; second++ {
			shard := &pb.Shard{Replicas: []string{"replica", "other", "leaver"}}
			if second >= 50 {
				shard = &pb.Shard{Replicas: []string{"replica", "other", "joiner"}, Leaving: []string{"leaver"}}
			} else if second >= 10 {
				shard.Joining = []string{"joiner"}
			}
			if !joins || second >= 20 {
				progress.AppliedIndex = second
			}
			config := &pb.Config{Shards: []*pb.Shard{shard}, Nodes: []*pb.Node{{Name: "leaver", Lost: c.lost}}}
			if moves.awaitSync(config, second, []*pb.ShardProgress{progress}, func(uint32) bool { return joins && second < 40 }) {
				synced, progress.DurableIndex = append(synced, second), progress.AppliedIndex
			}
		}
		if !slices.Equal(synced, c.want) {
			t.Errorf("%+v: it synced early at seconds %v", c, synced)
		}
	}
}
