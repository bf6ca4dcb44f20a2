package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/failover"
)

const (
	// A connection with calls under way is probed after one tick of silence, and given up after
	// silentTicks. Counting ticks instead of reading a clock forgives our own pauses.
	tick        = 100 * time.Millisecond
	silentTicks = 25
	// failFastTicks of silence fail the latest calls of FailFast methods.
	failFastTicks = 10
	// After a failure, calls fail at once for this long before the next dial.
	redialDelay = 50 * time.Millisecond
	// sendingLasts gives the node time to act on a long request, once it has all of it.
	sendingLasts = time.Second
)

// Pool holds the clients for each address.
type Pool struct {
	tls     *tls.Config
	routes  map[string]string
	clients sync.Map
	dialled sync.Map // each open *tls.Conn
	closed  atomic.Bool
	// newlySilent says that some node has fallen silent at this tick. Only watch's goroutine uses it.
	newlySilent bool
}

// NewPool returns a pool that dials with config. An address among the keys of routes is reached through its value.
func NewPool(config *tls.Config, routes map[string]string) *Pool {
	config = config.Clone()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true
	p := &Pool{tls: config, routes: routes}
	go p.watch()
	return p
}

// watch serves all clients with one ticker, since each ticker would wake a thread.
func (p *Pool) watch() {
	for !p.closed.Load() {
		time.Sleep(sleep.ToBeat(tick))
		p.tick()
	}
}

func (p *Pool) tick() {
	p.newlySilent = false
	for _, client := range p.clients.Range {
		client.(*Client).probe()
	}
	if p.newlySilent {
		p.probeIdle()
	}
}

// To returns the client for an address. It connects on first use, and again after a failure.
func (p *Pool) To(address string) *Client {
	client, found := p.clients.Load(address)
	if !found {
		client, _ = p.clients.LoadOrStore(address, &Client{pool: p, address: address})
	}
	return client.(*Client)
}

// aside is the key of an address's second client.
type aside string

// Aside returns a second client for the same node, whose calls do not wait behind this one's.
func (c *Client) Aside() *Client {
	client, _ := c.pool.clients.LoadOrStore(aside(c.address), &Client{pool: c.pool, address: c.address})
	return client.(*Client)
}

// Drop forgets the clients for an address that no node has any more, and fails their calls.
func (p *Pool) Drop(address string) {
	for _, key := range []any{address, aside(address)} {
		if client, found := p.clients.LoadAndDelete(key); found {
			client.(*Client).Reset()
		}
	}
}

// dial returns a connection that lasts until ctx ends.
func (p *Pool) dial(ctx context.Context, address string) (*tls.Conn, error) {
	soon, cancel := context.WithTimeout(ctx, silentTicks*tick)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(soon, "tcp", address)
	if err != nil {
		return nil, err
	}
	// Closing the TLS layer would wait to send an alert to a peer that may be gone.
	context.AfterFunc(ctx, func() { raw.Close() })
	conn := tls.Client(newSocket(raw), p.tls)
	p.dialled.Store(conn, nil)
	context.AfterFunc(ctx, func() { p.dialled.Delete(conn) })
	return conn, conn.HandshakeContext(soon)
}

// VerifyAgain closes the connections to servers that the pool's configuration would now refuse.
func (p *Pool) VerifyAgain() {
	for key := range p.dialled.Range {
		go func(conn *tls.Conn) { // its state waits for a handshake that is under way
			if state := conn.ConnectionState(); state.HandshakeComplete && p.tls.VerifyConnection(state) != nil {
				conn.NetConn().Close()
			}
		}(key.(*tls.Conn))
	}
}

// Close fails every call, now and later.
func (p *Pool) Close() {
	p.closed.Store(true)
	for _, client := range p.clients.Range {
		client.(*Client).Reset()
	}
}

// Client makes calls to one node. It is safe for concurrent use.
type Client struct {
	// Health is shared by all of the process's callers of the node.
	Health failover.Peer

	pool    *Pool
	address string
	trust   atomic.Int32 // ticks after a sign of life in which the node is not probed

	takenAt atomic.Int64 // when it last said that a long request is arriving, in Unix nanoseconds

	mutex    sync.Mutex
	session  *session
	lastCall uint64
	failure  error
	failedAt time.Time
}

// A session is one connection and the calls that wait on it.
type session struct {
	out     *outbox
	calls   map[uint64]func([]byte, error) // guarded by the client's mutex
	silent  atomic.Int32                   // ticks spent waiting since the last byte arrived
	trusted atomic.Int32                   // what is left of the client's trust
	hangUp  context.CancelFunc

	heardLately atomic.Bool // since the last tick
	unconfirmed unconfirmed
}

// Address returns where the client calls.
func (c *Client) Address() string { return c.address }

// Silence returns how long calls have waited without a sign of life from the node. A slow handler is
// not silence, since a live node answers probes. After a failed connection it is long until the
// next one succeeds, which asking sets in motion: a node that callers avoid is still seen to return.
func (c *Client) Silence() time.Duration {
	c.mutex.Lock()
	s, failed := c.session, c.failure != nil
	c.mutex.Unlock()
	switch {
	case failed:
		c.Connect()
		return silentTicks * tick
	case s == nil:
		return 0
	}
	return time.Duration(max(0, s.silent.Load()-1)) * tick
}

// Sending reports whether the node has lately been taking in a long request, behind which the other calls wait.
func (c *Client) Sending() bool { return time.Since(time.Unix(0, c.takenAt.Load())) < sendingLasts }

// Connect starts a connection, unless there is one.
func (c *Client) Connect() { _, _, _ = c.begin(nil) }

// Trust spares the node probes for this long after each sign of life. Its silence shows that much later.
func (c *Client) Trust(length time.Duration) { c.trust.Store(int32(length / tick)) }

// Gather lets the next few calls leave together, unless the first would wait for longer than patience.
func (c *Client) Gather(calls int, patience time.Duration) {
	if s, _, err := c.begin(nil); err == nil {
		s.out.expect(calls, patience)
	}
}

// Reset drops the connection and fails the calls that wait on it.
func (c *Client) Reset() {
	c.mutex.Lock()
	s := c.session
	c.mutex.Unlock()
	if s != nil {
		c.fail(s, errors.New("connection given up"))
	}
}

// begin registers a call, or none if done is nil, on the current session.
func (c *Client) begin(done func([]byte, error)) (*session, uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil {
		if c.pool.closed.Load() {
			return nil, 0, fmt.Errorf("%w: %w", ErrUnreachable, net.ErrClosed)
		}
		if time.Since(c.failedAt) < redialDelay {
			return nil, 0, c.failure
		}
		ctx, hangUp := context.WithCancel(context.Background())
		c.session = &session{out: newOutbox(), calls: map[uint64]func([]byte, error){}, hangUp: hangUp}
		go c.connect(ctx, c.session)
	}
	if done == nil {
		return c.session, 0, nil
	}
	c.lastCall++
	c.session.calls[c.lastCall] = done
	return c.session, c.lastCall, nil
}

// take claims the right to complete a call. It returns nil if someone else has.
func (c *Client) take(s *session, call uint64) func([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	done := s.calls[call]
	delete(s.calls, call)
	return done
}

func (c *Client) connect(ctx context.Context, s *session) {
	target := c.address
	if via, routed := c.pool.routes[target]; routed {
		target = via
	}
	conn, err := c.pool.dial(ctx, target)
	if err != nil {
		c.fail(s, err)
		return
	}
	c.mutex.Lock()
	if c.session == s {
		c.failure = nil
	}
	c.mutex.Unlock()
	s.silent.Store(0)
	go func() { c.fail(s, s.out.writeTo(conn)) }()
	c.fail(s, readFrames(progressReader{conn, func(int) { c.heard(s) }}, nil, func(h header, payload []byte) {
		if h.kind == kindPong {
			if h.call != 0 {
				c.takenAt.Store(time.Now().UnixNano())
			}
			return
		}
		switch done := c.take(s, h.call); {
		case done == nil:
		case h.kind == kindError:
			done(nil, RemoteError(payload))
		default:
			done(payload, nil)
		}
	}))
}

func (c *Client) heard(s *session) {
	s.out.sent.Store(false)
	s.trusted.Store(c.trust.Load())
	s.heardLately.Store(true)
	s.silent.Store(0)
}

// probe is called at each tick. A connection whose calls have all been answered costs nothing.
func (c *Client) probe() {
	c.mutex.Lock()
	s := c.session
	waiting := s != nil && len(s.calls) > 0
	if s != nil {
		s.unconfirmed.tick(s.heardLately.Swap(false), s.silent.Load())
	}
	wasUp := c.failure == nil
	c.mutex.Unlock()
	if s == nil || s.trusted.Load() > 0 && s.trusted.Add(-1) >= 0 {
		return
	}
	// Calls that gave up leave the count running, so that short deadlines still expose a dead peer.
	if !s.out.sent.Swap(false) && !waiting && s.silent.Load() == 0 {
		return
	}
	switch s.silent.Add(1) {
	case 1:
		s.out.signal(kindPing, 0)
	case int32(SilenceLimit/tick) + 1:
		if wasUp {
			c.pool.newlySilent = true
		}
	case silentTicks:
		c.fail(s, errors.New("no answer"))
	}
}

func (c *Client) fail(s *session, cause error) {
	err := fmt.Errorf("%w: %s: %w", ErrUnreachable, c.address, cause)
	c.mutex.Lock()
	if c.session != s {
		c.mutex.Unlock()
		return
	}
	calls := s.calls
	s.calls, c.session, c.failure, c.failedAt = nil, nil, err, time.Now()
	c.mutex.Unlock()
	s.hangUp()
	close(s.out.closed)
	for _, done := range calls {
		done(nil, err)
	}
}
