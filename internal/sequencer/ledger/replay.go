package ledger

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Replay is a batch that a leader decided, and all that can be worked out about it without the state.
type Replay struct {
	index uint64
	head  uint64
	stamp uint64
	steps []step
}

// A step is one record.
type step struct {
	record  *pb.Record
	newRun  *run // if it is an acceptance
	end     *pb.End
	serial  uint64 // of the run that ends
	effects effects
}

// NewReplay takes over a batch. Any thread may call it, and so spare the one that applies.
func NewReplay(index uint64, batch *pb.Batch) Replay {
	steps, room := make([]step, len(batch.Records)), make([]keys.Key, 0, 8*len(batch.Records))
	for i, record := range batch.Records {
		next := &steps[i]
		next.record, next.end = record, record.GetEnd()
		if accepted := record.GetAccepted(); accepted != nil {
			next.newRun = newRun(accepted)
		} else if next.end != nil {
			next.serial, next.effects = next.end.Serial, effectsOf(next.end.Commit.GetMutations(), room)
			room = next.effects.changed[len(next.effects.changed):]
		}
	}
	return Replay{index, batch.Head, batch.Stamp, steps}
}

// Replay applies a batch, and leaves the index behind: see HandOver. It panics if the batch does not follow from the state.
func (s *State) Replay(replay Replay) {
	s.applying = replay.index
	for group := range slices.Chunk(replay.steps, recordsAhead) {
		s.loadSteps(group)
		for i := range group {
			switch next := &group[i]; {
			case next.newRun != nil:
				s.add(next.newRun, s.tenants[next.newRun.Tenant])
			case next.end != nil:
				s.applyEnd(next.end, next.effects)
			default:
				s.apply(next.record)
			}
		}
	}
	if s.head != replay.head {
		panic(fmt.Sprintf("ledger: batch %d ends at version %d, but the state is at %d", replay.index, replay.head, s.head))
	}
	s.closeBatch(replay.stamp)
}

// Apply is Replay and the indexing that follows it, all on the caller's thread.
func (s *State) Apply(index uint64, batch *pb.Batch) {
	s.Replay(NewReplay(index, batch))
	s.HandOver()
	s.keyIndex.CatchUp()
}
