package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/failover"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

// A call that lasted this long was being served: gateways give up on the rest of the cluster sooner.
const servedAfter = 20 * time.Second

// A run that a gateway executes starts each try from nothing. So many that break off, over longer than the patience, end it.
const brokenTries = 5

// Once every gateway has failed a request, the pause before the next round doubles between these.
const minPause, maxPause = 20 * time.Millisecond, 200 * time.Millisecond

// A retrier decides whether and when one request is sent again.
type retrier struct {
	client       *Client
	failures     int
	failingSince time.Time
	backoff      failover.Backoff
	holds        failover.Backoff
	// Some try may have taken effect, so no later refusal proves that the request did not.
	uncertain bool
	// Some gateway was up, though no sequencer signed for it.
	foundGateway bool
	// The gateway executes the request itself, so leaving it on a suspicion would lose the work.
	ownRun bool
	// Each try must receive again all that the last one did.
	fromNothing bool
	// brokenAt has the times at which tries of either kind broke off while they were being served.
	brokenAt []time.Time
	// streamed is the request of the latest stream, and furthest is the most bytes that any try of it has received.
	streamed []byte
	furthest int
	// note is the file that says that the request is under way, if there is one.
	note string
}

// next returns how long to wait after a failure, or false to give up.
func (r *retrier) next(err error) (time.Duration, bool) {
	if r.failures == 0 {
		r.failingSince, r.backoff = time.Now(), failover.Backoff{}
	}
	r.failures++
	gateways := len(r.client.gateways)
	var delay time.Duration
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		if r.client.options.NoRetryOnRefusal && !r.uncertain {
			return 0, false
		}
		delay = max(refused.RetryAfter, time.Millisecond)
		delay += rand.N(delay/4 + 1)
	} else {
		if !errors.Is(err, ErrUnavailable) {
			return 0, false
		}
		r.uncertain = r.uncertain || !neverSent(err)
		r.foundGateway = r.foundGateway || errors.Is(err, pki.ErrNoSigner)
		if !r.uncertain && !r.foundGateway && !r.client.answered.Load() && r.failures >= gateways {
			return 0, false // a wrong address, or a cluster that is not up
		}
		if r.failures%gateways == 0 { // all have been tried
			delay = r.backoff.Next(r.budget(err), minPause, maxPause)
		}
	}
	return delay, time.Since(r.failingSince)+delay < r.client.options.Patience
}

// budget returns the gateway whose retry budget a failure draws on. One that never left this process draws on none.
func (r *retrier) budget(err error) *failover.Peer {
	if neverSent(err) {
		return nil
	}
	return &r.client.gateways[r.client.current.Load()].health
}

func neverSent(err error) bool {
	network, isNetwork := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, early := errors.AsType[unsent](err)
	return untrusted || early || isNetwork && network.Op == "dial"
}

// do calls try until it succeeds or fails for good, moving to the next gateway whenever one is unavailable.
func (r *retrier) do(ctx context.Context, try func(service) error) error {
	c := r.client
	var last error
	for {
		current, started := c.current.Load(), time.Now()
		err := r.tryAt(ctx, c.gateways[current], try)
		if err == nil {
			c.answered.Store(true)
			c.refusals.served()
			return nil
		}
		if own, ok := errors.AsType[visitError](err); ok {
			return own.cause
		}
		if ctx.Err() != nil {
			r.uncertain = true
			return contextError(ctx, last)
		}
		last = err
		if errors.Is(err, ErrUnavailable) {
			c.gateways[current].health.Failed(time.Now())
			c.current.CompareAndSwap(current, (current+1)%int64(len(c.gateways)))
		}
		// A probe that the gateway answered a while into a call that broke off shows that it was being served. Probes need
		// only the leader, so they say nothing of a call that the gateway itself gave up on.
		_, reported := errors.AsType[*answerError](err)
		if time.Since(started) > servedAfter || !reported && c.gateways[current].servedSince(started) {
			if r.failures = 0; (r.ownRun || r.fromNothing) && errors.Is(err, ErrUnavailable) {
				r.brokenAt = append(r.brokenAt, time.Now())
			}
		}
		if len(r.brokenAt) >= brokenTries && time.Since(r.brokenAt[0]) > c.options.Patience {
			return fmt.Errorf("%d tries broke off, and each had to start from nothing: %w", len(r.brokenAt), err)
		}
		delay, again := r.next(err)
		for waits := again; waits; waits = again && delay > 0 {
			if !sleep.For(ctx, delay) {
				return contextError(ctx, last)
			}
			delay, again = r.hold(err)
		}
		if !again {
			return err
		}
	}
}

// contextError is for a context that has ended. A deadline's error quotes the last failure, if there was one.
func contextError(ctx context.Context, last error) error {
	if last == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return ctx.Err()
	}
	return fmt.Errorf("%w: %s", ctx.Err(), last.Error())
}

func (r *retrier) tryAt(ctx context.Context, g *gateway, try func(service) error) (err error) {
	if r.ownRun {
		// Until it has begun, it can move like any call.
		if err := (&retrier{}).tryAt(ctx, g, func(s service) error {
			_, err := s.GetHead(ctx, &api.Empty{})
			return err
		}); errors.Is(err, ErrUnavailable) {
			return unsent{err}
		}
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go g.watchOwnRun(watching)
		return translate(try(g.ownRuns))
	}
	g.begin()
	defer func() { g.end(err) }()
	return translate(try(g.calls))
}

// unsent is a failure that came before the request was sent.
type unsent struct{ error }

func (u unsent) Unwrap() error { return u.error }

// A visitError is the caller's own, and says nothing about the call, whatever its cause. So it does not unwrap.
type visitError struct{ cause error }

func (v visitError) Error() string { return v.cause.Error() }

type service = apiconnect.BranchyardClient

// unary makes a call that is safe to repeat.
func unary[Request, Response any](ctx context.Context, c *Client,
	method func(service, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	r := &retrier{client: c}
	err = r.do(ctx, func(s service) error {
		response, err = method(s, ctx, request)
		return err
	})
	return response, r.failure(err)
}

// fenced makes a call that changes something other than through a run. Each try is tied to the position just before it,
// so one that was given up on cannot take effect after a later one.
func fenced[Request, Response any](ctx context.Context, c *Client,
	method func(service, context.Context, *Request) (*Response, error), request func(*api.Fence) *Request,
) (*Response, error) {
	r := &retrier{client: c}
	response, err := tryFenced(ctx, r, method, request)
	return response, r.failure(err)
}

func tryFenced[Request, Response any](ctx context.Context, r *retrier,
	method func(service, context.Context, *Request) (*Response, error), request func(*api.Fence) *Request,
) (response *Response, err error) {
	id := NewID()
	err = r.do(ctx, func(s service) error {
		head, err := s.GetHead(ctx, &api.Empty{})
		if err == nil {
			response, err = method(s, ctx, request(&api.Fence{Position: head.Position, Id: id}))
		}
		return err
	})
	return response, err
}

// message is any of package api's.
type message interface {
	MarshalVT() ([]byte, error)
	SizeVT() int
}

// receive opens a stream and hands each message to visit. Getting further than before counts as progress.
func receive[Request, Response any](ctx context.Context, r *retrier, s service,
	method func(service, context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
	request *Request, visit func(*Response) error,
) error {
	if encoded, _ := any(request).(message).MarshalVT(); !bytes.Equal(encoded, r.streamed) { // the call meets any error
		r.streamed, r.furthest = encoded, 0
	}
	ctx, cancel := context.WithCancel(ctx)
	stream, err := method(s, ctx, request)
	if err != nil {
		cancel()
		return err
	}
	defer stream.Close()
	defer cancel()
	received := 0
	for stream.Receive() {
		if received += 1 + any(stream.Msg()).(message).SizeVT(); received > r.furthest {
			r.failures, r.furthest = 0, received
		}
		r.client.answered.Store(true)
		if err := visit(stream.Msg()); err != nil {
			return visitError{err}
		}
	}
	if received > 0 && !r.fromNothing && !connect.IsWireError(stream.Err()) { // it broke off while there was no news
		r.failures = 0
	}
	return stream.Err()
}
