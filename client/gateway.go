package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/codec"
	"github.com/branchyard/branchyard/internal/cluster/failover"
)

// Leaving a gateway
//
// A gateway that is paused, or cut off from the leader, keeps its sockets open and looks like one whose runs are long. So a
// gateway that keeps calls waiting is asked for the head. It is left only if another, asked later, answers well before it.
// A slow network, an election or a stall of this process delays all of them alike, and so moves nothing.

const (
	// probeAfter is how long calls may wait on a gateway that says nothing, before it is probed.
	probeAfter = 200 * time.Millisecond
	// headStart is how long it has to answer before the others are asked, and again after one of them has answered.
	headStart    = 200 * time.Millisecond
	probeTimeout = 5 * time.Second
)

// A gateway is one address, and the connections to it.
type gateway struct {
	client *Client
	// Leaving closes the connections of calls. Those of ownRuns, whose work would have to be done again, are closed only
	// once it has not served for a whole probeTimeout.
	calls, ownRuns *channel
	// Probes have their own, so as not to wait behind large messages.
	probes service

	health   failover.Peer
	servedAt atomic.Int64 // when it last answered a probe, in Unix nanoseconds
	waiting  atomic.Int64
	answers  atomic.Uint64
	watching atomic.Bool
}

func (c *Client) newGateway(address string) *gateway {
	return &gateway{
		client: c, calls: c.newChannel(address), ownRuns: c.newChannel(address), probes: c.newChannel(address),
	}
}

// A channel is some connections to a gateway, which can be closed together.
type channel struct {
	service

	mutex sync.Mutex
	open  context.Context // the current connections end with it
	close context.CancelFunc
}

func (c *Client) newChannel(address string) *channel {
	ch, dialer := &channel{}, &net.Dialer{Timeout: 2 * time.Second}
	ch.open, ch.close = context.WithCancel(context.Background())
	ch.service = c.connect(address, func(_ context.Context, network, address string) (net.Conn, error) {
		ch.mutex.Lock()
		open := ch.open
		ch.mutex.Unlock()
		conn, err := dialer.DialContext(open, network, address)
		if err != nil {
			return nil, err
		}
		return boundConn{conn, context.AfterFunc(open, func() { conn.Close() })}, nil
	})
	return ch
}

// reset fails the calls that are under way.
func (ch *channel) reset() {
	ch.mutex.Lock()
	defer ch.mutex.Unlock()
	ch.close()
	ch.open, ch.close = context.WithCancel(context.Background())
}

// A boundConn is closed when a context ends.
type boundConn struct {
	net.Conn
	unbind func() bool
}

func (c boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}

func (c *Client) connect(address string, dial func(context.Context, string, string) (net.Conn, error)) service {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{
		Protocols: &protocols, DialContext: dial, TLSClientConfig: c.options.TLS.Clone(), TLSHandshakeTimeout: 3 * time.Second, DisableCompression: true,
		// Pings end a connection that is dead though its gateway lives, or has no other to be compared with.
		// Only a whole frame is a sign of life, so frames are as small as HTTP/2 allows.
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second, MaxReadFrameSize: 16 << 10},
	}
	c.transports = append(c.transports, transport)
	signer := bearer{transport, "Bearer " + c.options.Token, *c.options.QueueIfBusy}
	return apiconnect.NewBranchyardClient(signer, baseURL(address),
		connect.WithCodec(codec.Binary{}), connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(codec.MaxMessage))
}

// begin counts a call as waiting on the gateway, until end.
func (g *gateway) begin() {
	if g.waiting.Add(1); len(g.client.gateways) > 1 && !g.watching.Load() && !g.watching.Swap(true) {
		go g.watch()
	}
}

// end takes the call's error. Only success shows that the gateway serves: a caller may have given up.
func (g *gateway) end(err error) {
	if g.waiting.Add(-1); err == nil {
		g.answers.Add(1)
		g.health.Served()
	}
}

// watch runs for as long as calls wait.
func (g *gateway) watch() {
	const step = probeAfter / 4
	for quiet := time.Duration(0); ; {
		answers := g.answers.Load()
		time.Sleep(step)
		if g.waiting.Load() == 0 {
			if g.watching.Store(false); g.waiting.Load() == 0 || g.watching.Swap(true) {
				return
			}
		}
		if quiet += step; g.answers.Load() != answers {
			quiet = 0
		} else if quiet >= probeAfter {
			if rival := g.outrun(); rival >= 0 && g.answers.Load() == answers {
				g.leaveFor(rival)
			}
			quiet = 0
		}
	}
}

// outrun probes the gateway, and returns the index of one that does much better, or -1.
func (g *gateway) outrun() int {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	go func() {
		defer cancel()
		g.awaitService(ctx)
	}()
	if !sleep.For(ctx, headStart) {
		return -1
	}
	asked, rivals := time.Now(), make(chan int, len(g.client.gateways))
	for i, other := range g.client.gateways {
		go func() {
			if other != g && other.awaitService(ctx) {
				rivals <- i
			}
		}()
	}
	select {
	case rival := <-rivals:
		// The slower the rival was, the less its lead proves. Two sleeps let an answer be read that came during a stall of this process.
		if sleep.For(ctx, headStart/2+time.Since(asked)) && sleep.For(ctx, headStart/2) {
			return rival
		}
	case <-ctx.Done():
	}
	return -1
}

// awaitService asks until the gateway serves or ctx ends, and reports which. One that says it is cut off may mend.
func (g *gateway) awaitService(ctx context.Context) bool {
	for !g.serves(ctx) {
		if !sleep.For(ctx, headStart/2) {
			return false
		}
	}
	return true
}

// serves reports whether the gateway answers a call that needs the leader.
func (g *gateway) serves(ctx context.Context) bool { return !errors.Is(g.probe(ctx), ErrUnavailable) }

func (g *gateway) probe(ctx context.Context) error {
	_, err := g.probes.GetHead(ctx, &api.Empty{})
	if err = translate(err); ctx.Err() != nil || errors.Is(err, ErrUnavailable) {
		return ErrUnavailable
	}
	g.servedAt.Store(time.Now().UnixNano())
	return err
}

// servedSince reports whether the gateway answered a probe a while into a call.
func (g *gateway) servedSince(started time.Time) bool {
	return g.servedAt.Load() > started.Add(time.Second).UnixNano()
}

// leaveFor fails the calls that wait on the gateway. They are then sent to another.
func (g *gateway) leaveFor(rival int) {
	c := g.client
	if current := c.current.Load(); c.gateways[current] == g {
		c.current.CompareAndSwap(current, int64(rival))
	}
	g.calls.reset()
}

// watchOwnRun runs until ctx ends. It fails the gateway's own runs if another serves both before and after a whole
// probeTimeout in which this one does not, as when it is cut off from the leader.
func (g *gateway) watchOwnRun(ctx context.Context) {
	servesWithin := func(candidate *gateway, limit time.Duration) bool {
		soon, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return candidate.awaitService(soon)
	}
	isRival := func(other *gateway) bool { return other != g && servesWithin(other, time.Second) }
	for len(g.client.gateways) > 1 && sleep.For(ctx, time.Second) {
		if servesWithin(g, time.Second) {
			continue
		}
		rival := slices.IndexFunc(g.client.gateways, isRival)
		if rival >= 0 && !servesWithin(g, probeTimeout) && isRival(g.client.gateways[rival]) {
			g.leaveFor(rival)
			g.ownRuns.reset()
		}
	}
}
