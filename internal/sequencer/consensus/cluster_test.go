package consensus

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// cluster runs nodes in a simulated world, and checks after every event that they agree on the log.
type cluster struct {
	*world.World
	t        *testing.T
	seed     uint64
	founders []*pb.Member
	members  []*member
	writing  bool

	committed map[uint64]uint64 // the term of each index that any node held as committed
	leaders   map[uint64]uint64 // the life that led each term
	highest   uint64
}

type member struct {
	*world.Machine
	cluster   *cluster
	node      *Node
	bootstrap bool
	checked   uint64
	pulse     Pulse
}

func newCluster(t *testing.T, seed uint64, size int) *cluster {
	c := &cluster{World: world.New(seed, nil), t: t, seed: seed, writing: true, committed: map[uint64]uint64{}, leaders: map[uint64]uint64{}}
	for range size {
		m := c.add()
		m.bootstrap = true
		c.founders = append(c.founders, m.identity())
	}
	c.startAll()
	return c
}

func (c *cluster) add() *member {
	m := &member{cluster: c}
	m.Machine = c.NewMachine(fmt.Sprint("s", len(c.members)), m.boot)
	c.members = append(c.members, m)
	return m
}

func (c *cluster) startAll() {
	for _, m := range c.members {
		m.Start()
	}
}

func (c *cluster) fatalf(format string, values ...any) {
	c.t.Helper()
	for _, m := range c.members {
		c.t.Logf("%s up=%v stopped=%v last=%v %v", m.Name, m.Up(), m.Stopped, m.node.Log.Last(), m.node.Status())
	}
	c.t.Fatalf("seed %d at %v: %s", c.seed, c.Elapsed(), fmt.Sprintf(format, values...))
}

func (c *cluster) await(what string, limit time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(limit, condition) {
		c.fatalf("waited %v for %s", limit, what)
	}
}

func (c *cluster) awaitCommits() {
	c.t.Helper()
	goal := c.highest + 20
	c.await("commits", 30*time.Second, func() bool { return c.highest >= goal && c.leader() != nil })
}

func (c *cluster) leader() (leader *member) {
	for _, m := range c.members {
		if m.Up() && m.node.CanPropose() && (leader == nil || m.node.term() > leader.node.term()) {
			leader = m
		}
	}
	return leader
}

func (c *cluster) followers() []*member {
	leader := c.leader()
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == leader })
}

func (c *cluster) isolate(m *member) {
	for _, other := range c.members {
		c.Network.Cut(m.Machine, other.Machine)
		c.Network.Cut(other.Machine, m.Machine)
	}
}

func (m *member) identity() *pb.Member { return &pb.Member{Name: m.Name, Address: m.Name} }

func (m *member) boot() error {
	c := m.cluster
	options := wal.Options{SegmentBytes: 2000, CacheBytes: 500, KeepBytes: 2000, Salt: c.Uint32()}
	log, err := wal.Open(m.Disk.FS(), "log", options)
	if err == nil && m.bootstrap {
		err = Bootstrap(log, c.founders, strings.NewReader("genesis"))
	}
	if err != nil {
		return err
	}
	m.bootstrap, m.checked = false, 0
	m.node, err = New(Config{Self: m.identity(), Seeds: c.founders, Life: c.Uint64() | 1, Log: log, Host: m, Logger: slog.New(slog.DiscardHandler)})
	m.AfterEvent = m.advance
	m.Every(TickInterval, m.node.Tick)
	m.Every(20*time.Millisecond, func() {
		if c.writing && m.node.CanPropose() {
			m.node.Propose([]byte("entry"))
		}
	})
	m.Every(time.Second, func() {
		if index := m.node.Applied(); index > log.Base().GetIndex() {
			m.node.WriteSnapshot(index, strings.NewReader("state"), func(head *pb.SnapshotHead) { _ = head != nil && m.node.Compact(head) })
		}
	})
	return err
}

func (m *member) advance() {
	c, n := m.cluster, m.node
	n.Advance()
	if term, _ := n.Leading(); term != 0 {
		if life, ok := c.leaders[term]; ok && life != n.Life {
			c.fatalf("term %d has two leaders", term)
		}
		c.leaders[term] = n.Life
	}
	for ; m.checked < n.Applied(); m.checked++ {
		index := m.checked + 1
		term, ok := n.Log.Term(index)
		if !ok {
			continue
		}
		if earlier, ok := c.committed[index]; ok && earlier != term {
			c.fatalf("%s replaced committed entry %d", m.Name, index)
		}
		c.committed[index], c.highest = term, max(c.highest, index)
	}
}

func (m *member) Send(address string, envelope Envelope) {
	m.pulse.Note(m.Now(), address, envelope)
	m.transmit(address, envelope)
}

func (m *member) transmit(address string, envelope Envelope) {
	for _, to := range m.cluster.members {
		if to.Name == address {
			m.Machine.Send(to.Machine, func() { to.node.Receive(envelope) })
		}
	}
}

func (m *member) Transfer(address string, envelope Envelope, done func()) {
	if envelope.Messages[0].GetType() != raftpb.MsgSnap {
		m.cluster.fatalf("transferring %v", envelope.Messages[0])
	}
	m.Send(address, envelope)
	m.After(5*time.Millisecond, done)
}
