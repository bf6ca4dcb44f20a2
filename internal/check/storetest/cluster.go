package storetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/local"
	"github.com/branchyard/branchyard/internal/store"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Cluster is three real stores in this process, fed from a Log by stand-ins for the sequencers.
type Cluster struct {
	Log    *Log
	Peers  *rpc.Pool
	Client *storeclient.Client
	// Context ends long after any test should have, and so turns a hang into a failure.
	Context context.Context
	// Tamper, if set before entries are published, may change each batch on its way to a store.
	Tamper func(store int, batch *pb.Batch)

	t         *testing.T
	dir       string
	authority pki.Credentials
	stops     [3]func()

	mutex     sync.Mutex
	config    *pb.Config
	published []*pb.Batch
	trimmed   uint64
	muted     bool
	limit     uint64 // the last entry that stores are fed, or 0
	changed   chan struct{}
	beats     [3]*pb.Heartbeat
}

// NewCluster starts a cluster that stops with the test.
func NewCluster(t *testing.T, seed uint64) *Cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &Cluster{Log: NewLog(seed), Context: ctx, t: t, dir: t.TempDir(), config: &pb.Config{Epoch: 1}, changed: make(chan struct{})}
	c.authority = must(pki.NewAuthority())
	c.Peers = rpc.NewPool(must(c.credentials("gateway", identity.Gateway).Mutual()), nil)
	t.Cleanup(c.Peers.Close)
	c.Client = storeclient.New(c.Peers, c.Config, 64<<20)
	var names []string
	for i := range c.stops {
		names = append(names, fmt.Sprint("store", i))
		c.config.Nodes = append(c.config.Nodes, &pb.Node{Name: names[i], Role: identity.Store})
	}
	for range Shards {
		c.config.Shards = append(c.config.Shards, &pb.Shard{Replicas: names})
	}
	for i := range c.stops {
		c.Start(i)
		t.Cleanup(func() { c.Stop(i) })
	}
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *Cluster) credentials(name, role string) pki.Credentials {
	return must(c.authority.Issue(name, role, "127.0.0.1"))
}

// Config returns the cluster's configuration.
func (c *Cluster) Config() *pb.Config {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.config
}

func (c *Cluster) change(do func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	do()
	close(c.changed)
	c.changed = make(chan struct{})
}

// await returns once holds does, which it calls under the mutex.
func (c *Cluster) await(ctx context.Context, holds func() bool) error {
	for {
		c.mutex.Lock()
		done, changed := holds(), c.changed
		c.mutex.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Configure changes the configuration.
func (c *Cluster) Configure(change func(*pb.Config)) {
	c.change(func() {
		c.config = c.config.CloneVT()
		c.config.Epoch++
		change(c.config)
	})
}

// Dir returns a store's folder.
func (c *Cluster) Dir(i int) string { return filepath.Join(c.dir, fmt.Sprint(i)) }

// Start starts a store on a new port, with a sequencer of its own.
func (c *Cluster) Start(i int) {
	ctx, cancel := context.WithCancel(context.Background())
	sequencer, listener := rpc.NewServer(must(c.credentials("sequencer", identity.Sequencer).Mutual())), must(net.Listen("tcp", "127.0.0.1:0"))
	leaderclient.Sequence.Handle(sequencer, func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		if beat := request.GetHeartbeat(); beat != nil {
			c.change(func() { c.beats[i] = beat })
		}
		return &pb.Response{Config: c.Config()}, nil
	})
	logfeed.Feed.Handle(sequencer, func(ctx context.Context, request *pb.FeedRequest) (*pb.FeedReply, error) {
		return c.feed(ctx, i, request)
	})
	go sequencer.Serve(ctx, listener)

	host := local.NewHost()
	port, name := must(net.Listen("tcp", host+":0")), fmt.Sprint("store", i)
	c.Configure(func(config *pb.Config) { config.Nodes[i].Address, c.beats[i] = port.Addr().String(), nil })
	n := must(node.Open(identity.Settings{
		Member:  identity.Member{Name: name, Role: identity.Store, Address: port.Addr().String(), HTTPAddress: "127.0.0.1:0"},
		Options: identity.Options{Shards: Shards}, Credentials: must(c.authority.Issue(name, identity.Store, host)),
		Sequencers: []identity.Member{{Address: listener.Addr().String()}},
	}, c.Dir(i), slog.New(slog.NewTextHandler(c.t.Output(), nil))))
	port.Close()
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := store.Serve(ctx, n); err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	})
	c.stops[i] = sync.OnceFunc(func() {
		cancel()
		serving.Wait()
		n.Close()
	})
	// A call that came before the store listened would make later ones fail for a while.
	for c.Context.Err() == nil {
		if conn, err := net.Dial("tcp", port.Addr().String()); err == nil {
			conn.Close()
			return
		}
		sleep.For(c.Context, time.Millisecond)
	}
}

// Stop stops a store if it runs.
func (c *Cluster) Stop(i int) { c.stops[i]() }

func (c *Cluster) feed(ctx context.Context, i int, request *pb.FeedRequest) (*pb.FeedReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	through := func() uint64 { return cmp.Or(c.limit, uint64(len(c.published))) }
	_ = c.await(ctx, func() bool { return through() >= request.FromIndex })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.muted {
		return nil, errors.New("the log is out of reach")
	} else if request.FromIndex <= c.trimmed {
		return &pb.FeedReply{Status: pb.FeedReply_TRIMMED}, nil
	}
	set, committed := must(logfeed.NewSet(Shards, request.Shards)), uint64(len(c.published))
	reply := &pb.FeedReply{ThroughIndex: through(), CommitIndex: committed}
	for index := request.FromIndex; index <= reply.ThroughIndex; index++ {
		batch := c.published[index-1].CloneVT()
		if c.Tamper != nil {
			c.Tamper(i, batch)
		}
		reply.Entries = append(reply.Entries, &pb.FeedEntry{Index: index, Batch: must(set.Cut(must(batch.MarshalVT())))})
	}
	return reply, nil
}

// Publish stages the bodies of the log's newest entry, and commits it.
func (c *Cluster) Publish(entry Entry) {
	c.t.Helper()
	var uploads []storeclient.Upload
	for _, body := range entry.Bodies {
		uploads = append(uploads, storeclient.Upload{Shard: body.Shard, Body: body.Body, Data: body.Data})
	}
	if _, err := c.Client.Stage(c.Context, "tenant", uploads); err != nil {
		c.t.Fatal(err)
	}
	c.change(func() { c.published = append(c.published, entry.Batch) })
}

// Grow publishes some random entries.
func (c *Cluster) Grow(entries int) {
	c.t.Helper()
	for range entries {
		c.Publish(c.Log.Add())
	}
}

// Throttle feeds the stores only up to an entry, as if they could apply no more. Zero ends that.
func (c *Cluster) Throttle(through uint64) { c.change(func() { c.limit = through }) }

// Mute has every pull of the log fail, or no longer.
func (c *Cluster) Mute(muted bool) { c.change(func() { c.muted = muted }) }

// Trim drops the whole log so far.
func (c *Cluster) Trim() { c.change(func() { c.trimmed = uint64(len(c.published)) }) }

// AwaitShards waits until a store says that it serves, with this many shards that have applied the whole log.
func (c *Cluster) AwaitShards(i, count int) {
	c.t.Helper()
	err := c.await(c.Context, func() bool {
		for _, shard := range c.beats[i].GetShards() {
			if shard.AppliedIndex < uint64(len(c.published)) {
				return false
			}
		}
		return c.beats[i].GetReady() && len(c.beats[i].Shards) == count
	})
	if err != nil {
		c.t.Fatalf("store %d did not catch up: %v", i, err)
	}
}

// NextHeartbeat waits for a store's next heartbeat.
func (c *Cluster) NextHeartbeat(i int) (beat *pb.Heartbeat) {
	c.t.Helper()
	c.change(func() { c.beats[i] = nil })
	if err := c.await(c.Context, func() bool { beat = c.beats[i]; return beat != nil }); err != nil {
		c.t.Fatalf("store%d sends no heartbeat: %v", i, err)
	}
	return beat
}
