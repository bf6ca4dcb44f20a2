package sim

import (
	"context"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/searchclient"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/meter"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// workerNode runs the real admission, lifecycle, branch, scripted agent and clients of the stores.
type workerNode struct {
	*world.Machine
	sim *simulation

	admission *admission.Controller
	link      *link
	settings  *branch.Settings
	carrying  map[string]int // by run
	searches  *searchclient.Client
	stopping  bool                           // it has had SIGTERM
	parcels   map[moveName]*lifecycle.Parcel // of the branches that it has been offered
}

func (s *simulation) addWorker() {
	n := &workerNode{sim: s, parcels: map[moveName]*lifecycle.Parcel{}}
	n.Machine = s.addMachine(identity.Worker, len(s.workers), n.boot)
	s.workers = append(s.workers, n)
}

func (n *workerNode) boot() error {
	n.startAdmission()
	n.carrying = map[string]int{}
	n.link, n.settings = n.sim.startLink(n.Machine, identity.Worker, n.report), nil
	n.link.stores.FollowChanges()
	n.searches, n.stopping = searchclient.New(n.link.stores), false
	return nil
}

func (n *workerNode) carry(request *pb.Execute, ticket *admission.Ticket, waited time.Duration) (*pb.Executed, error) {
	defer ticket.Done()
	carrying := n.carrying
	carrying[request.Spec.Id]++
	defer func() { carrying[request.Spec.Id]-- }()
	ticket.Computing(0)
	if !n.link.serves() || n.stopping {
		return &pb.Executed{Status: pb.Response_FENCED}, nil
	}
	host := lifecycle.Host{Name: n.Name, InlineBytes: n.sim.shape.inlineBytes, Sequencer: n, Clock: n}
	host.Stores, host.Searches = workerStores{n.link.stores}, n.searches
	host.Parcel = n.parcels[nameOfMove(request)]
	run, err := lifecycle.New(n.link.lease, n.link.incarnation, meter.Host(host, ticket, n.sim.awaitTurn), runMachine{n, ticket}, request)
	if err != nil {
		return nil, err
	}
	run.AddWait(waited)
	result := run.Execute(n.sim.Uint64(), func() { n.sim.Note("%s is accepted on %s", request.Spec.Id, n.Name) })
	meter.Settle(ticket, result)
	return result, nil
}

// Call implements lifecycle.Sequencer.
func (n *workerNode) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	n.sim.reached(Submitting, n.Machine, request.GetSubmit().SizeVT())
	for _, m := range request.GetSubmit().GetCommit().GetMutations() {
		if len(m.Body.GetDelta()) > 0 {
			n.sim.Events[Rewritten]++
		}
	}
	if request.GetReserve() != nil {
		n.sim.Events[Reserved]++
	}
	n.sim.mayKillAPassenger(request.GetSubmit().GetShared().GetPassengers())
	response, err := n.sim.Bug.tamper(n.Name, request, &n.sim.auditor, func(request *pb.Request) (*pb.Response, error) { return n.link.Call(ctx, request) })
	n.sim.auditAttempt(request, response)
	n.sim.noteHeld(request, response)
	n.sim.noteYield(request, response)
	n.sim.noteTurn(request, response)
	if retry := request.GetRetry(); retry != nil && len(retry.Conflicts) == 0 && response.GetStart().GetLostWorker() != "" {
		if n.sim.Events[RestartBegan]++; n.sim.Chance(0.5) {
			n.sim.Sleep(n.sim.Between(0, 5*time.Second)) // so that the lost worker may come back meanwhile
		}
	}
	return response, err
}

// Settings implements lifecycle.Sequencer.
func (n *workerNode) Settings(ctx context.Context, epoch uint64) (*branch.Settings, error) {
	for ; n.link.config.Epoch < epoch; n.sim.Sleep(retryDelay) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if n.settings == nil || n.settings.Epoch != n.link.config.Epoch {
		n.settings = branch.NewSettings(n.link.config)
	}
	return n.settings, nil
}

// workerStores implements lifecycle.Stores.
type workerStores struct{ *storeclient.Client }

func (s workerStores) At(tenant string, version uint64) branch.Snapshot {
	return s.Client.At(tenant, version)
}

func (s workerStores) Commits(ctx context.Context, tenant string, first, last uint64) iter.Seq2[*pb.End, error] {
	return s.Client.At(tenant, last).History(ctx, first, false)
}

// preempt gives a worker SIGTERM, and kills it a little later whether or not its runs have ended.
func (s *simulation) preempt(n *workerNode) {
	s.Note("%s is told to stop", n.Name)
	n.stopping = true
	alive := n.Alive()
	s.history.Faults = append(s.history.Faults, fairness.Fault{Kind: fairness.WorkersLost, From: s.Elapsed(), To: math.MaxInt64})
	s.After(s.Between(0, 3*time.Second), func() {
		if alive() && !s.faults.over {
			s.crash(n.Machine, (*world.Machine).Kill)
		}
	})
}

// AfterFunc implements lifecycle.Clock.
func (n *workerNode) AfterFunc(delay time.Duration, f func()) (stop func() bool) {
	pending := true
	stop = func() (was bool) {
		was, pending = pending, false
		return was
	}
	n.After(delay, func() {
		if stop() {
			n.Spawn(f)
		}
	})
	return stop
}

// NewLock implements lifecycle.Clock.
func (n *workerNode) NewLock() sync.Locker { return n.sim.NewLock() }
