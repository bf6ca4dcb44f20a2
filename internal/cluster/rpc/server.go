package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

const (
	handshakeTimeout = 10 * time.Second
	// A caller's probe can be stuck behind its own large requests, so the server volunteers a sign of life this often.
	pongEveryBytes = 256 << 10
	// See Server.DropsReplies.
	unsentLimit, smallReply = 2 * backlogLimit, 1 << 10
)

// Server answers calls. Register every handler before Serve.
type Server struct {
	// DropsReplies may be set before Serve, if callers ask again after any error. A caller can ask for far more than it
	// reads. While unsentLimit bytes wait for one, it then gets ErrBacklog in place of each reply that is not small.
	DropsReplies bool

	tls      *tls.Config
	handlers map[uint16]handler
	distrust atomic.Pointer[Distrust]
}

// A Distrust returns why a caller is refused, though its chain of certificates has been verified, or nil.
type Distrust func(peer tls.ConnectionState) error

// SetDistrust judges every later call, also on the connections that are open.
func (s *Server) SetDistrust(distrust Distrust) { s.distrust.Store(&distrust) }

type handler struct {
	name  string
	from  []string
	serve func(c *caller, call uint64, payload []byte)
	// arriving may be nil.
	arriving func()
}

func (h handler) allows(roles []string) bool {
	return len(h.from) == 0 || slices.ContainsFunc(roles, func(role string) bool { return slices.Contains(h.from, role) })
}

// NewServer returns a server for a TLS configuration that verifies its callers' certificates.
func NewServer(config *tls.Config) *Server {
	config = config.Clone()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true
	return &Server{tls: config, handlers: map[uint16]handler{}}
}

// Serve answers until ctx ends, and then closes the listener and every connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			go s.serveConn(ctx, conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(tick) // out of descriptors, which passes
		}
	}
}

// caller is the server's side of one connection.
type caller struct {
	out   *outbox
	drops bool

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc
}

func (s *Server) serveConn(ctx context.Context, raw net.Conn) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn := tls.Server(newSocket(raw), s.tls)
	handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if conn.HandshakeContext(handshake) != nil {
		return
	}
	peer := conn.ConnectionState()
	roles := pki.Roles(peer.PeerCertificates[0])
	var judge *Distrust
	var verdict error
	refusal := func() error {
		if latest := s.distrust.Load(); latest != judge {
			judge, verdict = latest, (*latest)(peer)
		}
		return verdict
	}
	c := &caller{out: newOutbox(), drops: s.DropsReplies, cancels: map[uint64]context.CancelFunc{}}
	defer c.hangUp()
	broken := make(chan struct{})
	go func() {
		_ = c.out.writeTo(conn) // the reader fails next, and cleans up
		raw.Close()
		close(broken)
	}()

	unanswered := 0
	in := progressReader{conn, func(bytes int) {
		if unanswered += bytes; unanswered >= pongEveryBytes {
			unanswered = 0
			c.out.signal(kindPong, 0)
		}
	}}
	var told time.Time
	arriving := func(h header) {
		if time.Since(told) < tick/2 {
			return
		}
		told = time.Now()
		c.out.signal(kindPong, 1)
		if method := s.handlers[h.method]; method.arriving != nil && method.allows(roles) && refusal() == nil {
			method.arriving()
		}
	}
	_ = readFrames(in, arriving, func(h header, payload []byte) { // however it ends, the caller sees a failed connection
		switch h.kind {
		case kindPing:
			c.out.signal(kindPong, 0)
		case kindCancel:
			c.cancel(h.call)
		case kindRequest:
			if room := c.out.full(); room != nil { // take no more work from a caller that is not reading its replies
				select {
				case <-room:
				case <-broken:
				}
			}
			if h.call != 0 { // calls that came together are answered together
				c.out.expect(1, batching.Gap)
			}
			if err := refusal(); err != nil {
				c.reply(h.call, nil, err)
				return
			}
			s.dispatch(c, roles, h, payload)
		}
	})
}

func (s *Server) dispatch(c *caller, roles []string, h header, payload []byte) {
	method, known := s.handlers[h.method]
	switch {
	case !known:
		c.reply(h.call, nil, fmt.Errorf("this node does not serve method %d", h.method))
	case !method.allows(roles):
		c.reply(h.call, nil, fmt.Errorf("only %v may call %s", method.from, method.name))
	default:
		method.serve(c, h.call, payload)
	}
}

func (c *caller) reply(call uint64, reply Message, err error) {
	if call == 0 {
		return
	}
	if err == nil && c.drops && c.out.unsent() > unsentLimit && reply.SizeVT() > smallReply {
		err = ErrBacklog
	} else if err == nil {
		err = c.out.put(header{kind: kindReply, call: call}, reply)
	}
	if err != nil {
		_ = c.out.put(header{kind: kindError, call: call}, text(err.Error())) // text always encodes
	}
}

// track returns a context that ends on cancel or hangUp.
func (c *caller) track(call uint64) context.Context {
	if call == 0 {
		return context.Background()
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancels[call] = cancel
	return ctx
}

func (c *caller) cancel(call uint64) {
	c.mutex.Lock()
	cancel := c.cancels[call]
	delete(c.cancels, call)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (c *caller) hangUp() {
	close(c.out.closed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cancel := range c.cancels {
		cancel()
	}
}
