package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/gateway/queue/follow"
)

// maxUnsent is how many results may wait for a client that does not read, before its requests wait too.
const maxUnsent = 1 << 14

func (g *gateway) RunMany(ctx context.Context, stream *connect.BidiStream[api.RunRequests, api.RunResults]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runs := &runStream{gateway: g, stream: stream, cancel: cancel, results: make(chan *api.RunResult, maxUnsent), idle: make(chan streamedRun)}
	runs.parked = follow.NewGroup(ctx)
	sent := make(chan error, 1)
	go func() { sent <- runs.send() }()
	err := runs.receive(ctx)
	if err != nil {
		cancel()
	}
	runs.unanswered.Wait()
	close(runs.idle)
	runs.runners.Wait()
	close(runs.results)
	return errors.Join(err, <-sent)
}

// A runStream serves one call of RunMany. Its goroutines are reused, since growing a new stack costs more than a run does here.
type runStream struct {
	gateway *gateway
	stream  *connect.BidiStream[api.RunRequests, api.RunResults]
	cancel  func()
	writing sync.Mutex
	results chan *api.RunResult
	idle    chan streamedRun
	runners sync.WaitGroup
	running atomic.Int64
	// parked has the requests whose runs are in the durable queue. They have no goroutine.
	parked     *follow.Group
	unanswered sync.WaitGroup
}

type streamedRun struct {
	request   *api.RunRequest
	execution *execution
	// large counts a request that is, and is otherwise nil.
	large *account
}

func (s *runStream) receive(ctx context.Context) error {
	g, who, call := s.gateway, callerOf(ctx), accountOf(ctx)
	for {
		batch, err := s.stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && who.roster != g.currentRoster() {
			who, err = g.identify(who.token, who.position)
		}
		if err != nil {
			return err
		}
		call.release(forRequests) // each is counted by itself
		refreshed := false
		for _, request := range batch.Requests {
			// The tenant may have been made through another gateway a moment ago.
			if name := request.Spec.GetTenant(); !refreshed && name != "" && who.roster.tenants[name] == nil {
				if who, err = g.refresh(ctx, who.token); err != nil {
					return err
				}
				refreshed = true
			}
			if first := callerOf(ctx); who != first {
				who.queuesIfBusy = first.queuesIfBusy
			}
			if s.unanswered.Add(1); !s.rejoin(ctx, who, request) {
				s.take(ctx, who, request, !request.Detach)
			}
		}
	}
}

// take starts a request on its way to its answer.
func (s *runStream) take(ctx context.Context, who *caller, request *api.RunRequest, mayPark bool) {
	run, err := s.admit(who, accountOf(ctx), request)
	if err != nil {
		s.answer(resultOfError(request.Tag, request.Spec.GetId(), err))
		return
	}
	run.execution.parks = mayPark
	s.start(ctx, run)
}

func (s *runStream) admit(who *caller, call *account, request *api.RunRequest) (run streamedRun, err error) {
	run.request = request
	if size := request.SizeVT(); size > uncountedBytes {
		run.large = call.another()
		if err := run.large.hold(forRequests, int64(size)); err != nil {
			return run, err
		}
	}
	if run.execution, err = s.gateway.admit(who, request); err != nil {
		run.large.release(forRequests)
	}
	return run, err
}

func (s *runStream) start(ctx context.Context, run streamedRun) {
	select {
	case s.idle <- run:
		return
	default:
	}
	first := run
	s.runners.Go(func() {
		held := accountOf(ctx).another()
		own := context.WithValue(ctx, accountKey{}, held)
		for run, more := first, true; more; run, more = <-s.idle {
			s.running.Add(1)
			result, err := run.execution.run(own)
			s.running.Add(-1)
			if err == nil {
				err = held.holdAnswer(result.SizeVT())
			}
			switch e := run.execution; {
			case err == nil:
				result.Tag = run.request.Tag
				s.answer(result)
			case !errors.Is(err, errStored):
				s.answer(resultOfError(run.request.Tag, e.Request.Spec.Id, err))
			case !s.park(ctx, e.caller, e.Request.Spec.Tenant, run.request):
				s.askAgain(ctx, e.caller, run.request)
			}
			held.release(forReads)
			run.large.release(forRequests)
			first = streamedRun{} // or the goroutine would keep its request
		}
	})
}

// answer queues a small result. It writes any other itself, so that its memory is free on return.
func (s *runStream) answer(result *api.RunResult) {
	defer s.unanswered.Done()
	if result.SizeVT() <= uncountedBytes {
		s.results <- result
		return
	}
	_ = s.write(&api.RunResults{Results: []*api.RunResult{result}}) // the client has gone
}

func (s *runStream) write(batch *api.RunResults) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.stream.Send(batch)
	if err != nil {
		s.cancel()
	}
	return err
}

func resultOfError(tag uint64, id string, err error) *api.RunResult {
	if refusal, ok := errors.AsType[refused](err); ok {
		result := &api.RunResult{Tag: tag, Id: id, Refusal: refusal.Refusal}
		if _, again := errors.AsType[refusedAgain](err); again {
			result.ErrorCode, result.Error = uint32(connect.CodeUnavailable), "an earlier try may yet be accepted"
		}
		return result
	}
	answer := public(err)
	return &api.RunResult{Tag: tag, Id: id, ErrorCode: uint32(answer.Code()), Error: answer.Message()}
}

// send writes whatever has gathered since its last write. After a failure it only drains.
func (s *runStream) send() (err error) {
	batch, size := &api.RunResults{}, 0
	var pacer batching.Pacer
	for result := range s.results {
		if err != nil {
			continue
		}
		if size == 0 {
			pacer.Rest()
		}
		batch.Results, size = append(batch.Results, result), size+result.SizeVT()
		if len(s.results) > 0 && size < batchBytes {
			continue
		}
		pacer.TookOf(len(batch.Results), int(s.running.Load()))
		err = s.write(batch)
		clear(batch.Results)
		batch.Results, size = batch.Results[:0], 0
	}
	return err
}
