package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Queued runs
//
// Until a run is accepted the sequencer has not heard of it, so only its worker can list or kill it. Merely dropping
// it would not do: a client that lost its connection sends the run again. So a kill has the sequencer accept the
// run and end it in one step, which leaves a receipt for any later request to find.
//
// Admission and a kill may both want a run, and whichever claims it first answers its caller. A kill that comes
// second waits until the run is accepted, and the gateway then kills it like any other.

// killsAtOnce is how many of one call's kills are with the sequencer at a time.
const killsAtOnce = 256

// handBackAfter is how long a run must have waited before it may be handed back.
const handBackAfter = 250 * time.Millisecond

// A queuedRun is a request that has been neither accepted nor answered.
type queuedRun struct {
	request *pb.Execute
	offer   *admission.Offer
	offered time.Time
	answer  func(*pb.Executed)

	// Guarded by the queue's mutex.
	claimed bool
	left    chan struct{} // made by the first call that waits for it
}

// A runQueue knows a worker's queued runs. Admission decides their order, and bounds their number.
type runQueue struct {
	mutex sync.Mutex
	runs  map[*queuedRun]struct{}
}

func (q *runQueue) add(run *queuedRun) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runs[run] = struct{}{}
}

func (q *runQueue) empty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.runs) == 0
}

// claim reports whether the caller is the first to want a run. It must then remove it.
func (q *runQueue) claim(run *queuedRun) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first := !run.claimed
	run.claimed = true
	return first
}

// remove may be repeated.
func (q *runQueue) remove(run *queuedRun) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if delete(q.runs, run); run.left != nil {
		close(run.left)
		run.left = nil
	}
}

// leaving returns a channel that is closed when a run with this id is removed, or nil if there is none.
func (q *runQueue) leaving(id string) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for run := range q.runs {
		if run.request.Spec.GetId() == id {
			run.left = cmp.Or(run.left, make(chan struct{}))
			return run.left
		}
	}
	return nil
}

// find returns the runs that a request names, of those offered by some time. To kill or withdraw it claims them, and returns
// instead a channel for each that was claimed already, which is closed when that run is removed.
func (q *runQueue) find(request *pb.Queued, by time.Time) (found []*queuedRun, leaving []chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	claims := request.Kill || request.Withdraw
	for run := range q.runs {
		switch spec := run.request.Spec; {
		case request.Run != "" && request.Run != spec.GetId() || request.Tenant != "" && request.Tenant != run.request.Owner():
		case run.offered.After(by), run.request.Restart: // the sequencer knows a run that restarts
		case request.Withdraw && !run.request.Background:
		case claims && run.claimed:
			run.left = cmp.Or(run.left, make(chan struct{}))
			leaving = append(leaving, run.left)
		default:
			found, run.claimed = append(found, run), run.claimed || claims
		}
	}
	return found, leaving
}

// takeNewest claims up to count of the runs that were offered by some time. It takes only those that may go to the durable
// queue, since a kill finds those on their way between workers too.
func (q *runQueue) takeNewest(count int, by time.Time) (taken []*queuedRun) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for run := range q.runs {
		if run.request.MayQueue && !run.claimed && !run.offered.After(by) {
			taken = append(taken, run)
		}
	}
	slices.SortFunc(taken, func(a, b *queuedRun) int { return b.offered.Compare(a.offered) })
	taken = taken[:min(len(taken), count)]
	for _, run := range taken {
		run.claimed = true
	}
	return taken
}

// handBack has the gateways place some waiting runs again.
func (w *worker) handBack(count int) {
	runs := w.queue.takeNewest(count, time.Now().Add(-handBackAfter))
	w.admission.Withdraw(offersOf(runs)...)
	for _, run := range runs {
		w.queue.remove(run)
		run.answer(&pb.Executed{Status: pb.Response_LOOK_AGAIN})
	}
}

func offersOf(runs []*queuedRun) []*admission.Offer {
	offers := make([]*admission.Offer, len(runs))
	for i, run := range runs {
		offers[i] = run.offer
	}
	return offers
}

func (w *worker) queued(ctx context.Context, request *pb.Queued) (*api.RunList, error) {
	arrived := time.Now()
	switch {
	case w.queue.empty():
		return &api.RunList{}, nil
	case request.HandBack > 0:
		w.handBack(int(request.HandBack))
		return &api.RunList{}, nil
	case request.Kill:
		// A kill that has not been answered yet may end whatever was here before it. A late copy ends nothing.
		open, err := w.sequencer.Call(ctx, &pb.Request{Fence: request.Fence, Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
		if err != nil {
			return nil, err
		} else if open.Status != pb.Response_OK {
			return nil, errors.New("another kill came in between")
		}
	}
	runs, leaving := w.queue.find(request, arrived)
	if !request.Kill && !request.Withdraw {
		return w.describeQueued(runs, int(request.Limit)), nil
	}
	w.admission.Withdraw(offersOf(runs)...)
	var kills errgroup.Group
	kills.SetLimit(killsAtOnce)
	for _, run := range runs {
		if request.Withdraw {
			w.withdraw(run)
		} else {
			kills.Go(func() error { return w.killQueued(run) })
		}
	}
	err := kills.Wait()
	for _, left := range leaving {
		select {
		case <-left:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &api.RunList{}, err
}

func (w *worker) describeQueued(runs []*queuedRun, limit int) *api.RunList {
	slices.SortFunc(runs, func(a, b *queuedRun) int { return a.offered.Compare(b.offered) })
	list := &api.RunList{}
	for _, run := range runs[:min(len(runs), limit)] {
		spec := run.request.Spec
		list.Queued = append(list.Queued, &api.LiveRun{
			Id: spec.Id, Tenant: spec.Tenant, Summary: w.summary(spec), Worker: w.node.Name, AcceptedUnixNs: run.offered.UnixNano(), State: "queued",
			Operators: run.request.Operators(),
		})
	}
	return list
}

func (w *worker) summary(spec *api.RunSpec) string {
	settings, _ := w.sequencer.Settings(context.Background(), 0) // it does not wait, so it cannot fail
	return summary.Of(spec, settings.Tenants[spec.Tenant])
}

// withdraw refuses a run that the caller has claimed. It stays in the durable queue.
func (w *worker) withdraw(run *queuedRun) {
	w.queue.remove(run)
	refusal := &pb.Refusal{Quota: api.QuotaPaused, Detail: "a campaign was paused"}
	run.answer(&pb.Executed{Status: pb.Response_REFUSED, Refusal: refusal})
}

// killQueued ends a run that the caller has claimed. After an error, the run's gateway may send it to another worker.
func (w *worker) killQueued(run *queuedRun) error {
	defer w.queue.remove(run)
	cancelled, result := w.newRun(run.request, &w.host, nil)
	if cancelled != nil {
		result = cancelled.Cancel(rand.Uint64())
	}
	var err error
	if result.Status == pb.Response_FENCED {
		err = fmt.Errorf("killing run %s: %s", run.request.Spec.Id, cmp.Or(result.Error, "the worker has lost its lease"))
	}
	run.answer(result)
	return err
}
