package sequencer_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/local"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// group is some sequencers on loopback, and one worker's link to them.
type group struct {
	testing.TB
	ctx       context.Context
	shards    int
	dir       string
	authority pki.Credentials
	members   []identity.Member
	stops     map[string]func()
	operator  *rpc.Pool
	link      *leaderclient.Link
	runs      atomic.Uint64
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newGroup(t testing.TB) *group { return newGroupOf(t, 1) }

func newGroupOf(t testing.TB, shards int) *group {
	// The deadline only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	g := &group{TB: t, ctx: ctx, shards: shards, dir: t.TempDir(), authority: must(pki.NewAuthority()), stops: map[string]func(){}}
	for range 3 {
		g.addMember()
	}
	for _, member := range g.members {
		g.start(member, true)
	}
	g.operator = g.open(identity.Member{Name: "operator", Role: identity.Operator}).Peers
	g.link = leaderclient.Start(ctx, g.open(identity.Member{Name: "worker", Role: identity.Worker}), func(beat *pb.Heartbeat) { beat.Ready = true })
	return g
}

func (g *group) addMember() identity.Member {
	member := identity.Member{Name: fmt.Sprint("sequencer-", len(g.members)), Role: identity.Sequencer, Address: must(local.FreeAddress(local.NewHost(), g.members)), HTTPAddress: "127.0.0.1:0"}
	g.members = append(g.members, member)
	return member
}

func (g *group) open(member identity.Member) *node.Node {
	settings := identity.Settings{Member: member, Sequencers: g.members, Credentials: must(g.authority.Issue(member.Name, member.Role, ""))}
	settings.Shards = g.shards
	n := must(node.Open(settings, filepath.Join(g.dir, member.Name), slog.New(slog.DiscardHandler)))
	g.Cleanup(n.Close)
	return n
}

func (g *group) start(member identity.Member, bootstrap bool) {
	n := g.open(member)
	n.Settings.Bootstrap = bootstrap
	ctx, cancel := context.WithCancel(g.ctx)
	result := make(chan error)
	go func() { result <- sequencer.Serve(ctx, n) }()
	g.stops[member.Name] = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			g.Errorf("%s stopped with %v", member.Name, err)
		}
		n.Close()
	})
	g.Cleanup(g.stops[member.Name])
}

func (g *group) addresses() (addresses []string) {
	for _, member := range g.members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// commit lands a run that reads 23 keys and writes 3 files, and returns the index of its batch.
func (g *group) commit(content []byte) uint64 {
	incarnation, _, err := g.link.Lease(g.ctx)
	id := fmt.Sprint("run-", g.runs.Add(1))
	accept := &pb.Accept{Run: id, Node: "worker", Incarnation: must(incarnation, err), AbsentAtIndex: 1 << 62, Nonce: 1}
	accepted := must(g.link.Call(g.ctx, &pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}}))
	commit, sum := &pb.Commit{Fork: accepted.Head}, sha256.Sum256(content)
	for range 23 {
		commit.Reads = append(commit.Reads, rand.Uint64())
	}
	for i := range 3 {
		body := &pb.Body{Size: uint64(len(content)), Sha256: sum[:], Inline: content}
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Key: fmt.Sprintf("%d/%s", i, id), Creates: true, Mode: 0o100644, Body: body})
	}
	ended := must(g.link.Call(g.ctx, &pb.Request{
		Tenant: api.DefaultTenant, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}},
		Attempt: &pb.Attempt{Run: id, Serial: accepted.Start.GetSerial(), Number: 1, Incarnation: incarnation},
	}))
	if ended.Status != pb.Response_ENDED {
		g.Errorf("%s was answered %v and then %v", id, accepted, ended)
	}
	return ended.Index
}

// commitsAt counts the commits in one sequencer's feed, once that reaches an index.
func (g *group) commitsAt(member identity.Member, index uint64) (commits uint64) {
	for from := uint64(1); from <= index; {
		reply, err := logfeed.Feed.Call(g.ctx, g.operator.To(member.Address), &pb.FeedRequest{FromIndex: from, Shards: []uint32{0}})
		if g.ctx.Err() != nil || reply.GetStatus() == pb.FeedReply_TRIMMED {
			g.Fatalf("the feed of %s at %d: %v, %v", member.Name, from, reply, err)
		}
		for _, entry := range reply.GetEntries() {
			batch := new(pb.Batch)
			for _, record := range must(batch, batch.UnmarshalVT(entry.Batch)).Records {
				if record.GetEnd().GetCommit() != nil {
					commits++
				}
			}
		}
		from = max(from, reply.GetThroughIndex()+1)
	}
	return commits
}

func (g *group) checkFeed(member identity.Member) {
	g.Helper()
	if commits := g.commitsAt(member, g.commit(nil)); commits != g.runs.Load() {
		g.Fatalf("%s feeds %d commits of %d", member.Name, commits, g.runs.Load())
	}
}

func TestEachSequencerInTurnComesBackEmptyOrDamaged(t *testing.T) {
	g := newGroup(t)
	for i, member := range g.members {
		g.checkFeed(member)
		g.stops[member.Name]()
		g.commit([]byte("while one is down"))
		log := filepath.Join(g.dir, member.Name, "log")
		if i == 0 {
			must(0, os.RemoveAll(log))
		} else {
			must(0, os.Truncate(must(filepath.Glob(filepath.Join(log, "snapshot-*")))[0], 20))
		}
		g.start(member, false)
		g.checkFeed(member)
		if _, err := os.Stat(log + ".damaged"); (err == nil) != (i > 0) {
			t.Fatalf("the log of %s set aside: %v", member.Name, err)
		}
	}
}

func TestAVoterIsAddedAndTheLeaderRemoved(t *testing.T) {
	g := newGroup(t)
	g.commit(nil)
	fresh := g.addMember()
	g.start(fresh, false)
	must(0, sequencer.AddVoter(g.ctx, g.operator, g.addresses(), fresh.Name, fresh.Address))
	g.checkFeed(fresh)
	before := must(sequencer.Group.Call(g.ctx, g.operator.To(fresh.Address), &pb.GroupRequest{}))
	leader := before.Leader
	must(0, sequencer.RemoveVoter(g.ctx, g.operator, g.addresses(), leader))
	g.stops[leader]()
	g.commit(nil)

	// A late copy of a request to add it does not bring it back.
	late := &pb.GroupRequest{Add: &pb.Member{Name: leader, Address: before.LeaderAddress}, MembershipIndex: before.Membership.Index}
	leading := g.operator.To(must(sequencer.Group.Call(g.ctx, g.operator.To(fresh.Address), &pb.GroupRequest{})).LeaderAddress)
	must(sequencer.Group.Call(g.ctx, leading, late))
	g.commit(nil)
	if members := must(sequencer.Group.Call(g.ctx, leading, &pb.GroupRequest{})).Membership.Members; len(members) != 3 {
		t.Fatalf("the group is %v", members)
	}
	if err := sequencer.AddVoter(g.ctx, g.operator, g.addresses(), "nowhere", ""); err == nil || !strings.Contains(err.Error(), "needs a name and an address") {
		t.Fatalf("adding a voter with no address: %v", err)
	}
}

// BenchmarkCommit runs three sequencers and 2,000 agents in one process, with no stores.
func BenchmarkCommit(b *testing.B) {
	g := newGroup(b)
	g.commit(nil)
	var agents sync.WaitGroup
	var left atomic.Int64
	left.Store(int64(b.N))
	b.ResetTimer()
	for range 2000 {
		agents.Go(func() {
			for left.Add(-1) >= 0 {
				g.commit([]byte("a small file"))
			}
		})
	}
	agents.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
}

func TestALinkRepeatsACallThatMayBeOlderThanTheLeader(t *testing.T) {
	g := newGroup(t)
	incarnation, _, err := g.link.Lease(g.ctx)
	accept := &pb.Accept{Run: "early", Node: "worker", Incarnation: must(incarnation, err), Challenge: 1}
	request := &pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}}
	if response := must(leaderclient.Sequence.Call(g.ctx, g.operator.To(g.link.Leader()), request)); response.Start != nil {
		t.Fatalf("a copy that nobody repeated was answered %v", response)
	}
	accept.Challenge = 0
	if response := must(g.link.Call(g.ctx, request)); response.Start == nil {
		t.Fatalf("the link gave %v", response)
	}
}
