package sequencer_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// trio is three sequencers on one thread, whose time passes only as the test has them work.
type trio struct {
	members []*pb.Member
	disks   vfs.FS
	lives   uint64
	running map[string]*lone
}

func (g *trio) startAll() {
	for _, l := range g.running {
		must(0, l.core.Close())
	}
	g.running = map[string]*lone{}
	for _, self := range g.members {
		l := &lone{Host: sender{trio: g}}
		g.lives++
		l.core = must(sequencer.Open(sequencer.Config{
			Self: self, Seeds: g.members, Bootstrap: true, Life: g.lives, Shards: 1, FS: g.disks, Dir: self.Name,
			Ledger: ledger.Options{Stores: 1}, WAL: wal.DefaultOptions(1), SnapshotBytes: 1 << 20, Host: l, Logger: slog.New(slog.DiscardHandler),
		}))
		g.running[self.Address] = l
	}
}

type sender struct {
	consensus.Host
	trio *trio
}

func (s sender) Send(address string, envelope consensus.Envelope) {
	if to := s.trio.running[address]; to != nil {
		to.jobs = append(to.jobs, func() { to.core.Group().Receive(envelope) })
	}
}

// ask gives a request to the leader, and returns its address and where the answer is, or will appear if it is held.
func (g *trio) ask(request *pb.Request) (string, chan *pb.Response) {
	for {
		for address, l := range g.running {
			answer := l.ask(request.CloneVT())
			for range 10 {
				for _, other := range g.running {
					other.work()
				}
			}
			if len(answer) == 0 {
				return address, answer
			} else if response := <-answer; response.Status != pb.Response_NOT_LEADER {
				answer <- response
				return address, answer
			}
		}
	}
}

func TestEveryLeaderWaitsForTheStoresUntilOneHasHeardThem(t *testing.T) {
	g := &trio{disks: vfs.NewMem(), members: []*pb.Member{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}, {Name: "c", Address: "c"}}}
	beat := func(role string, first bool, shards ...*pb.ShardProgress) (leader string) {
		node := &pb.Node{Release: upgrade.This, Name: role, Role: role, Incarnation: 1}
		leader, _ = g.ask(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: &pb.Heartbeat{Node: node, First: first, Ready: true, Shards: shards}}})
		return leader
	}
	accepts := func(id string) bool {
		accept := &pb.Accept{Run: id, Node: identity.Worker, Incarnation: 1, AbsentAtIndex: 1 << 62, Nonce: 1}
		_, answer := g.ask(&pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}})
		return len(answer) > 0 && (<-answer).Status == pb.Response_OK
	}
	g.startAll()
	beat(identity.Store, true)
	beat(identity.Worker, true)

	g.startAll()
	delete(g.running, beat(identity.Worker, false))
	if accepts("unheard") {
		t.Fatal("the second leader accepted a run, though the first never heard whether the store is ahead")
	}

	g.startAll()
	leader := beat(identity.Worker, false)
	beat(identity.Store, false, &pb.ShardProgress{AppliedIndex: g.running[leader].core.Group().Last()})
	if !accepts("heard") {
		t.Fatal("the leader held a run after the store had agreed")
	}
	delete(g.running, leader)
	if !accepts("vouched") {
		t.Fatal("an ordinary election held a run")
	}
}
