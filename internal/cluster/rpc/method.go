package rpc

import (
	"context"
	"fmt"

	"github.com/branchyard/branchyard/internal/base/workpool"
)

var handlers workpool.Crew

// Method is one kind of call. Pointers to Request and Reply must implement Message.
type Method[Request, Reply any] struct {
	// ID is part of the protocol. It is never reused for another meaning.
	ID   uint16
	Name string
	// From lists the roles that may call. Empty means any node of the cluster.
	From []string
	// FailFast is for requests that another node can take. If the node falls silent as one is sent, Call fails after
	// a second. Those that it had got earlier wait until the connection is given up.
	FailFast bool
}

// Call sends a request and waits for the reply. Ending ctx also ends the handler's context.
// The request is encoded before Call waits, and is not used afterwards.
func (m Method[Request, Reply]) Call(ctx context.Context, c *Client, request *Request) (*Reply, error) {
	return m.CallInOrder(ctx, c, request, func() {})
}

// CallInOrder is Call, and calls sent once no later request on the connection can overtake this one.
func (m Method[Request, Reply]) CallInOrder(ctx context.Context, c *Client, request *Request, sent func()) (*Reply, error) {
	var reply *Reply
	finished := make(chan error, 1)
	s, call, err := c.begin(func(payload []byte, err error) {
		if err == nil {
			reply, err = decode[Reply](payload)
		}
		finished <- err
	})
	if err != nil {
		return nil, err
	}
	if room := s.out.full(); room != nil {
		select {
		case <-room:
		case <-s.out.closed:
		case <-ctx.Done():
		}
	}
	if err = ctx.Err(); err == nil {
		err = s.out.put(header{kindRequest, m.ID, call}, any(request).(Message))
	}
	if err != nil {
		c.take(s, call)
		return nil, err
	}
	sent()
	var unheard cohort
	if m.FailFast {
		unheard = c.join(s)
	}
	select {
	case err := <-finished:
		return reply, err
	case <-unheard:
		c.take(s, call)
		return nil, fmt.Errorf("%w: %s: no answer", ErrUnreachable, c.address)
	case <-ctx.Done():
		if c.take(s, call) != nil {
			s.out.signal(kindCancel, call)
		}
		return nil, ctx.Err()
	}
}

// Go sends a request without blocking. It calls done exactly once: on the connection's reader, where
// it must not block, or before returning if the call fails at once. Calls to one client arrive in order.
func (m Method[Request, Reply]) Go(c *Client, request *Request, done func(*Reply, error)) {
	s, call, err := c.begin(func(payload []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(decode[Reply](payload))
	})
	if err != nil {
		done(nil, err)
		return
	}
	if err := m.put(s, call, request); err != nil && c.take(s, call) != nil {
		done(nil, err)
	}
}

// Send sends a request without blocking, and wants no reply. It may be lost even if there is no error.
func (m Method[Request, Reply]) Send(c *Client, request *Request) error {
	s, _, err := c.begin(nil)
	if err != nil {
		return err
	}
	return m.put(s, 0, request)
}

func (m Method[Request, Reply]) put(s *session, call uint64, request *Request) error {
	if s.out.full() != nil {
		return ErrBacklog
	}
	return s.out.put(header{kindRequest, m.ID, call}, any(request).(Message))
}

// Handle serves each call on a goroutine of its own. The context ends when the caller gives up or goes away.
func (m Method[Request, Reply]) Handle(s *Server, handle func(context.Context, *Request) (*Reply, error)) {
	m.register(s, func(c *caller, call uint64, request *Request) {
		ctx := c.track(call)
		handlers.Go(func() {
			reply, err := handle(ctx, request)
			c.cancel(call)
			c.reply(call, any(reply).(Message), err)
		})
	})
}

// HandleAsync serves calls in order on the connection's reader, so handle must not block. It calls
// reply once, at any time and from any goroutine; reply encodes its message and never blocks.
func (m Method[Request, Reply]) HandleAsync(s *Server, handle func(request *Request, reply func(*Reply, error))) {
	m.register(s, func(c *caller, call uint64, request *Request) {
		handle(request, func(reply *Reply, err error) { c.reply(call, any(reply).(Message), err) })
	})
}

// WhileArriving has a function called, on the connection's reader, up to 20 times a second while a long request comes in.
// The method must have its handler already.
func (m Method[Request, Reply]) WhileArriving(s *Server, arriving func()) {
	h := s.handlers[m.ID]
	h.arriving = arriving
	s.handlers[m.ID] = h
}

func (m Method[Request, Reply]) register(s *Server, serve func(*caller, uint64, *Request)) {
	if other, taken := s.handlers[m.ID]; taken {
		panic(fmt.Sprintf("wire: %s and %s share id %d", m.Name, other.name, m.ID))
	}
	s.handlers[m.ID] = handler{name: m.Name, from: m.From, serve: func(c *caller, call uint64, payload []byte) {
		request, err := decode[Request](payload)
		if err != nil {
			c.reply(call, nil, err)
			return
		}
		serve(c, call, request)
	}}
}

func decode[T any](payload []byte) (*T, error) {
	message := new(T)
	if err := any(message).(Message).UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decoding %T: %w", message, err)
	}
	return message, nil
}
