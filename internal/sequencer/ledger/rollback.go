package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A log that has gone back
//
// Other voters keep an old disk from counting. A lone sequencer has none, and an operator can overrule them. The stores are
// then the only witnesses: one that has applied a version beyond the head has followed a log which this is not. They would
// take the next commits for ones that they have, so none is made, and no shard is moved or dropped.
// A leader that has been deposed sees the same, and none of its answers is sent.

type rollback struct {
	ahead map[string]uint64 // the versions of such stores
	// unheard holds a lone sequencer's commits until a store has had its say.
	unheard bool
	held    []*call
}

func newRollback(config *pb.Config) rollback {
	count := map[string]int{}
	for _, node := range config.Nodes {
		count[node.Role]++
	}
	return rollback{ahead: map[string]uint64{}, unheard: count[roleSequencer] == 1 && count[roleStore] > 0}
}

// hearStore takes a store's heartbeat, whether or not that will be accepted.
func (nm *nodeManager) hearStore(beat *pb.Heartbeat) {
	b, name := &nm.rollback, beat.Node.Name
	delete(b.ahead, name)
	for _, shard := range beat.Shards {
		if shard.GetAppliedVersion() > max(nm.state.head, b.ahead[name]) {
			b.ahead[name] = shard.AppliedVersion
		}
	}
	if b.ahead[name] > 0 {
		beat.Ready, beat.Note = false, nm.wentBack()
	}
	if len(beat.Shards) == 0 { // it may have yet to open its disk
		return
	}
	for _, c := range b.held {
		nm.enqueue(Call{c, place{lane: c.request.Tenant, work: 1}}) // it has paid already
	}
	b.unheard, b.held = false, nil
}

// wentBack says why the log cannot be added to, or returns "".
func (nm *nodeManager) wentBack() string {
	if len(nm.rollback.ahead) == 0 {
		return ""
	}
	store := slices.Min(slices.Collect(maps.Keys(nm.rollback.ahead)))
	return fmt.Sprintf("the sequencers' log ends at version %d, and %s has version %d: put their newest disks back, or restore a backup to a new cluster",
		nm.state.head, store, nm.rollback.ahead[store])
}

// keptFromLog holds or refuses a call that would start a run or commit, while the log is in doubt.
func (nm *nodeManager) keptFromLog(c *call) bool {
	switch b := &nm.rollback; {
	case !b.unheard && len(b.ahead) == 0, c.request.GetAccept() == nil && c.request.GetSubmit() == nil:
		return false
	case b.unheard:
		b.held = append(b.held, c)
	default:
		nm.answer(c, &pb.Response{Status: pb.Response_INVALID, Error: nm.wentBack()})
	}
	return true
}
