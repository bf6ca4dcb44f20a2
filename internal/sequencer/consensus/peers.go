package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	testimonyTicks = 10
	// forgetTicks is how long a node keeps talking to a silent one that is not a member.
	forgetTicks = 3000
	maxPeers    = 64
)

// peer is another sequencer, a member or not.
type peer struct {
	id            uint64
	name, address string
	heardAt       int // in ticks
	answeredAt    int // when it last showed that it hears this node lead

	// From its last stamp.
	life, livesSeen, round uint64

	outbox       []*raftpb.Message
	owed         bool // it should get a stamp and testimony even if the outbox is empty
	transferring bool
	acknowledged wal.Position // the last append that it was told of, in its term
	// A change of membership that depends on the peer waits until it has the log up to wanted, as that was when first asked.
	wanted   uint64
	wantedAt int // when that was last asked, in ticks
}

func (n *Node) peer(id uint64) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// keepsUp reports whether a peer, which has the log up to match, has all that there was when the asking began.
// One that answers heartbeats may yet be unable to write.
func (n *Node) keepsUp(p *peer, match uint64) bool {
	const askedAgainTicks = 200
	if p.wanted == 0 || n.ticks-p.wantedAt > askedAgainTicks {
		p.wanted = n.applied
	}
	p.wantedAt = n.ticks
	return match >= p.wanted
}

// Following returns how much of a leader's log another member has acknowledged, and whether it lacks some or has fallen silent.
func (n *Node) Following(name string) (index uint64, owes bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := n.peer(id); p != nil && p.name == name {
			index, owes = progress.Match, progress.Match < n.last || n.ticks-p.answeredAt >= leaseTicks
		}
	})
	return index, owes
}

// Silence returns how long a follower has not heard from a peer. A leader has Following instead.
func (n *Node) Silence(name string) time.Duration {
	p := n.peer(raftID(name))
	if p == nil || n.leader == n.id {
		return 0
	}
	return time.Duration(n.ticks-p.heardAt) * TickInterval
}

// meet returns the peer for a member, or nil for the node itself. An address
// that is already known stands, since seeds and testimony are fresher than the log.
func (n *Node) meet(member *pb.Member) *peer {
	id := raftID(member.Name)
	p := n.peer(id)
	if p == nil && id != n.id && len(n.peers) < maxPeers {
		p = &peer{id: id, name: member.Name, heardAt: n.ticks, owed: true}
		n.peers = append(n.peers, p)
	}
	if p != nil && p.address == "" {
		p.address = member.Address
	}
	return p
}

func (n *Node) meetAll(membership *pb.Membership) {
	for _, member := range membership.GetMembers() {
		n.meet(member)
	}
}

func (n *Node) tickPeers() {
	if n.ticks%testimonyTicks != 0 {
		return
	}
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool {
		return n.ticks-p.heardAt > forgetTicks && n.rejoin.informed && memberByID(n.newestMembership(), p.id) == nil
	})
	for _, p := range n.peers {
		p.owed = true
	}
}

// post queues a message that need not wait for the disk.
func (n *Node) post(message *raftpb.Message) {
	switch to := n.peer(message.GetTo()); {
	case to == nil:
	case message.GetType() == raftpb.MsgHeartbeat && !n.hearsMajority():
	case message.GetType() == raftpb.MsgSnap:
		n.sendSnapshot(to, message)
	default:
		to.outbox = append(to.outbox, message)
	}
}

// acknowledgement returns the position that a message acknowledges, or else zero.
func acknowledgement(message *raftpb.Message) wal.Position {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return wal.Position{}
	}
	return wal.Position{Term: message.GetTerm(), Index: message.GetIndex()}
}

// isNews is false for a repeated acknowledgement. Raft makes one for each new commit index, and so for each entry.
// The first may have been lost, so the repeat is still sent, with the answer to the next heartbeat at the latest.
func (p *peer) isNews(message *raftpb.Message) bool {
	return p.acknowledged.Index == 0 || acknowledgement(message) != p.acknowledged
}

func (n *Node) flush(to *peer) {
	if !to.owed && !slices.ContainsFunc(to.outbox, to.isNews) {
		return
	}
	for _, message := range to.outbox {
		if message.GetType() == raftpb.MsgAppResp {
			to.acknowledged = acknowledgement(message)
		}
	}
	envelope := Envelope{n.stamp(to), to.outbox}
	if to.owed {
		envelope.Stamp.Testimony = n.testify()
	}
	to.outbox, to.owed = nil, false
	if to.address != "" {
		n.Host.Send(to.address, envelope)
	}
}
