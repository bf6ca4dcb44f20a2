package worker

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/meter"
	"github.com/branchyard/branchyard/internal/worker/openbranch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// leasePatience is how long a new run waits for the worker to register, before it is sent elsewhere.
const leasePatience = time.Second

// A liveRun is a run that this worker is executing.
type liveRun struct {
	*lifecycle.Run
	spec      *api.RunSpec
	shownTo   string // see pb.Output.Tenant
	admission *admission.Ticket
	open      *openbranch.Branch      // nil unless it is driven from outside
	sampled   atomic.Pointer[sampled] // its latest sandbox that still runs

	// Guarded by worker.mu.
	watchers []chan<- *pb.Executed
	more     chan struct{} // closed when there is more output
}

// execute runs on the connection's reader, and leaves the work to a goroutine that outlives the caller.
func (w *worker) execute(request *pb.Execute, reply func(*pb.Executed, error)) {
	if w.node.DiskError() != nil || w.room() == disk.Full {
		refusal := &pb.Refusal{Quota: api.QuotaWorkerDisk, RetryAfterMs: 10_000, Detail: "the disk of " + w.node.Name + " is full: free space, or add workers"}
		reply(&pb.Executed{Status: pb.Response_REFUSED, Refusal: refusal}, nil)
		return
	}
	w.mu.Lock()
	stopping := w.stopping
	if !stopping {
		w.live.Add(1)
	}
	w.mu.Unlock()
	if stopping {
		reply(&pb.Executed{Status: pb.Response_FENCED, Error: "the worker is stopping"}, nil)
		return
	}
	end := func(result *pb.Executed, answered bool) {
		result.Behind = w.behind.Load()
		w.metrics.ended(result)
		if !answered {
			reply(result, nil)
		}
		w.live.Done()
	}
	queued := &queuedRun{request: request, offered: time.Now(), answer: func(result *pb.Executed) { end(result, false) }}
	lease := w.link.Leased()
	queued.offer = &admission.Offer{
		Tenant: request.Spec.GetTenant(), Sandbox: w.needsSandbox(request), Detach: request.Detach, Restart: request.Restart,
		Background: request.Background, Bytes: request.SizeVT(), Repeatable: lifecycle.Repeatable(request.Spec) && len(request.Spec.GetReserve()) == 0,
		Stored: request.Fence != nil, MayQueue: request.MayQueue,
		Command: xxhash.Sum64String(strings.Join(request.Spec.GetCommand(), "\x00")),
		Refuse: func(refusal *pb.Refusal) {
			if w.queue.claim(queued) {
				w.queue.remove(queued)
				queued.answer(&pb.Executed{Status: pb.Response_REFUSED, Refusal: refusal})
			}
		},
		Start: func(admission *admission.Ticket) {
			w.crew.Go(func() {
				if !w.queue.claim(queued) {
					admission.Done()
					return
				}
				if lease.Err() != nil { // the cluster has not asked this worker about its queue meanwhile
					w.queue.remove(queued)
					admission.Done()
					end(&pb.Executed{Status: pb.Response_FENCED, Error: "the worker was given up for lost"}, false)
					return
				}
				answered := false
				result := w.carry(request, admission, time.Since(queued.offered), func() {
					w.queue.remove(queued)
					if answered = request.Detach; answered {
						reply(&pb.Executed{Behind: w.behind.Load()}, nil)
					}
				})
				w.queue.remove(queued)
				meter.Settle(admission, result)
				end(result, answered)
			})
		},
	}
	w.queue.add(queued)
	w.admission.Offer(queued.offer)
}

func (w *worker) needsSandbox(request *pb.Execute) bool {
	settings, _ := w.sequencer.Settings(context.Background(), 0) // it does not wait, so it cannot fail
	return access.Rules{Tenant: settings.Tenants[request.Spec.GetTenant()], Operator: request.Operator}.NeedsSandbox(request.Spec)
}

func (w *worker) carry(request *pb.Execute, admission *admission.Ticket, waited time.Duration, accepted func()) *pb.Executed {
	host, failed := meter.Host(w.host, admission, await), (*pb.Executed)(nil)
	if offer := request.GetMove().GetOffer(); offer != nil {
		if request, host.Parcel, failed = w.takeUp(offer, admission); failed != nil {
			return failed
		}
	}
	run := &liveRun{spec: request.Spec, admission: admission}
	leader := &dismissal{Sequencer: host.Sequencer, direct: w.sequencer, run: run}
	host.Sequencer = leader
	defer leader.end()
	if !request.Operator && !request.Restart {
		run.shownTo = request.Spec.GetTenant()
	}
	if request.Spec.GetOpen() {
		run.open = openbranch.New(request.Spec, request.Move != nil)
		defer run.open.End()
	}
	if run.Run, failed = w.newRun(request, host, machine{w, run}); failed != nil {
		return failed
	}
	run.AddWait(waited)
	if run.open != nil {
		run.open.Abandon, run.open.Extend = run.Close, run.Extend
		defer w.moveWhenStopping(run)()
	}

	// The run is listed before it is accepted, since a Stop can overtake the sequencer's reply. Of two requests
	// for one id, at most one is accepted, and that one takes the listing.
	w.list(run, false)
	result := run.Execute(rand.Uint64(), func() {
		w.list(run, true)
		accepted()
	})
	w.unlist(run, result)
	if run.Arriving() {
		return w.notTaken(result.Error)
	}
	return result
}

// newRun returns a run that has not been accepted yet, or else the answer to its request.
func (w *worker) newRun(request *pb.Execute, host *lifecycle.Host, machine lifecycle.Machine) (*lifecycle.Run, *pb.Executed) {
	if err := w.check(request.Spec); err != nil {
		return nil, &pb.Executed{Status: pb.Response_INVALID, Error: err.Error()}
	}
	incarnation, lease, err := w.sequencer.lease(leasePatience)
	if err != nil {
		return nil, &pb.Executed{Status: pb.Response_FENCED, Error: "the worker is not registered"}
	}
	run, err := lifecycle.New(lease, incarnation, host, machine, request)
	if err != nil {
		return nil, &pb.Executed{Status: pb.Response_INVALID, Error: err.Error()}
	}
	return run, nil
}

func (w *worker) check(spec *api.RunSpec) error {
	switch {
	case spec == nil:
		return errors.New("the request has no run in it")
	case len(spec.InlineScript) > 0 && !w.node.Settings.AllowInline:
		return errors.New("inline scripts are off; start the cluster with --allow-inline")
	}
	return nil
}

func (w *worker) list(run *liveRun, accepted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if accepted || w.runs[run.spec.Id] == nil {
		w.runs[run.spec.Id] = run
	}
}

func (w *worker) unlist(run *liveRun, result *pb.Executed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.runs[run.spec.Id] == run {
		delete(w.runs, run.spec.Id)
	}
	for _, watcher := range run.watchers {
		watcher <- result.CloneVT() // execute goes on to change it
	}
}

func (w *worker) mailboxUsers(_ context.Context, request *pb.MailboxUsers) (*pb.MailboxUsers, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	users := &pb.MailboxUsers{}
	for _, run := range w.runs {
		if run.UsesMailbox(request.Name) {
			users.Tenants = append(users.Tenants, run.spec.Tenant)
		}
	}
	return users, nil
}

func (w *worker) tail(ctx context.Context, request *pb.Tail) (*pb.Output, error) {
	w.mu.Lock()
	run := w.runs[request.Run]
	w.mu.Unlock()
	if run == nil {
		return &pb.Output{Unknown: true}, nil
	}
	if request.AtOnce {
		return run.Output.Frames(int(request.FromFrame), nil), nil
	}
	wake := func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if run.more != nil {
			close(run.more)
			run.more = nil
		}
	}
	for {
		w.mu.Lock()
		run.more = cmp.Or(run.more, make(chan struct{}))
		more := run.more
		w.mu.Unlock()
		if output := run.Output.Frames(int(request.FromFrame), wake); output != nil {
			output.Tenant = run.shownTo
			return output, nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (w *worker) stop(ctx context.Context, request *pb.Stop) (*pb.Executed, error) {
	return w.watch(ctx, request.Run, (*lifecycle.Run).Kill)
}

func (w *worker) await(ctx context.Context, request *pb.Await) (*pb.Executed, error) {
	for {
		// A run is listed before it leaves the queue, so it is missed in neither.
		left := w.queue.leaving(request.Run)
		if left == nil {
			executed, err := w.watch(ctx, request.Run, func(*lifecycle.Run) {})
			return &pb.Executed{Status: executed.GetStatus()}, err
		}
		select {
		case <-left:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// watch does something to a live run, and returns what its execution does.
func (w *worker) watch(ctx context.Context, id string, do func(*lifecycle.Run)) (*pb.Executed, error) {
	ended := make(chan *pb.Executed, 1)
	w.mu.Lock()
	run := w.runs[id]
	if run != nil {
		run.watchers = append(run.watchers, ended)
	}
	w.mu.Unlock()
	if run == nil {
		return &pb.Executed{Status: pb.Response_INVALID, Error: "this worker does not have the run"}, nil
	}
	do(run.Run)
	select {
	case result := <-ended:
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
