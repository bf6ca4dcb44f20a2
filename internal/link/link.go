// Package link connects a node to the leading sequencer: it finds the leader, keeps the node's lease,
// and follows the cluster's configuration.
package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/folder"
	"github.com/branchyard/branchyard/internal/node"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/wire"
)

// Sequence is served by sequencers, and by gateways, which pass it on for workers.
var Sequence = wire.Method[pb.Request, pb.Response]{ID: 1, Name: "sequence"}

const (
	// retryDelay paces calls while there is no leader.
	retryDelay = 20 * time.Millisecond
	// patience is how long a node may be silent before the link looks for another.
	patience = 300 * time.Millisecond
	// Up to this many workers call the leader themselves, which saves each call two hops.
	directWorkers = 16
)

// Link is a node's connection to the leader. It is safe for concurrent use.
type Link struct {
	node   *node.Node
	done   <-chan struct{}
	report func(*pb.Heartbeat)
	poke   chan struct{}

	target atomic.Pointer[wire.Client] // the leader, or on a worker perhaps a gateway
	view   atomic.Pointer[view]
	use    atomic.Pointer[[]*pb.TenantUse]

	mutex  sync.Mutex
	search chan struct{} // closed when the search under way finds a target
	lease  *lease
}

// A view is one configuration, and a channel that is closed when the next replaces it.
type view struct {
	config   *pb.Config
	replaced chan struct{}
}

// Start keeps the node's lease until ctx ends. Before each heartbeat it calls report, which says whether
// the node serves (Ready and Note, also shown by /healthz) and adds what else the role tells the leader.
func Start(ctx context.Context, n *node.Node, report func(*pb.Heartbeat)) *Link {
	l := &Link{node: n, done: ctx.Done(), report: report, poke: make(chan struct{}, 1), lease: newLease(n.Incarnation)}
	l.view.Store(&view{&pb.Config{}, make(chan struct{})})
	l.use.Store(new([]*pb.TenantUse))
	l.target.Store(n.Peers.To(n.Settings.Sequencers[0].Address))
	go l.beat(ctx)
	go l.watch(ctx)
	return l
}

// Call sends a request to the leader, again if need be, until it is answered or ctx ends.
func (l *Link) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	for {
		target := l.target.Load()
		response, err := Sequence.Call(ctx, target, request)
		if err == nil && response.Status != pb.Response_NOT_LEADER {
			return response, nil
		}
		if err != nil && !errors.Is(err, wire.ErrUnreachable) {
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

// Relay passes on a worker's request without blocking. When the leader is in doubt it answers
// NOT_LEADER, so that the worker can turn to another gateway if this one is cut off.
func (l *Link) Relay(request *pb.Request, reply func(*pb.Response, error)) {
	target := l.target.Load()
	Sequence.Go(target, request, func(response *pb.Response, err error) {
		if err != nil || response.Status == pb.Response_NOT_LEADER {
			l.replace(target)
			response = &pb.Response{Status: pb.Response_NOT_LEADER}
		}
		reply(response, nil)
	})
}

// Leader returns the address that the link last found the leader at. On a worker it may be a gateway's.
func (l *Link) Leader() string { return l.target.Load().Address() }

// replace starts a search unless one is under way or has already replaced failed. The result is closed when it ends.
func (l *Link) replace(failed *wire.Client) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.search != nil {
		return l.search
	}
	found := make(chan struct{})
	if l.target.Load() != failed {
		close(found)
		return found
	}
	l.search = found
	go func() {
		target := l.find()
		l.mutex.Lock()
		l.target.Store(target)
		l.search = nil
		l.mutex.Unlock()
		close(found)
		if target != failed {
			l.abandon(failed)
		}
	}()
	return found
}

// abandon moves the calls that wait on a former target. It may have just spoken and yet hear nothing, and then
// it never got them. A store or sequencer has other business on that connection, and so waits for silence.
func (l *Link) abandon(former *wire.Client) {
	onlyOurs := l.node.Role == folder.Worker || l.node.Role == folder.Gateway
	for start := time.Now(); time.Since(start) < 3*patience && l.target.Load() != former; time.Sleep(retryDelay) {
		if onlyOurs || former.Silence() >= patience {
			former.Reset()
			return
		}
	}
}

// find asks every candidate for the head, over and over, and returns the first that can give it.
func (l *Link) find() *wire.Client {
	answers := make(chan *wire.Client, 1)
	var asked, hinted sync.Map // by address
	for start := time.Now(); ; {
		candidates := l.candidates(time.Since(start))
		for address := range hinted.Range {
			candidates = append(candidates, address.(string))
		}
		for _, address := range candidates {
			if _, waiting := asked.LoadOrStore(address, true); waiting {
				continue
			}
			client := l.node.Peers.To(address)
			Sequence.Go(client, &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}, func(response *pb.Response, err error) {
				asked.Delete(address)
				switch {
				case err != nil:
				case response.Status != pb.Response_NOT_LEADER:
					select {
					case answers <- client:
					default:
					}
				case response.LeaderAddress != "":
					hinted.Store(response.LeaderAddress, true)
				}
			})
		}
		select {
		case client := <-answers:
			return client
		case <-l.done:
			return l.target.Load()
		case <-time.After(retryDelay):
		}
	}
}

// candidates returns who might reach the leader. A relayed worker asks one gateway at a time, chosen at
// random so that workers spread evenly, and goes to the sequencers only while it knows no live gateway.
// Any other worker asks a gateway too, once it has searched for a while.
func (l *Link) candidates(searched time.Duration) []string {
	var sequencers, gateways []string
	for _, member := range l.node.Settings.Sequencers {
		sequencers = append(sequencers, member.Address)
	}
	for _, known := range l.Config().Nodes {
		switch {
		case known.Role == folder.Sequencer && !slices.Contains(sequencers, known.Address):
			sequencers = append(sequencers, known.Address)
		case known.Role == folder.Gateway && !known.Lost:
			gateways = append(gateways, known.Address)
		}
	}
	if l.node.Role != folder.Worker || !l.relayed() && searched < patience {
		return sequencers
	}
	gateways = slices.DeleteFunc(gateways, func(address string) bool { return l.node.Peers.To(address).Silence() >= patience })
	if len(gateways) == 0 {
		return sequencers
	}
	if l.relayed() {
		sequencers = nil
	}
	return append(sequencers, gateways[rand.IntN(len(gateways))])
}

// relayed reports whether this is one of so many workers that gateways must gather their calls for the leader.
func (l *Link) relayed() bool {
	workers := 0
	for _, known := range l.Config().Nodes {
		if known.Role == folder.Worker && !known.Lost {
			workers++
		}
	}
	return l.node.Role == folder.Worker && workers > directWorkers
}

// watch looks for another target when this one falls silent, long before its connection is given up.
func (l *Link) watch(ctx context.Context) {
	ticker := time.NewTicker(patience / 3)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if target := l.target.Load(); target.Silence() >= patience {
				l.replace(target)
			}
		case <-ctx.Done():
			return
		}
	}
}
