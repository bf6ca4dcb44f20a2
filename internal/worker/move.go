package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// movePatience is how long a move may make no progress.
	movePatience = 10 * time.Second
	// A worker offers a branch this often. A move that is begun pauses the branch, so the longer those fail, the rarer they are.
	movePeriod, longestMovePeriod = 500 * time.Millisecond, time.Minute
)

var (
	errMoveStalled = errors.New("the move made no progress")
	errNotOnOffer  = errors.New("the branch is no longer on offer")
)

// moveWhenStopping has an open branch leave once the worker is told to stop, unless cancel is called first.
// A worker that is only drained has time, so there the branch leaves once no command is running.
func (w *worker) moveWhenStopping(run *liveRun) (cancel func()) {
	ctx, end := context.WithCancel(context.Background())
	leave := sync.OnceFunc(func() {
		unhurried, release := w.whileServing(ctx)
		defer release()
		if !w.moveAway(ctx, unhurried, run) {
			w.moveAway(ctx, ctx, run)
		}
	})
	unregister := context.AfterFunc(w.serving, leave)
	unregisterDrain := context.AfterFunc(w.link.Drained(), leave)
	return func() {
		unregister()
		unregisterDrain()
		end()
	}
}

// whileServing returns a context that also ends when the worker is told to stop.
func (w *worker) whileServing(ctx context.Context) (_ context.Context, release func()) {
	serving, cancel := context.WithCancel(w.serving)
	unregister := context.AfterFunc(ctx, cancel)
	return serving, func() {
		unregister()
		cancel()
	}
}

// moveAway asks the gateways in turn, since each may reach other workers. It begins no try once trying has ended.
func (w *worker) moveAway(ctx, trying context.Context, run *liveRun) (gone bool) {
	var logged string
	var firstBegun time.Time
	for try := 0; trying.Err() == nil; try++ {
		run.open.AwaitIdle(w.serving)
		begun, err := false, rpc.ErrUnreachable
		if gateways := w.link.Gateways(); len(gateways) > 0 {
			begun, err = w.offer(ctx, gateways[try%len(gateways)], run)
		}
		if err == nil || ctx.Err() != nil {
			return true
		}
		if err.Error() != logged {
			logged = err.Error()
			w.node.Log.Warn("an open branch could not be moved yet", "run", run.spec.Id, "error", err)
		}
		wait := movePeriod
		if begun && firstBegun.IsZero() {
			firstBegun = time.Now()
		} else if begun {
			wait = min(max(wait, time.Since(firstBegun)/8), longestMovePeriod)
		}
		sleep.For(trying, wait)
	}
	return false
}

// An offer is one try at moving a branch. The branch goes on undisturbed until a worker that has room asks for it.
type offer struct {
	// ctx ends with the try, and progress keeps it going.
	ctx      context.Context
	progress *time.Timer
	// asked is closed by the first worker that asks, and ready once the branch has been saved.
	asked, ready chan struct{}
	request      *pb.Execute
	parcel       *lifecycle.Parcel

	fetching sync.Mutex
	claimed  bool
}

// offer makes a call of workerapi.Move, and reports whether any worker began to fetch the branch.
func (w *worker) offer(ctx context.Context, gateway *rpc.Client, run *liveRun) (begun bool, err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	o := &offer{ctx: ctx, asked: make(chan struct{}), ready: make(chan struct{})}
	o.progress = time.AfterFunc(movePatience, func() { end(errMoveStalled) })
	defer o.progress.Stop()
	named := &pb.MoveOffer{Worker: w.node.Name, Id: rand.Uint64(), Address: w.node.Settings.Address}
	w.offers.Store(named.Id, o)
	defer w.offers.Delete(named.Id)
	go func() {
		end(moveError(workerapi.Move.Call(ctx, gateway, &pb.Execute{
			Spec: &api.RunSpec{Id: run.spec.Id, Tenant: run.spec.Tenant, Open: true, Command: run.spec.Command},
			Move: &pb.Move{Offer: named}, LostWorker: w.node.Name,
		})))
	}()
	select {
	case <-ctx.Done():
		return false, context.Cause(ctx)
	case <-o.asked:
	}
	send := func(request *pb.Execute, parcel *lifecycle.Parcel) error {
		o.request, o.parcel = request, parcel
		close(o.ready)
		<-ctx.Done()
		return context.Cause(ctx)
	}
	if w.serving.Err() != nil {
		return true, run.open.Move(send)
	}
	unhurried, release := w.whileServing(ctx)
	defer release()
	return true, run.open.MoveWhenIdle(unhurried, send)
}

func moveError(answer *pb.Executed, err error) error {
	switch {
	case err != nil || answer.Status == pb.Response_OK:
		return err
	case answer.Refusal != nil:
		return errors.New(answer.Refusal.Detail)
	}
	return fmt.Errorf("%v: %s", answer.Status, answer.Error)
}

// fetchMove serves workerapi.FetchMove.
func (w *worker) fetchMove(_ context.Context, request *pb.FetchMove) (fetched *pb.FetchedMove, err error) {
	found, _ := w.offers.Load(request.Offer)
	o, _ := found.(*offer)
	if o == nil || request.Offset < 0 {
		return nil, errNotOnOffer
	}
	o.fetching.Lock()
	defer o.fetching.Unlock()
	if first := request.Part == pb.FetchMove_REQUEST; first == o.claimed {
		return nil, errNotOnOffer
	} else if first {
		o.claimed = true
		o.progress.Reset(2 * movePatience) // commands have their time to end
		close(o.asked)
	}
	select {
	case <-o.ready:
	case <-o.ctx.Done():
		return nil, errNotOnOffer
	}
	o.progress.Reset(movePatience)
	switch fetched = new(pb.FetchedMove); request.Part {
	case pb.FetchMove_REQUEST:
		fetched.Request = o.request
	case pb.FetchMove_STATE:
		fetched.Piece, err = o.parcel.State(request.Offset)
	case pb.FetchMove_SCRATCH:
		fetched.Piece, err = o.parcel.Scratch(request.Offset)
	}
	return fetched, err
}
