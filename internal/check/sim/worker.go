package sim

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/meter"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var errNotSimulated = errors.New("the simulation has no sandboxes, imports or large files")

// workerNode runs the real admission, lifecycle, branch and scripted agent. It is every one of their ports.
type workerNode struct {
	*world.Machine
	sim *simulation
	// History is nil. Its methods that are not written here serve only apply and revert.
	builtin.History

	admission *admission.Controller
	link      *link
	settings  *branch.Settings
	carrying  map[string]int // by run
}

func (s *simulation) addWorker() {
	n := &workerNode{sim: s}
	n.Machine = s.addMachine(identity.Worker, len(s.workers), n.boot)
	s.workers = append(s.workers, n)
}

func (n *workerNode) boot() error {
	n.startAdmission()
	n.carrying = map[string]int{}
	n.link, n.settings = n.sim.startLink(n.Machine, identity.Worker, n.report), nil
	return nil
}

func (n *workerNode) carry(request *pb.Execute, ticket *admission.Ticket) (*pb.Executed, error) {
	defer ticket.Done()
	carrying := n.carrying
	carrying[request.Spec.Id]++
	defer func() { carrying[request.Spec.Id]-- }()
	ticket.Computing(0)
	if !n.link.serves() {
		return &pb.Executed{Status: pb.Response_FENCED}, nil
	}
	host := lifecycle.Host{Name: n.Name, InlineBytes: n.sim.shape.inlineBytes, Sequencer: n, Stores: n, Clock: n}
	run, err := lifecycle.New(n.link.lease, n.link.incarnation, meter.Host(host, ticket, n.sim.awaitTurn), runMachine{n.sim, ticket}, request)
	if err != nil {
		return nil, err
	}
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
	response, err := n.sim.Bug.tamper(n.Name, request, &n.sim.auditor, func(request *pb.Request) (*pb.Response, error) { return n.link.call(ctx, request) })
	n.sim.auditAttempt(request, response)
	n.sim.noteHeld(request, response)
	n.sim.noteYield(request, response)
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

// Shards implements lifecycle.Stores.
func (n *workerNode) Shards() int { return n.sim.shape.shards }

// At implements lifecycle.Stores.
func (n *workerNode) At(_ string, version uint64) branch.Snapshot { return n.link.at(version) }

// Stage implements lifecycle.Stores. The workload's bodies are one piece each.
func (n *workerNode) Stage(ctx context.Context, _ string, uploads []storeclient.Upload) ([]*pb.StageProof, error) {
	pieces := make([]*pb.Piece, len(uploads))
	for i, upload := range uploads {
		pieces[i] = &pb.Piece{Shard: uint32(upload.Shard), Serial: upload.Body.Serial, Ordinal: upload.Body.Ordinal, Data: upload.Data}
		if upload.Source != nil {
			pieces[i].Data = make([]byte, upload.Body.Size)
			if read, err := upload.Source.ReadAt(pieces[i].Data, 0); read < len(pieces[i].Data) {
				return nil, err
			}
		}
	}
	return n.link.stage(ctx, pieces)
}

// Receipt implements lifecycle.Stores.
func (n *workerNode) Receipt(ctx context.Context, _, run string, index uint64) (*pb.End, uint64, error) {
	reply, err := n.link.at(0).receipt(ctx, run, index)
	return reply.GetEnd(), reply.GetIndex(), err
}

// RunBody implements lifecycle.Stores.
func (n *workerNode) RunBody(ctx context.Context, _, run string, body *pb.Body) ([]byte, error) {
	return n.link.at(0).runBody(ctx, run, body)
}

// Commits implements lifecycle.Stores.
func (n *workerNode) Commits(ctx context.Context, _ string, first, last uint64) iter.Seq2[*pb.End, error] {
	return func(yield func(*pb.End, error) bool) {
		for version := first; version <= last; version++ {
			request := &pb.HistoryRequest{First: version, Last: version}
			reply, err := ask(ctx, n.link.at(version), keys.ShardOfVersion(version, n.Shards()), (*replica.Replica).History, request)
			if err != nil {
				yield(nil, err)
				return
			}
			if len(reply.Ends) != 1 {
				n.sim.failf("the history has %d commits at version %d", len(reply.Ends), version)
			} else if !yield(reply.Ends[0], nil) {
				return
			}
		}
	}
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
