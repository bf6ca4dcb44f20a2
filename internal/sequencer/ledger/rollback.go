package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A log that has gone back
//
// Other voters keep an old disk from counting. A lone sequencer has none, an operator can overrule them, and all of them
// may be old. The stores are then the only witnesses: one that has applied a batch which this log lacks has followed
// another. While there is such a store no commit is made, and no shard is moved or dropped.
// A leader that has been deposed sees the same, and none of its answers is sent.
//
// This log may grow past the other's end, so batches are told apart by their stamps. A store checks that each follows
// the last that it applied, and the leader knows those from the last before its term.
//
// A restart hears from a majority of each shard's replicas, so that it can do without one machine. That majority must
// include a witness of every commit. So none is made unless some shard has a majority running, since each applies the whole log.

type rollback struct {
	ahead map[string]uint64 // the versions of such stores
	// unheard holds commits until the stores have had their say.
	unheard bool
	alone   bool
	agreed  map[replicaOf]bool
	held    []*call
	// unwitnessed has the commits that wait for enough stores to run.
	unwitnessed []*call
}

type replicaOf struct {
	shard int
	store string
}

func newRollback(t *term) rollback {
	sequencers, ahead := 0, map[string]uint64{}
	for _, node := range t.state.config.Nodes {
		if node.Role == roleSequencer {
			sequencers++
		} else if node.ForeignVersion != nil && !node.Lost { // one that is down may be gone for good
			ahead[node.Name] = *node.ForeignVersion
		}
	}
	alone := sequencers == 1
	return rollback{ahead: ahead, unheard: alone || t.options.FromDisk, alone: alone, agreed: map[replicaOf]bool{}}
}

func (b *rollback) foreignVersion(store string) *uint64 {
	if version, ahead := b.ahead[store]; ahead {
		return new(version)
	}
	return nil
}

// stamps numbers a term's batches, from a start that no other term has.
type stamps struct {
	start uint64
	// Of the last batch before the term. Its stamp is 0 if release 0.4 logged it, or wrote the snapshot that ends with it.
	priorIndex, prior uint64
}

// isForeign reports whether a shard has applied anything that this log lacks.
func (t *term) isForeign(shard *pb.ShardProgress) bool {
	s, st := t.state, t.stamps
	if shard.GetDiverged() || shard.GetAppliedVersion() > s.head || shard.GetAppliedIndex() >= s.applying {
		return true
	}
	if shard.GetStamp() == 0 || st.prior == 0 || shard.AppliedIndex < st.priorIndex {
		return false
	}
	return shard.Stamp != st.prior && shard.Stamp-st.start > s.index
}

// hearStore takes a store's heartbeat, whether or not that will be accepted.
func (nm *nodeManager) hearStore(beat *pb.Heartbeat) {
	b, name := &nm.rollback, beat.Node.Name
	delete(b.ahead, name)
	for _, shard := range beat.Shards {
		switch {
		case nm.isForeign(shard):
			b.ahead[name] = max(b.ahead[name], shard.AppliedVersion)
		case b.unheard && (shard.GetAppliedIndex() >= nm.stamps.priorIndex || beat.DiskLow): // a full one may get no further
			b.agreed[replicaOf{int(shard.GetShard()), name}] = true
		}
	}
	if _, ahead := b.ahead[name]; ahead {
		beat.Ready, beat.Note = false, nm.wentBack()
	}
	if down := nm.awaitWitnesses(); down != "" && beat.Note == "" {
		beat.Note = fmt.Sprintf("runs wait for %s, which may know that the sequencer's disk is an old copy", down)
	}
}

// awaitWitnesses ends the hold once every majority of each shard's replicas has one that agrees, or any store is ahead.
// Several voters vouch for each other, and so wait for no store that is down. It returns such a store that it waits for.
func (nm *nodeManager) awaitWitnesses() (down string) {
	b := &nm.rollback
	if !b.unheard {
		return ""
	}
	for i, shard := range nm.state.config.Shards {
		silent := 0
		for _, store := range shard.Replicas {
			if lost := nm.state.nodes[store].GetLost(); b.agreed[replicaOf{i, store}] || lost && !b.alone {
				continue
			} else if lost {
				down = store
			}
			silent++
		}
		if silent > len(shard.Replicas)/2 && len(b.ahead) == 0 {
			return down
		}
	}
	for _, c := range b.held {
		nm.enqueue(Call{c, place{lane: c.request.Tenant, work: 1}}) // it has paid already
	}
	b.unheard, b.agreed, b.held = false, nil, nil
	return ""
}

// wentBack says why the log cannot be added to, or returns "".
func (nm *nodeManager) wentBack() string {
	if len(nm.rollback.ahead) == 0 {
		return ""
	}
	store := slices.Min(slices.Collect(maps.Keys(nm.rollback.ahead)))
	return fmt.Sprintf("the sequencers' log ends at version %d, and %s has version %d, with entries that this log lacks: "+
		"put their newest disks back, or restore a backup to a new cluster", nm.state.head, store, nm.rollback.ahead[store])
}

// stuckAt returns the lowest index past which no running replica of some shard will go, or 0. Reads must not wait for more.
func (nm *nodeManager) stuckAt() (index uint64) {
	if len(nm.rollback.ahead) == 0 {
		return 0
	}
	for i, shard := range nm.state.config.Shards {
		furthest, stuck := uint64(0), true
		for _, store := range shard.Replicas {
			if !nm.state.nodes[store].GetLost() {
				progress := nm.progress(store, i)
				furthest, stuck = max(furthest, progress.GetAppliedIndex()), stuck && progress.GetDiverged()
			}
		}
		if stuck && furthest > 0 {
			index = min(cmp.Or(index, furthest), furthest)
		}
	}
	return index
}

// hasWitnesses reports whether a majority of some shard's replicas runs, or no shard is placed.
func (nm *nodeManager) hasWitnesses() bool {
	placed := false
	for _, shard := range nm.state.config.Shards {
		running := 0
		for _, store := range shard.Replicas {
			if node := nm.state.nodes[store]; !node.GetLost() && !node.GetStopping() {
				running++
			}
		}
		if running > len(shard.Replicas)/2 {
			return true
		}
		placed = placed || len(shard.Replicas) > 0
	}
	return !placed
}

// recallUnwitnessed has the commits that wait for stores sent again, once there are enough or they have waited for a while.
func (nm *nodeManager) recallUnwitnessed() {
	b := &nm.rollback
	if len(b.unwitnessed) > 0 && nm.hasWitnesses() {
		for _, c := range b.unwitnessed {
			c.due = 0
		}
	}
	b.unwitnessed = nm.sendBack(b.unwitnessed, askAgainAtOnce)
}

// keptFromLog holds or refuses a call that would start a run or commit, while the log is in doubt or lacks witnesses.
func (nm *nodeManager) keptFromLog(c *call) bool {
	switch b := &nm.rollback; {
	case c.request.GetAccept() == nil && c.request.GetSubmit() == nil:
		return false
	case b.unheard:
		b.held = append(b.held, c)
		nm.awaitWitnesses()
	case len(b.ahead) > 0:
		nm.answer(c, &pb.Response{Status: pb.Response_INVALID, Error: nm.wentBack()})
	case c.request.GetSubmit() == nil || nm.hasWitnesses():
		return false
	default:
		nm.holdCall(&b.unwitnessed, c)
	}
	return true
}
