package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft's own election timer draws from a global source, so only a leader's Raft is ticked, and
// followers keep time here. A follower that has not heard from its leader for leaseTicks is willing to
// vote. A little later it asks for votes. An election therefore needs a majority to have missed six
// heartbeats, and a busy node that merely falls behind cannot start one by itself. Only a leader whose process has ended is given up sooner.
const (
	heartbeatTicks   = 5
	lateTicks        = 2 * heartbeatTicks
	leaseTicks       = 30
	campaignTicks    = 35
	turnTicks        = 4
	jitterTicks      = 20
	retryTicks       = 10
	quorumCheckTicks = 100
	// stuckDiskTicks is how long one write may take before a leader hands over.
	stuckDiskTicks = 200
	// maxBackoff bounds how often the wait between elections doubles, to let slow disks store their votes.
	maxBackoff = 5
)

type election struct {
	heardAt    int // the last word from a leader, in ticks
	campaignAt int
	leaderTerm uint64 // the last term known to have had a leader
	ledTicks   int    // since it took office
	resigning  bool
	unprepared bool
}

func (n *Node) tickElection() {
	if n.leader != raft.None && n.ticks-n.election.heardAt >= leaseTicks {
		_ = n.raft.ForgetLeader() // never fails
	}
	if n.ticks >= n.election.campaignAt && n.mayCampaign() {
		_ = n.raft.Campaign() // never fails
		n.postponeCampaign(retryTicks)
	}
}

// QuietTicks returns how many ticks may pass before the next that must be on time: a leader's next heartbeat,
// or the time by which a follower should have heard it.
func (n *Node) QuietTicks() int {
	switch {
	case n.election.resigning || n.leader == raft.None:
		return 1
	case n.role == raft.StateLeader:
		return heartbeatTicks - n.election.ledTicks%heartbeatTicks
	}
	return max(1, n.election.heardAt+lateTicks-n.ticks)
}

// LateLeader returns the address of the node's leader if that has missed two heartbeats, and otherwise "".
func (n *Node) LateLeader() string {
	if n.role == raft.StateLeader || n.ticks-n.election.heardAt < lateTicks {
		return ""
	}
	return n.LeaderAddress()
}

// NoteGone says that no process listens at an address. If that is a late leader's, the rest of its lease is not waited for.
// A mistake costs no more than a request for votes, which those who hear the leader refuse.
func (n *Node) NoteGone(address string) {
	if left := n.election.heardAt + leaseTicks - n.ticks; left > 0 && address != "" && address == n.LateLeader() {
		n.election.heardAt -= left
		n.election.campaignAt -= left
	}
}

func (n *Node) mayCampaign() bool {
	self := memberByID(n.Membership(), n.id)
	return self != nil && !self.Learner && !n.election.resigning && !n.election.unprepared && n.electable(n.Log.Last())
}

// SetPrepared says whether the owner could serve soon if the node were elected. If not, the node only votes.
func (n *Node) SetPrepared(prepared bool) { n.election.unprepared = !prepared }

// placeAfter counts the voters whose turn to succeed a leader comes before this node's. The first try goes by turns, since
// with random waits everyone may draw a long one.
func (n *Node) placeAfter(leader uint64) (place int) {
	for _, member := range n.Membership().GetMembers() {
		if member.Name < n.Self.Name && !member.Learner && raftID(member.Name) != leader {
			place++
		}
	}
	return place
}

// postponeCampaign waits a random time, and longer after each term that elected nobody.
func (n *Node) postponeCampaign(ticks int) {
	failures := max(n.term(), n.election.leaderTerm+1) - n.election.leaderTerm - 1
	n.election.campaignAt = n.ticks + (ticks+n.random.IntN(jitterTicks))<<min(failures, maxBackoff)
}

// noteContact restarts the timer on word from the leader, or on giving a vote.
func (n *Node) noteContact(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() == n.term() {
			n.election.heardAt, n.election.leaderTerm, n.rejoin.holdOutUntil = n.ticks, message.GetTerm(), 0
			n.election.campaignAt = n.ticks + campaignTicks + turnTicks*n.placeAfter(message.GetFrom())
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		n.peer(message.GetFrom()).answeredAt = n.ticks
	case raftpb.MsgVote:
		if n.raft.BasicStatus().GetVote() == message.GetFrom() {
			n.postponeCampaign(campaignTicks)
		}
	}
}

func (n *Node) noteRole(role raft.StateType, leader uint64) {
	if leader != n.leader {
		n.Logger.Info("the leader changed", "leader", memberByID(n.Membership(), leader).GetName(), "term", n.term())
	}
	switch {
	case role == raft.StateLeader:
		n.election.leaderTerm, n.election.ledTicks, n.rejoin.holdOutUntil = n.term(), 0, 0
	case n.role == raft.StateLeader:
		n.claims = claims{}
		n.postponeCampaign(campaignTicks)
	case role == raft.StateCandidate:
		n.postponeCampaign(retryTicks)
	}
	n.role, n.leader, n.removal.withheld = role, leader, nil
}

func (n *Node) tickLeader() {
	n.election.ledTicks++
	n.raft.Tick()
	n.drain()
	if n.election.resigning || n.disk.busy && n.ticks-n.disk.busySince >= stuckDiskTicks {
		n.handOver()
	} else if n.ticks%testimonyTicks == 0 {
		n.promoteLearners()
	}
}

// Resign stops the node from standing for election, and hands over if it leads.
// It reports whether that is finished: another node leads, or none can.
func (n *Node) Resign() bool {
	n.election.resigning = true
	n.handOver()
	return n.leader != raft.None && n.leader != n.id || n.successor() == raft.None
}

func (n *Node) handOver() {
	if n.role != raft.StateLeader || n.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if successor := n.successor(); successor != raft.None {
		n.raft.TransferLeader(successor)
		n.drain()
	}
}

// successor returns the voter in touch that has the most of the log.
func (n *Node) successor() (best uint64) {
	var bestMatch uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && n.inTouch(id) && (best == raft.None || progress.Match > bestMatch) {
			best, bestMatch = id, progress.Match
		}
	})
	return best
}

func (n *Node) inTouch(id uint64) bool {
	p := n.peer(id)
	return p != nil && p.life != 0 && n.ticks-p.heardAt < leaseTicks
}

// hearsMajority reports whether a leader could commit. Peers speak unasked, so one that cannot may be deaf. It holds
// back its heartbeats meanwhile, or they would keep the others from electing until Raft's slower check deposed it.
func (n *Node) hearsMajority() bool {
	voters, heard := 0, 0
	for _, member := range n.Membership().GetMembers() {
		if !member.Learner {
			voters++
			if id := raftID(member.Name); id == n.id || n.inTouch(id) {
				heard++
			}
		}
	}
	return 2*heard > voters
}
