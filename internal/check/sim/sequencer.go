package sim

import (
	"errors"
	"log/slog"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// sequencerNode runs a real sequencer core. It is the core's host.
type sequencerNode struct {
	*world.Machine
	sim       *simulation
	bootstrap bool

	core    *sequencer.Core
	feed    sequencer.Feed
	feeding waiters
	index   *ledger.Index // of the last term that it led in this life
	base    uint64        // of its log, when the ledger's audit last looked
	audited uint64        // the index up to which the auditor has seen this life's log
}

func (s *simulation) addSequencer(bootstrap bool) *sequencerNode {
	n := &sequencerNode{sim: s, bootstrap: bootstrap}
	n.Machine = s.addMachine(identity.Sequencer, len(s.sequencers), n.boot)
	s.sequencers = append(s.sequencers, n)
	return n
}

func (n *sequencerNode) member() *pb.Member { return &pb.Member{Name: n.Name, Address: n.Name} }

func (n *sequencerNode) is(member *pb.Member) bool { return member.Name == n.Name }

func (n *sequencerNode) boot() (err error) {
	s := n.sim
	config := sequencer.Config{
		Self: n.member(), Bootstrap: n.bootstrap, Life: s.Uint64() | 1,
		Shards: s.shape.shards, Ledger: s.shape.ledgerOptions(),
		FS: s.Bug.sequencerDisk(n.Disk.FS()), Dir: "log", SnapshotBytes: s.shape.snapshotBytes,
		WAL:      wal.Options{SegmentBytes: 16 << 10, CacheBytes: 8 << 10, KeepBytes: s.shape.keptLogBytes, ZeroBytes: 4 << 10, Salt: s.Uint32()},
		Pipeline: s.shape.pipeline, Host: n, Logger: slog.New(slog.DiscardHandler),
	}
	for _, seed := range s.sequencers {
		config.Seeds = append(config.Seeds, seed.member())
	}
	if n.core, err = sequencer.Open(config); err != nil {
		return err
	}
	if s.Bug == VoteAfterRestore && !n.bootstrap {
		n.core.Group().TrustDisk()
	}
	n.bootstrap, n.feeding, n.audited, n.feed = false, nil, 0, n.core.Feed()
	n.index, n.AfterEvent = nil, n.advance
	n.Every(consensus.TickInterval, func() { n.core.Tick(n.Now()) })
	s.startLink(n.Machine, identity.Sequencer, func(beat *pb.Heartbeat) { beat.Ready, beat.Note = n.core.Serving() })
	return nil
}

func (n *sequencerNode) advance() {
	n.core.Advance(n.Now())
	if index := n.core.KeyIndex(); index != nil && index != n.index {
		n.index, n.sim.indexes = index, append(n.sim.indexes, index)
	}
	n.sim.ledgerAudit.collect(n)
	if feed := n.core.Feed(); feed != n.feed {
		n.feed = feed
		n.sim.audit(n)
		n.feeding.wake()
	}
}

func (n *sequencerNode) leads() bool {
	return n.Up() && n.core.Group().CanPropose()
}

func (n *sequencerNode) sequence(request *pb.Request, reply func(*pb.Response, error)) {
	n.sim.Bug.displace(request, &n.sim.auditor)
	audit := n.auditAnswer(request)
	n.screenAndHandle(ledger.NewCall(request, func(response *pb.Response) {
		audit(response)
		reply(response, nil)
	}))
}

func (n *sequencerNode) serveFeed(request *pb.FeedRequest, reply func(*pb.FeedReply, error)) {
	answered, overdue := false, false
	var try func()
	try = func() {
		switch {
		case answered:
		case n.feed.WorthWaiting(request) && !overdue:
			n.feeding.add(try)
		default:
			entries, err := n.feed.Read(request)
			if answered = true; errors.Is(err, wal.ErrDamaged) {
				n.After(0, func() { n.Fail(err) })
			}
			reply(entries, err)
		}
	}
	n.After(callTimeout/2, func() { overdue = true; try() })
	try()
}

// Send implements sequencer.Host.
func (n *sequencerNode) Send(address string, envelope consensus.Envelope) {
	to := n.sim.sequencerAt(address)
	n.Machine.Send(to.Machine, func() {
		to.core.Group().Receive(envelope)
		if n.sim.Bug == LeaverCountsForStayer {
			n.sim.faults.removal.forge(n, to, envelope)
		}
	})
}

// Transfer implements sequencer.Host.
func (n *sequencerNode) Transfer(address string, envelope consensus.Envelope, done func()) {
	n.sim.Events[SnapshotSent]++
	n.Send(address, envelope)
	n.After(n.sim.Network.Delay+time.Millisecond, done)
}

// Beside implements sequencer.Host. The work is done as late as it may be.
func (n *sequencerNode) Beside(work func()) (wait func()) { return work }

// Reply implements sequencer.Host.
func (n *sequencerNode) Reply(landed []*ledger.Decided) {
	for _, decided := range landed {
		for _, reply := range decided.Replies {
			n.sim.ledgerAudit.noteReply(n, reply.Response)
		}
		decided.Deliver()
	}
}

func (s *simulation) sequencerAt(address string) *sequencerNode {
	for _, n := range s.sequencers {
		if n.Name == address {
			return n
		}
	}
	return nil
}

// leader returns a sequencer that believes that it leads, or any if none does.
func (s *simulation) leader() *sequencerNode {
	for _, n := range s.sequencers {
		if n.leads() {
			return n
		}
	}
	return world.Pick(s.World, s.sequencers...)
}
