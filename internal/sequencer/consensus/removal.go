package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Removing a voter
//
// Until a removal is applied, Raft counts the voter that is leaving. Of three, it and the leader could commit the
// removal and what follows it, which would then be on one disk of the two that stay. So while the log has a removal
// that is not applied, a leader counts the leaver's acknowledgements only as far as a majority of those that stay has got.

type removal struct {
	index, id uint64
	// withheld is the leaver's highest acknowledgement in this round and term.
	withheld *raftpb.Message
}

// noteEntry follows the entries that are appended, each of which replaces all from its index on.
func (r *removal) noteEntry(entry *raftpb.Entry) {
	if entry.GetIndex() <= r.index {
		*r = removal{}
	}
	if entry.GetType() != raftpb.EntryConfChange {
		return
	}
	if change, _ := decodeChange(entry); change.GetType() == raftpb.ConfChangeRemoveNode {
		*r = removal{index: entry.GetIndex(), id: change.GetNodeId()}
	}
}

// stepAcknowledgement gives Raft an acknowledgement, while a removal is under way.
func (n *Node) stepAcknowledgement(message *raftpb.Message) {
	r := &n.removal
	if message.GetFrom() != r.id || message.GetTerm() != n.term() {
		_ = n.raft.Step(message)
	} else if message.GetIndex() > r.withheld.GetIndex() {
		r.withheld = message
	}
	if r.withheld != nil {
		index := min(r.withheld.GetIndex(), n.heldByMajorityWithout(r.id, func(*peer, uint64) bool { return true }))
		_ = n.raft.Step(&raftpb.Message{Type: r.withheld.Type, From: r.withheld.From, To: r.withheld.To, Term: r.withheld.Term, Index: &index})
	}
}

// heldByMajorityWithout returns how much of a leader's log is on a majority of the voters other than one.
// It takes a peer that does not count to have none.
func (n *Node) heldByMajorityWithout(leaver uint64, counts func(p *peer, match uint64) bool) uint64 {
	var held []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := n.peer(id); id != n.id && (p == nil || !counts(p, progress.Match)) {
			progress.Match = 0
		}
		if id != leaver && !progress.IsLearner {
			held = append(held, progress.Match)
		}
	})
	slices.Sort(held)
	return held[(len(held)-1)/2]
}

// readyToRemove reports whether a majority of the voters that stay follows closely enough for commits to go on.
func (n *Node) readyToRemove(member *pb.Member) bool {
	held := n.heldByMajorityWithout(raftID(member.Name), func(p *peer, match uint64) bool {
		return n.keepsUp(p, match) && n.ticks-p.answeredAt < leaseTicks
	})
	return member.Learner || held > 0 && held+maxInflight >= n.applied
}
