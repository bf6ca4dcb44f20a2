// Package gateway serves the public API. It authenticates callers, places their runs on workers, reads
// snapshots for them, and relays workers' calls to the leader. It holds nothing that must survive it: without
// the requests that it keeps, runs that also lose their worker are killed instead of restarted.
package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/cluster/codec"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/gateway/dashboard"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/historyid"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/gateway/transit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	cacheBytes = 128 << 20
	// batchBytes is the size at which a stream's message is sent without waiting for more.
	batchBytes = 1 << 20
	// finishPatience is how long a gateway that is told to stop waits for its imports, whose clients may have stalled.
	finishPatience = time.Minute
)

// gateway implements apiconnect.BranchyardHandler.
type gateway struct {
	dispatch.Finder
	*archives
	node    *node.Node
	link    *leaderclient.Link
	stores  *storeclient.Client
	heads   *sharedCall[*pb.Response]
	placer  *placer
	quotas  quotas
	metrics *metrics
	roster  atomic.Pointer[roster]
	contact *contact
	ready   atomic.Bool
	usage   usage
	pins    pins
	// See historyOf.
	historyID historyid.Keeper
	polls     pollPacer
	queue     *queue.Service
	hearing   hearing

	self        atomic.Pointer[pb.Node]           // as the leader knows it
	storesReach atomic.Int32                      // a storeclient.Reach
	silences    atomic.Pointer[map[uint64]uint32] // see pb.Heartbeat

	snapshots  SnapshotConverter
	lifetime   context.Context
	standingBy sync.Map    // of standByKey to *keptRequest
	attached   sync.Map    // of *execution to *pb.Execute: the requests whose callers wait
	doubted    sync.Map    // of standByKey: the refused requests that stand by
	handedOver atomic.Bool // it has been drained, and others have all of those
	reserved   reservedImports
	transit    transit.Requests
	queueReads sharedCall[struct{}]
	toldAll    sharedCall[bool]
	ownRuns    sync.RWMutex // each holds it shared
}

// Serve runs a gateway until stop ends. It then begins no run of its own, and returns once those under way have ended
// and it has handed over its requests.
func Serve(stop context.Context, n *node.Node, snapshots SnapshotConverter) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	g := &gateway{lifetime: ctx, node: n, placer: newPlacer(n.Name, n.Peers), metrics: newMetrics(n.Metrics), pins: pins{held: map[uint64]*pin{}}}
	g.snapshots = snapshots
	g.Finder = dispatch.Finder{Cluster: ports{g}}
	g.link = leaderclient.Start(ctx, n, func(beat *pb.Heartbeat) {
		beat.Ready, beat.PinnedVersion = g.ready.Load(), g.pins.oldest()
		beat.Node.Schedules, beat.KeepsRequests = stop.Err() == nil, !g.handedOver.Load()
		g.reportReach(beat)
	})
	g.stores = storeclient.New(n.Peers, g.link.Config, cacheBytes)
	g.heads = &sharedCall[*pb.Response]{call: func() (*pb.Response, error) {
		return g.ask(ctx, &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
	}}
	g.archives = newArchives(g)
	g.roster.Store(newRoster(g.link.Config()))
	g.contact = keepContact(ctx, g.link)

	go g.followUse(ctx)
	go g.tendCopies()
	go g.placer.rebalance(ctx)
	go g.watchPeers(ctx)
	go g.stores.WatchReach(ctx, func(reach storeclient.Reach) { g.storesReach.Store(int32(reach)) })
	g.serveInvalidations(ctx)
	g.serveQueue(stop)
	g.takeOver(stop)
	workerapi.Move.Handle(g.node.Server, g.move)
	workerapi.FetchMove.Handle(g.node.Server, g.fetchMove)
	leaderclient.Sequence.HandleAsync(n.Server, func(request *pb.Request, reply func(*pb.Response, error)) {
		g.metrics.relayed.Inc()
		g.link.Relay(request, reply)
	})
	prefix, handler := apiconnect.NewBranchyardHandler(g,
		connect.WithCodec(codec.Binary{Requests: true}), connect.WithCodec(codec.JSON("json")), connect.WithCodec(codec.JSON("json; charset=utf-8")),
		connect.WithCompressMinBytes(64<<10), connect.WithReadMaxBytes(codec.MaxMessage),
		connect.WithInterceptors(outcomes{g.metrics}, meter{}))
	n.HTTP.Handle(prefix, g.authenticated(metered(processPools(), handler)))
	dashboard.Mount(n.HTTP, n.Settings.HTTPAddress)
	if err := n.Listen(); err != nil {
		return err
	}

	finished := make(chan struct{})
	context.AfterFunc(stop, func() {
		defer close(finished)
		g.link.Leave() // others then take over its queues
		g.finishOwnRuns()
		g.handOverBeforeExit()
	})
	var previous *pb.Config
	for {
		changed, config := g.link.Changed(), g.link.Config()
		if i := slices.IndexFunc(config.Nodes, func(known *pb.Node) bool { return known.Name == n.Name }); i >= 0 {
			g.self.Store(config.Nodes[i])
		}
		g.placer.update(config)
		g.queue.Changed()
		g.dropDepartedWorkers(previous, config)
		previous = config
		if placed(config) && !g.ready.Swap(true) {
			g.link.Poke()
		}
		select {
		case <-changed:
		case <-finished:
			return nil
		}
	}
}

// finishOwnRuns keeps new ones out for good, and waits a while for the rest.
func (g *gateway) finishOwnRuns() {
	finished := make(chan struct{})
	go func() {
		g.ownRuns.Lock()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(finishPatience):
	}
}

func placed(config *pb.Config) bool {
	return len(config.Shards) > 0 && !slices.ContainsFunc(config.Shards, func(shard *pb.Shard) bool { return len(shard.Replicas) == 0 })
}

// ask calls the leader, for a bounded time.
func (g *gateway) ask(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	bounded, cancel := g.contact.bound(ctx)
	defer cancel()
	response, err := g.link.Call(bounded, request)
	switch {
	case err != nil:
		return nil, unavailable("%s cannot reach a leading sequencer", g.node.Name)
	case response.Status == pb.Response_INVALID:
		return nil, invalid("%s", response.Error)
	case response.Status == pb.Response_REFUSED:
		return nil, refusalOf(response.Refusal)
	case response.Status == pb.Response_SUPERSEDED:
		return nil, superseded(request.Fence)
	}
	return response, nil
}

// head returns a position at or after everything acknowledged before the call, and waits for the configuration there.
func (g *gateway) head(ctx context.Context) (*pb.Response, error) {
	position, err := g.heads.do(ctx)
	if err != nil {
		return nil, err
	}
	return position, g.awaitConfig(position.ConfigEpoch)
}

func (g *gateway) awaitConfig(epoch uint64) error {
	if _, err := g.link.ConfigAtLeast(g.contact.soon(), epoch); err != nil {
		return unavailable("%s cannot learn the cluster's configuration", g.node.Name)
	}
	return nil
}
