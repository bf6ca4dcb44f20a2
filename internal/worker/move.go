package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// moveTimeout is how long a branch's calls wait for another worker to take it.
	moveTimeout = 5 * time.Second
	// A worker asks this often whether there is another. Each move that fails stores a snapshot, so then it waits
	// twice as long as before.
	movePeriod, longestMovePeriod = 500 * time.Millisecond, time.Minute
)

// moveWhenStopping has an open branch leave once the worker is told to stop, unless cancel is called first.
func (w *worker) moveWhenStopping(run *liveRun) (cancel func()) {
	ctx, end := context.WithCancel(context.Background())
	unregister := context.AfterFunc(w.serving, func() { w.moveAway(ctx, run) })
	return func() {
		unregister()
		end()
	}
}

func (w *worker) moveAway(ctx context.Context, run *liveRun) {
	for backoff := movePeriod; ctx.Err() == nil; {
		if w.offer(&pb.Execute{LostWorker: w.node.Name}) != nil {
			sleep.For(ctx, movePeriod)
			continue
		}
		err := run.open.Move(w.offer)
		if err == nil {
			return
		}
		w.node.Log.Warn("an open branch could not be moved yet", "run", run.spec.Id, "error", err)
		sleep.For(ctx, backoff)
		backoff = min(2*backoff, longestMovePeriod)
	}
}

// offer makes a call of workerapi.Move.
func (w *worker) offer(request *pb.Execute) error {
	gateway := w.link.Gateway()
	if gateway == nil {
		return rpc.ErrUnreachable
	}
	ctx, cancel := context.WithTimeout(context.Background(), moveTimeout)
	defer cancel()
	answer, err := workerapi.Move.Call(ctx, gateway, request)
	switch {
	case err != nil || answer.Status == pb.Response_OK:
		return err
	case answer.Refusal != nil:
		return errors.New(answer.Refusal.Detail)
	}
	return fmt.Errorf("%v: %s", answer.Status, answer.Error)
}
