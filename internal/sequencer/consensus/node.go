package consensus

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// TickInterval is how often Tick must be called. Missed ticks are skipped, not made up, so
// that a node that was held up does not blame its peers for the silence.
const TickInterval = 10 * time.Millisecond

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 32 << 20 // sent to one follower and not yet acknowledged
	maxInflight      = 256
	maxUnsavedBytes  = 64 << 20 // a leader whose disk is this far behind stops proposing
)

// Envelope is what one node sends another. Neither side may change it.
type Envelope struct {
	Stamp    *pb.Stamp
	Messages []*raftpb.Message
}

// Host is a node's way to the world. Callbacks run later, on the node's thread.
type Host interface {
	// Send may lose, delay, repeat or reorder envelopes.
	Send(address string, envelope Envelope)
	// Transfer sends an envelope of any size, and calls done when it has arrived or failed.
	Transfer(address string, envelope Envelope, done func())
	// Go runs work on another thread, and then done. If work fails, the host stops the node for good.
	Go(work func() error, done func())
}

// Config describes one life of a node.
type Config struct {
	Self *pb.Member
	// Seeds are sequencers to ask for the membership, and where to find them.
	Seeds []*pb.Member
	// Life is random, not zero, and new at each start. It also seeds the election jitter.
	Life   uint64
	Log    *wal.Log
	Host   Host
	Logger *slog.Logger
}

// Node is one member of the Raft group.
type Node struct {
	Config
	id     uint64
	raft   *raft.RawNode
	random *rand.Rand
	ticks  int

	role      raft.StateType
	leader    uint64
	last      uint64 // the last index, saved or not
	applied   uint64 // committed, and saved here
	tickets   uint64 // how many times Confirm was called
	confirmed uint64 // the last ticket that a quorum confirmed

	memberships []*pb.Membership // from the base's to the current one
	peers       []*peer
	disk        disk
	election    election
	rejoin      rejoin
	removal     removal
	claims      claims
}

// Bootstrap gives an empty log its first snapshot. Every founding member must pass the same members and state.
func Bootstrap(log *wal.Log, members []*pb.Member, state io.WriterTo) error {
	return BootstrapAt(log, GenesisIndex, members, state)
}

// BootstrapAt is Bootstrap for a state that stands for the entries up to an index.
func BootstrapAt(log *wal.Log, index uint64, members []*pb.Member, state io.WriterTo) error {
	head := &pb.SnapshotHead{Index: index, Term: 1, Membership: newMembership(index, members)}
	if err := log.WriteSnapshot(head, state); err != nil {
		return err
	}
	return log.Save(wal.Update{Base: head, State: wal.HardState{Term: max(1, log.State().Term), Commit: index}})
}

// GenesisIndex is the index of the first snapshot. No entry has it.
const GenesisIndex = 1

// New starts a node on its log, which may be empty.
func New(config Config) (*Node, error) {
	state := config.Log.State()
	n := &Node{
		Config: config, id: raftID(config.Self.Name), random: rand.New(rand.NewPCG(config.Life, 0)),
		last: config.Log.Last().Index, applied: state.Commit,
	}
	n.disk.next.State = state
	if err := n.loadMemberships(); err != nil {
		return nil, err
	}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: storage{n}, Applied: n.applied, Logger: raftLogger(config.Logger),
		HeartbeatTick: heartbeatTicks, ElectionTick: quorumCheckTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxInflightBytes,
		MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return nil, err
	}
	for _, seed := range config.Seeds {
		n.meet(seed)
	}
	n.meetAll(n.Membership())
	n.weighTestimony()
	return n, nil
}

// Tick advances the node's timers.
func (n *Node) Tick() {
	n.ticks++
	n.tickPeers()
	if n.role == raft.StateLeader {
		n.tickLeader()
	} else {
		n.tickElection()
	}
	n.drain()
}

// Receive takes an envelope from a peer.
func (n *Node) Receive(envelope Envelope) {
	from := n.hear(envelope.Stamp)
	if from == nil {
		return
	}
	for _, message := range envelope.Messages {
		if message.GetFrom() == from.id && n.admit(from, envelope.Stamp, message) {
			n.step(message)
			n.noteContact(message)
		}
	}
	n.drain()
}

// Advance starts the writes and sends the messages that earlier calls have gathered.
func (n *Node) Advance() {
	n.save()
	for _, p := range n.peers {
		n.flush(p)
	}
}

// step gives Raft a message. Raft refuses only those that it is right to drop.
func (n *Node) step(message *raftpb.Message) {
	if n.removal.index > n.applied && n.role == raft.StateLeader && message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		n.stepAcknowledgement(message)
		return
	}
	_ = n.raft.Step(message)
}

// drain takes all the work that Raft has ready. Every method leaves Raft drained.
func (n *Node) drain() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil {
			n.noteRole(ready.RaftState, ready.Lead)
		}
		for _, read := range ready.ReadStates {
			n.confirmed = max(n.confirmed, order.Uint64(read.RequestCtx))
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				n.queueWrite(message)
			case raft.LocalApplyThread:
				n.apply(message)
			default:
				n.post(message)
			}
		}
	}
}

func (n *Node) apply(message *raftpb.Message) {
	for _, entry := range message.Entries {
		if entry.GetIndex() <= n.applied {
			continue // a snapshot overtook it
		}
		if entry.GetType() == raftpb.EntryConfChange {
			n.applyChange(entry)
		}
		n.applied = entry.GetIndex()
	}
	for _, response := range message.Responses {
		n.step(response)
	}
}

// Applied returns the index up to which the node's own log holds committed entries.
func (n *Node) Applied() uint64 { return n.applied }

// Last returns the index of the last entry, saved or not.
func (n *Node) Last() uint64 { return n.last }

// Leading returns the term in which the node leads, and what it has committed. The term is zero if it does not lead.
func (n *Node) Leading() (term, committed uint64) {
	if n.role != raft.StateLeader {
		return 0, 0
	}
	status := n.raft.BasicStatus()
	return status.GetTerm(), status.GetCommit()
}

// CanPropose reports whether Propose may be called.
func (n *Node) CanPropose() bool {
	return n.role == raft.StateLeader && n.raft.BasicStatus().LeadTransferee == raft.None && n.disk.unsaved < maxUnsavedBytes
}

// Propose appends a copy of an entry after Last.
func (n *Node) Propose(data []byte) {
	if err := n.raft.Propose(data); err != nil {
		panic("consensus: Propose without CanPropose: " + err.Error())
	}
	n.useClaim()
	n.drain()
}

// Confirm asks a quorum whether the node still leads. It returns a ticket to compare with Confirmed.
func (n *Node) Confirm() (ticket uint64) {
	n.tickets++
	n.raft.ReadIndex(order.AppendUint64(nil, n.tickets))
	n.drain()
	return n.tickets
}

// Confirmed returns the highest ticket after whose Confirm the node was still the leader.
func (n *Node) Confirmed() uint64 { return n.confirmed }

// LeaderAddress returns where the leader is, if the node has heard from one lately.
func (n *Node) LeaderAddress() string {
	if n.leader == n.id {
		return n.Self.Address
	}
	if p := n.peer(n.leader); p != nil {
		return p.address
	}
	return ""
}

// Status describes the node for people. Its membership is the one that would survive a power loss.
func (n *Node) Status() *pb.GroupStatus {
	return &pb.GroupStatus{
		Membership: n.membershipAt(n.Log.State().Commit), Leader: memberByID(n.Membership(), n.leader).GetName(), LeaderAddress: n.LeaderAddress(),
		Term: n.term(), CommittedIndex: n.applied, Stall: n.stall(),
	}
}

func (n *Node) term() uint64 { return n.raft.BasicStatus().GetTerm() }
