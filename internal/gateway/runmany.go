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
)

// maxUnsent is how many results may wait for a client that does not read, before its requests wait too.
const maxUnsent = 1 << 14

func (g *gateway) RunMany(ctx context.Context, stream *connect.BidiStream[api.RunRequests, api.RunResults]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runs := &runStream{gateway: g, results: make(chan *api.RunResult, maxUnsent), idle: make(chan streamedRun)}
	sent := make(chan error, 1)
	go func() { sent <- runs.send(stream, cancel) }()
	err := runs.receive(ctx, stream)
	if err != nil {
		cancel()
	}
	close(runs.idle)
	runs.runners.Wait()
	close(runs.results)
	return errors.Join(err, <-sent)
}

// A runStream serves one call of RunMany. Its goroutines are reused, since growing a new stack costs more than a run does here.
type runStream struct {
	gateway *gateway
	results chan *api.RunResult
	idle    chan streamedRun
	runners sync.WaitGroup
	running atomic.Int64
}

type streamedRun struct {
	tag       uint64
	execution *execution
}

func (s *runStream) receive(ctx context.Context, stream *connect.BidiStream[api.RunRequests, api.RunResults]) error {
	g, who := s.gateway, callerOf(ctx)
	for {
		batch, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && who.roster != g.currentRoster() {
			who, err = g.identify(who.token, who.position)
		}
		if err != nil {
			return err
		}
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
			if e, err := g.admit(who, request); err != nil {
				s.results <- resultOfError(request.Tag, request.Spec.GetId(), err)
			} else {
				s.start(ctx, streamedRun{request.Tag, e})
			}
		}
	}
}

func (s *runStream) start(ctx context.Context, first streamedRun) {
	select {
	case s.idle <- first:
		return
	default:
	}
	s.runners.Go(func() {
		for run, more := first, true; more; run, more = <-s.idle {
			s.running.Add(1)
			result, err := run.execution.run(ctx)
			s.running.Add(-1)
			if err != nil {
				result = resultOfError(run.tag, run.execution.Request.Spec.Id, err)
			}
			result.Tag = run.tag
			s.results <- result
		}
	})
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
func (s *runStream) send(stream *connect.BidiStream[api.RunRequests, api.RunResults], cancel func()) (err error) {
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
		if err = stream.Send(batch); err != nil {
			cancel()
		}
		clear(batch.Results)
		batch.Results, size = batch.Results[:0], 0
	}
	return err
}
