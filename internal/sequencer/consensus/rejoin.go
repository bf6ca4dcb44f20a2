package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The rejoin rule
//
// Raft assumes that a voter remembers every vote and acknowledgement that it gave. A disk restored from
// a copy breaks that and passes every checksum, so a node trusts its disk at no start. Each start is a
// new life, and an empty disk is merely the oldest possible copy. Package spec checks the rule.
//
// 1. Testimony. A new life takes no part in Raft until enough other voters have told it, in reply to
// this life, their terms and where their logs end. Enough is a majority of the voters without counting
// itself, so every quorum that an earlier life was in has another member among these witnesses.
//
// 2. The floor. It moves to the highest of those terms, and votes only in later ones. It votes for no
// candidate, itself included, whose log is behind the newest of those logs. So it keeps every promise
// that helped a quorum form. It may follow a leader at once, since what it acknowledges now is true.
//
// 3. Rounds. That leaves the quorum that is still forming: an earlier life has answered, and a witness
// answers only after it has testified. So each node stamps its messages with its life and with how many
// new lives it has seen. A node that sees any stamp change starts a new round, forgets the votes and
// acknowledgements that it had gathered, and counts only those that name the new round. Within one round
// no member of a quorum has testified about another's later life. The same step erases what a leader
// believed the restarted voter to hold, which Raft itself never revises.
//
// The rule withstands one voter at a time losing what it had synced. Its price is that a restarted voter
// waits for its witnesses even when its disk is fine: with three voters, for both of the others.
//
// For slack, a new life at first also holds out for the newest log of any witness. So if a disk has lied about
// a sync as well, and the voters come back together, one surviving copy of an entry is enough.

// holdOutTicks is how long that lasts when no leader appears. The witness may be unable to win.
const holdOutTicks = 150

type rejoin struct {
	witnesses map[string]witness // by name; dropped once the node has caught up
	heard     *pb.Membership     // the newest that anyone has testified to
	informed  bool               // enough witnesses have testified
	term      uint64             // an earlier life may have voted in terms up to this
	floor     wal.Position

	newest       wal.Position // of any witness
	holdOutUntil int          // in ticks

	livesSeen, round uint64
	// The term in which a vote for this node was last counted, and the round of its first such vote.
	ballotTerm, ballotRound uint64
}

// witness is the least that a peer has testified to. Any testimony given to this life is enough.
type witness struct {
	term uint64
	last wal.Position
}

func (n *Node) stamp(to *peer) *pb.Stamp {
	return &pb.Stamp{From: n.Self.Name, Life: n.Life, LivesSeen: n.rejoin.livesSeen, Round: n.rejoin.round, ToLife: to.life, ToRound: to.round}
}

func (n *Node) testify() *pb.Testimony {
	last := n.Log.Last()
	return &pb.Testimony{Term: n.term(), LastTerm: last.Term, LastIndex: last.Index, Membership: n.newestMembership(), Address: n.Self.Address}
}

// hear takes note of a stamp, and returns its sender if the messages under it are for this life and may be read.
func (n *Node) hear(stamp *pb.Stamp) *peer {
	if stamp.GetLife() == 0 {
		return nil
	}
	from := n.meet(&pb.Member{Name: stamp.From})
	if from == nil {
		return nil
	}
	from.heardAt = n.ticks
	switch {
	case stamp.Life != from.life:
		n.rejoin.livesSeen++
		from.life, from.livesSeen, from.round, from.outbox = stamp.Life, stamp.LivesSeen, stamp.Round, nil
		n.startRound()
	case stamp.LivesSeen > from.livesSeen:
		from.livesSeen = stamp.LivesSeen
		n.startRound()
	}
	from.round = max(from.round, stamp.Round)
	if stamp.Testimony != nil {
		from.address = stamp.Testimony.Address
	}
	if stamp.ToLife != n.Life {
		from.owed = true
		return nil
	}
	if stamp.Testimony != nil {
		n.takeTestimony(from, stamp.Testimony)
	}
	if !n.rejoin.informed {
		return nil
	}
	return from
}

func (n *Node) takeTestimony(from *peer, testimony *pb.Testimony) {
	r := &n.rejoin
	if testimony.Membership.GetIndex() > n.newestMembership().GetIndex() {
		r.heard = testimony.Membership
		n.meetAll(r.heard)
	}
	last := wal.Position{Term: testimony.LastTerm, Index: testimony.LastIndex}
	if r.newest.Before(last) {
		r.newest = last
	}
	if n.caughtUp() {
		r.witnesses = nil
		return
	}
	if r.witnesses == nil {
		r.witnesses = make(map[string]witness)
	}
	if earlier, ok := r.witnesses[from.name]; !ok || last.Before(earlier.last) {
		r.witnesses[from.name] = witness{testimony.Term, last}
	}
	n.weighTestimony()
}

// witnessesNeeded returns the voters that may testify, and how many of them must.
func (n *Node) witnessesNeeded() (others []string, needed int) {
	all := voters(n.newestMembership())
	others = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == n.Self.Name })
	if len(others) == 0 {
		// The disk may date from before the group grew.
		for _, seed := range n.Seeds {
			if seed.Name != n.Self.Name {
				others = append(others, seed.Name)
			}
		}
	}
	return others, min(len(all)/2+1, len(others))
}

// weighTestimony sets the floor once there is enough testimony, and lowers it when other witnesses allow.
func (n *Node) weighTestimony() {
	others, needed := n.witnessesNeeded()
	var witnesses []witness
	for _, name := range others {
		if w, ok := n.rejoin.witnesses[name]; ok {
			witnesses = append(witnesses, w)
		}
	}
	if n.newestMembership() == nil || len(witnesses) < needed {
		return
	}
	slices.SortStableFunc(witnesses, func(a, b witness) int {
		return cmp.Or(cmp.Compare(a.last.Term, b.last.Term), cmp.Compare(a.last.Index, b.last.Index))
	})
	n.setFloor(witnesses[:needed])
}

func (n *Node) setFloor(witnesses []witness) {
	var floor wal.Position
	var term uint64
	for _, w := range witnesses {
		if term = max(term, w.term); floor.Before(w.last) {
			floor = w.last
		}
	}
	r := &n.rejoin
	if r.informed {
		if floor.Before(r.floor) {
			r.floor = floor
		}
		return
	}
	r.informed, r.term, r.floor, r.holdOutUntil = true, term, floor, n.ticks+holdOutTicks
	if term > n.term() {
		// Raft adopts the higher term of any message, and an empty one of this type does nothing else.
		n.step(&raftpb.Message{Type: raftpb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Term: new(term)})
		n.drain()
	}
	n.election.leaderTerm = n.term()
	if len(witnesses) > 0 {
		n.postponeCampaign(retryTicks)
	}
	n.Logger.Info("rejoined", "witnesses", len(witnesses), "term", term, "floor", floor.Index, "log", n.Log.Last().Index)
}

// TrustDisk is the operator's override: the node rejoins on the testimony that it has, however little.
// If its disk is in fact an old copy, acknowledged commits may be lost.
func (n *Node) TrustDisk() {
	if !n.rejoin.informed {
		n.setFloor(slices.Collect(maps.Values(n.rejoin.witnesses)))
	}
}

// caughtUp reports whether the node's disk holds all that its earlier lives helped to commit.
func (n *Node) caughtUp() bool {
	return n.rejoin.informed && !n.Log.Last().Before(n.rejoin.floor)
}

// electable reports whether the node may vote for a log that ends at last.
func (n *Node) electable(last wal.Position) bool {
	r := &n.rejoin
	return r.informed && !last.Before(r.floor) && (n.ticks >= r.holdOutUntil || !last.Before(r.newest))
}

// admit decides whether Raft may see a message.
func (n *Node) admit(from *peer, stamp *pb.Stamp, message *raftpb.Message) bool {
	r := &n.rejoin
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVoteResp:
		return true
	case raftpb.MsgSnap:
		_, _, err := decodeSnapshot(message.Snapshot)
		return err == nil
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.GetType() == raftpb.MsgPreVote && message.GetTerm() <= r.term {
			// Raft refuses one of an earlier term with its own. The candidate may have nobody else to learn that from.
			message.Term = new(r.term - 1)
			return r.term > 1
		}
		return message.GetTerm() > r.term && n.electable(wal.Position{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return n.mayCampaign()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		return stamp.ToRound == r.round && stamp.LivesSeen == from.livesSeen
	case raftpb.MsgVoteResp:
		if stamp.ToRound != r.round {
			return false
		}
		// Raft cannot forget a vote, so a campaign that spans two rounds gets no more of them.
		if message.GetTerm() > r.ballotTerm {
			r.ballotTerm, r.ballotRound = message.GetTerm(), r.round
		}
		return r.ballotRound == r.round
	default:
		return false
	}
}

func (n *Node) startRound() {
	n.rejoin.round++
	n.removal.withheld = nil
	for _, p := range n.peers {
		p.owed = true
	}
	if n.role != raft.StateLeader {
		return
	}
	for _, member := range n.Membership().Members {
		if member.Name != n.Self.Name {
			n.forgetProgress(member)
		}
	}
	n.drain()
}

// forgetProgress makes a leader assume nothing about a member's log. Raft has no call for that, so the member
// is removed and added again, here only. A stand-in that never answers keeps the quorum from shrinking meanwhile.
func (n *Node) forgetProgress(member *pb.Member) {
	add, id := raftpb.ConfChangeAddNode, raftID(member.Name)
	if member.Learner {
		add = raftpb.ConfChangeAddLearnerNode
	}
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: add.Enum(), NodeId: new(standInID)})
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(id)})
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: add.Enum(), NodeId: new(id)})
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(standInID)})
}

// stall says why the node does not count fully toward a quorum, if it does not.
func (n *Node) stall() string {
	membership := n.newestMembership()
	switch self := memberByID(membership, n.id); {
	case membership == nil:
		return "its disk is empty, and no sequencer that knows the cluster has answered"
	case self == nil:
		return "not a member of the sequencers' group"
	case !n.rejoin.informed:
		others, needed := n.witnessesNeeded()
		silent := slices.DeleteFunc(slices.Clone(others), func(name string) bool { _, ok := n.rejoin.witnesses[name]; return ok })
		return fmt.Sprintf("restarted, so its disk may be an old copy: it must hear from %d more of %s before it votes",
			needed-len(others)+len(silent), strings.Join(silent, ", "))
	case !n.caughtUp():
		return fmt.Sprintf("catching up: it has %d of %d log entries", n.Log.Last().Index, n.rejoin.floor.Index)
	case self.Learner:
		return "copying the log before it becomes a voter"
	default:
		return ""
	}
}
