package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// A Pipeline carries many concurrent runs over one stream to each gateway, for a few microseconds each.
// Results and errors are those of Client.Run. When a gateway fails, its runs are asked of another.
type Pipeline struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	lanes  []*lane
	tags   atomic.Uint64
	group  sync.WaitGroup
}

type pipelined struct {
	request api.RunRequest
	retrier retrier
	sent    time.Time // the latest try
	done    func(*api.RunResult, error)
}

// A lane is the stream to one gateway.
type lane struct {
	gateway *gateway
	mutex   sync.Mutex
	pending map[uint64]*pipelined // nil while there is no stream
	unsent  []*api.RunRequest
	wake    chan struct{}
	// denial is why the gateway refuses the token, if it did when it was last asked for a stream.
	denial atomic.Pointer[error]
}

// NewPipeline returns once a gateway answers. The pipeline works until ctx ends or it is closed.
func (c *Client) NewPipeline(ctx context.Context) (*Pipeline, error) {
	if _, err := c.Ping(ctx); err != nil {
		return nil, err
	}
	p := &Pipeline{client: c}
	p.ctx, p.cancel = context.WithCancel(ctx)
	for _, gateway := range c.gateways {
		l := &lane{gateway: gateway, wake: make(chan struct{}, 1)}
		p.lanes = append(p.lanes, l)
		p.group.Go(func() {
			for again := true; again; again = sleep.For(p.ctx, 200*time.Millisecond) {
				if p.admits(l) {
					p.carry(l)
				}
			}
		})
	}
	return p, nil
}

// Go sends a run without waiting, and later calls done exactly once. Done must not block.
// It sets spec.Id if that is empty; spec must not change until done is called.
func (p *Pipeline) Go(spec *api.RunSpec, done func(*api.RunResult, error)) {
	if err := p.client.prepare(p.ctx, spec); err != nil {
		done(nil, err)
		return
	}
	p.dispatch(&pipelined{request: api.RunRequest{Spec: spec, Tag: p.tags.Add(1)}, retrier: retrier{client: p.client}, done: done})
}

// Run is Go, waiting for the result.
func (p *Pipeline) Run(spec *api.RunSpec) (result *api.RunResult, err error) {
	done := make(chan struct{})
	p.Go(spec, func(r *api.RunResult, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// Close ends the streams. Runs that were sent go on, and report an unknown outcome.
func (p *Pipeline) Close() {
	p.cancel()
	p.group.Wait()
}

var errNoLane = unsent{&answerError{ErrUnavailable, "no gateway answers"}}

func (p *Pipeline) dispatch(run *pipelined) {
	run.request.Resent = run.retrier.uncertain
	first := run.request.Tag + uint64(run.retrier.failures)
	count, now := uint64(len(p.lanes)), time.Now()
	run.sent = now
	for i := range 2 * count {
		if l := p.lanes[(first+i)%count]; (i >= count || !l.gateway.health.CoolingDown(now)) && l.add(run) {
			return
		}
	}
	for _, l := range p.lanes {
		if denial := l.denial.Load(); denial != nil {
			p.failed(run, *denial)
			return
		}
	}
	p.failed(run, errNoLane)
}

func (p *Pipeline) failed(run *pipelined, err error) {
	if time.Since(run.sent) > servedAfter {
		run.retrier.failures = 0
	}
	delay, again := run.retrier.next(err)
	p.retry(run, err, delay, again)
}

func (p *Pipeline) retry(run *pipelined, err error, delay time.Duration, again bool) {
	if !again || p.ctx.Err() != nil {
		run.done(nil, run.retrier.outcome(run.request.Spec.Id, err))
		return
	}
	time.AfterFunc(delay, func() {
		if delay, again := run.retrier.hold(err); again && delay == 0 {
			p.dispatch(run)
		} else {
			p.retry(run, err, delay, again)
		}
	})
}

// admits reports whether a lane's gateway serves, and takes the token.
func (p *Pipeline) admits(l *lane) bool {
	err := l.gateway.probe(p.ctx)
	if errors.Is(err, ErrDenied) {
		l.denial.Store(&err)
		return false
	}
	l.denial.Store(nil)
	return !errors.Is(err, ErrUnavailable)
}

// carry serves a lane until its stream breaks.
func (p *Pipeline) carry(l *lane) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	stream, err := l.gateway.calls.RunMany(ctx)
	if err != nil {
		return
	}
	l.replace(map[uint64]*pipelined{})
	var sender sync.WaitGroup
	sender.Go(func() { l.send(ctx, stream) })
	for err == nil {
		var batch *api.RunResults
		batch, err = stream.Receive()
		for _, result := range batch.GetResults() {
			if connect.Code(result.ErrorCode) == connect.CodeUnavailable && result.Refusal == nil {
				l.gateway.health.Failed(time.Now())
			}
			if run := l.take(result.Tag); run != nil {
				err := errorOf(result)
				if l.gateway.end(err); err != nil {
					p.failed(run, err)
				} else {
					p.client.refusals.served()
					run.done(result, nil)
				}
			}
		}
	}
	cancel()
	sender.Wait()
	_ = stream.CloseResponse()
	cause := &answerError{ErrUnavailable, "the stream to a gateway broke: " + cmp.Or(p.ctx.Err(), err).Error()}
	for _, run := range l.replace(nil) {
		l.gateway.end(cause)
		if l.gateway.servedSince(run.sent) {
			run.retrier.failures = 0
		}
		p.failed(run, cause)
	}
}

func errorOf(result *api.RunResult) error {
	switch {
	case result.Refusal != nil:
		return refusedError(result.Refusal)
	case result.ErrorCode != 0:
		return errorOfCode(connect.Code(result.ErrorCode), result.Error)
	}
	return nil
}

func (l *lane) replace(pending map[uint64]*pipelined) map[uint64]*pipelined {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	old := l.pending
	l.pending, l.unsent = pending, nil
	return old
}

func (l *lane) add(run *pipelined) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending == nil {
		return false
	}
	l.gateway.begin()
	l.pending[run.request.Tag] = run
	l.unsent = append(l.unsent, &run.request)
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return true
}

func (l *lane) take(tag uint64) *pipelined {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	run := l.pending[tag]
	delete(l.pending, tag)
	return run
}

// send writes whatever has gathered since its last write, so batches grow with the load and an idle lane adds no delay.
func (l *lane) send(ctx context.Context, stream *connect.BidiStreamForClientSimple[api.RunRequests, api.RunResults]) {
	defer func() { _ = stream.CloseRequest() }()
	var pacer batching.Pacer
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		pacer.Rest()
		l.mutex.Lock()
		unsent, underWay := l.unsent, len(l.pending)
		l.unsent = nil
		l.mutex.Unlock()
		pacer.TookOf(len(unsent), underWay)
		for len(unsent) > 0 {
			count, size := 0, 0
			for ; count < len(unsent) && size < batchBytes; count++ {
				size += unsent[count].SizeVT()
			}
			if stream.Send(&api.RunRequests{Requests: unsent[:count]}) != nil {
				return // Receive reports why
			}
			unsent = unsent[count:]
		}
	}
}

// batchBytes is the size at which a stream's message is sent without waiting for more.
const batchBytes = 1 << 20
