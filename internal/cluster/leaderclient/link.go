// Package leaderclient connects a node to the leading sequencer: it finds the leader, keeps the node's lease,
// and follows the cluster's configuration.
package leaderclient

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/configdelta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Sequence is served by sequencers, and by gateways, which pass it on for workers.
var Sequence = rpc.Method[pb.Request, pb.Response]{ID: 1, Name: "sequence"}

// Forward is served by sequencers, for nodes that are cut off from a leader which still has its majority.
var Forward = rpc.Method[pb.Request, pb.Response]{ID: 2, Name: "forward"}

const (
	// detourAfter is how long a search lasts before it tries going through followers.
	detourAfter = time.Second
	// retryDelay paces calls while there is no leader.
	retryDelay = 20 * time.Millisecond
	// Up to this many workers call the leader themselves, which saves each call two hops.
	directWorkers = 16
)

// Link is a node's connection to the leader. It is safe for concurrent use.
type Link struct {
	node   *node.Node
	done   <-chan struct{}
	report func(*pb.Heartbeat)
	poke   chan struct{}
	// left is closed once the leader has heard that the node is stopping.
	left      chan struct{}
	closeLeft sync.Once
	drained   context.Context
	noteDrain context.CancelFunc

	heard  atomic.Pointer[Heard]
	target atomic.Pointer[route]
	view   atomic.Pointer[view]
	use    atomic.Pointer[[]*pb.TenantUse]
	told   map[string]uint64 // the CPU totals that the leader has, by tenant; only heartbeats use it
	turn   uint64            // of connectAhead
	choice relayChoice

	workloads atomic.Pointer[pb.Workloads]

	waiting  atomic.Int32 // calls under way
	answered atomic.Bool  // some call was, since watch last looked
	// backlog is the call that followed the last late heartbeat.
	backlog atomic.Pointer[probe]
	// refusal is the last error that a peer gave to a search for the leader.
	refusal    atomic.Pointer[rpc.RemoteError]
	logRefusal sync.Once

	registration Registration         // only heartbeats use it
	configs      configdelta.Receiver // likewise

	mutex  sync.Mutex
	search chan struct{} // closed when the search under way finds a target
	lease  *lease
}

// A route leads to the leader: directly, through a gateway, or by a detour through a follower.
type route struct {
	*rpc.Client
	detour bool
	leader string // its address, or a gateway's
}

func (r *route) method() rpc.Method[pb.Request, pb.Response] {
	if r.detour {
		return Forward
	}
	return Sequence
}

// A view is one configuration, and a channel that is closed when the next replaces it.
type view struct {
	config   *pb.Config
	replaced chan struct{}
}

// Start keeps the node's lease until ctx ends. Before each heartbeat it calls report, which says whether
// the node serves (Ready and Note, also shown by /healthz) and adds what else the role tells the leader.
// A store's report also sets its incarnation.
func Start(ctx context.Context, n *node.Node, report func(*pb.Heartbeat)) *Link {
	l := &Link{node: n, done: ctx.Done(), report: report, poke: make(chan struct{}, 1), lease: newLease(n.Incarnation)}
	l.left = make(chan struct{})
	l.drained, l.noteDrain = context.WithCancel(context.Background())
	l.view.Store(&view{&pb.Config{}, make(chan struct{})})
	l.use.Store(new([]*pb.TenantUse))
	l.target.Store(&route{Client: n.Peers.To(n.Settings.Sequencers[0].Address), leader: n.Settings.Sequencers[0].Address})
	go l.beat(ctx)
	go l.watch(ctx)
	return l
}

// Call sends a request to the leader, again if need be, until it is answered or ctx ends.
func (l *Link) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	for request = WithChallenge(request, 1); ; {
		target := l.target.Load()
		l.waiting.Add(1)
		response, err := target.method().Call(ctx, l.clientFor(target, request), request)
		if l.waiting.Add(-1); err == nil && !l.answered.Load() {
			l.answered.Store(true)
		}
		if err == nil && response.Challenge != 0 {
			request = WithChallenge(request, response.Challenge)
			continue
		}
		if err == nil && response.Status != pb.Response_NOT_LEADER {
			return response, nil
		}
		if err != nil && !errors.Is(err, rpc.ErrUnreachable) {
			return nil, err
		}
		select {
		case <-l.replace(target):
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.done:
			return nil, context.Canceled
		}
	}
}

// WithChallenge returns a copy of a request to accept a run, and any other as it is.
func WithChallenge(request *pb.Request, challenge uint64) *pb.Request {
	if request.GetAccept() != nil {
		request = request.CloneVT()
		request.GetAccept().Challenge = challenge
	}
	return request
}

// Relay passes on a worker's request without blocking. When the leader is in doubt it answers
// NOT_LEADER, so that the worker can turn to another gateway if this one is cut off.
func (l *Link) Relay(request *pb.Request, reply func(*pb.Response, error)) {
	l.relay(l.target.Load(), request, reply)
}

func (l *Link) relay(target *route, request *pb.Request, reply func(*pb.Response, error)) {
	target.method().Go(l.clientFor(target, request), request, func(response *pb.Response, err error) {
		if err != nil || response.Status == pb.Response_NOT_LEADER {
			l.replace(target)
			response = &pb.Response{Status: pb.Response_NOT_LEADER}
		}
		reply(response, nil)
	})
}

// Forward serves the method of that name. A request takes one detour at most, so none can go round in a circle.
func (l *Link) Forward(request *pb.Request, reply func(*pb.Response, error)) {
	target := l.target.Load()
	if target.detour {
		reply(&pb.Response{Status: pb.Response_NOT_LEADER}, nil)
		return
	}
	l.relay(target, request, func(response *pb.Response, err error) {
		if response.Status != pb.Response_NOT_LEADER {
			response.LeaderAddress = target.leader
		}
		reply(response, err)
	})
}

// Leader returns the address that the link last found the leader at. On a worker it may be a gateway's.
func (l *Link) Leader() string { return l.target.Load().leader }
