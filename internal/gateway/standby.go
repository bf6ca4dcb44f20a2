package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// standByDelay paces a gateway that cannot reach the leader, or find a worker, for a run that may need a restart.
	standByDelay = 250 * time.Millisecond
	// The delay between offers of a restart doubles up to this. The leader waits for the next for several times as long.
	longestRestartDelay = 4 * time.Second
	// latestAcceptance is how long a silent worker keeps its lease. An orphan waits for longer than that.
	latestAcceptance = 10 * time.Second
)

// A standByKey names a request that the gateway keeps.
type standByKey struct {
	id     string
	digest uint64
}

// handOver gives a gateway a request that another can keep no longer, or might lose.
// It has no deadline, since a large one takes as long as the link needs. It fails if the other falls silent.
var handOver = rpc.Method[pb.Execute, pb.Executed]{ID: 6, Name: "gateway.hand_over", From: []string{identity.Gateway}, FailFast: true}

// errNoRoomForCopy is the same error at the caller.
const errNoRoomForCopy = rpc.RemoteError("the gateway has no more memory for copies of this tenant's requests")

// takeOver serves handOver until the gateway stops.
func (g *gateway) takeOver(stop context.Context) {
	handOver.Handle(g.node.Server, func(_ context.Context, request *pb.Execute) (*pb.Executed, error) {
		return &pb.Executed{}, g.takeCopy(stop, request)
	})
}

func (g *gateway) takeCopy(stop context.Context, request *pb.Execute) error {
	if _, known := g.standingBy.Load(standByKey{request.Spec.GetId(), request.Digest}); known {
		return stop.Err()
	}
	size, pool := int64(request.SizeVT()), forCopies
	if !processPools()[pool].TryTake(request.Owner(), size) {
		if pool = forLastCopies; request.AlsoKeptBy != 0 || !processPools()[pool].TryTake(request.Owner(), size) {
			return cmp.Or[error](stop.Err(), errNoRoomForCopy) // or two that stop would wait for each other
		}
	}
	kept := &keptRequest{request: dispatch.Kept(request.CloneVT()), placedOn: request.PlacedOn, copyBytes: size, copyPool: pool}
	kept.copyAt.Store(request.AlsoKeptBy)
	g.keeper(&caller{roster: g.currentRoster(), tenant: request.Spec.GetTenant()}, g.Finder, kept.request).keep(kept)
	return stop.Err() // if it has begun to stop, it may have handed its own over already
}

// keeper returns an execution that only stands by.
func (g *gateway) keeper(who *caller, finder dispatch.Finder, request *pb.Execute) *execution {
	e := &execution{gateway: g, caller: who}
	e.Run = dispatch.Run{Finder: finder, Sender: e, Request: *dispatch.Kept(request)}
	return e
}

// standBy keeps a request whose caller no longer waits, until its run can need no restart.
// Another gateway has a copy on return, or none would take one.
func (e *execution) standBy() {
	if e.Request.Digest == 0 {
		return
	}
	g, kept := e.gateway, &keptRequest{request: dispatch.Kept(&e.Request)}
	if e.worker != nil {
		kept.placedOn = e.worker.node.Address
	}
	_ = g.giveCopy(kept, g.keepers(), g.link.Heard().Incarnation) // tendCopies tries again
	e.keep(kept)
}

func (e *execution) keep(kept *keptRequest) {
	g, key := e.gateway, standByKey{e.Request.Spec.Id, e.Request.Digest}
	freeCopy := func() { processPools()[kept.copyPool].Give(kept.request.Owner(), kept.copyBytes) }
	if _, known := g.standingBy.LoadOrStore(key, kept); known {
		freeCopy()
		return
	}
	g.metrics.kept.Inc()
	memory, owner, size := processPools()[forRequests], kept.request.Owner(), int64(kept.request.SizeVT())
	if kept.copyPool == forLastCopies {
		size = 0 // or one tenant's copies could keep out every other's requests
	}
	memory.Force(owner, size) // it was accepted, so it can only keep later ones out
	go func() {
		defer g.metrics.kept.Dec()
		defer freeCopy()
		defer memory.Give(owner, size)
		defer g.standingBy.Delete(key)
		// Waiting at the worker costs one call, where the leader would have to be asked every few seconds.
		if slices.ContainsFunc(g.link.Config().Nodes, func(n *pb.Node) bool { return n.Address == kept.placedOn && !n.Lost }) {
			ended, _ := workerapi.Await.Call(g.lifetime, g.node.Peers.To(kept.placedOn), &pb.Await{Run: key.id})
			if ended.GetStatus() == pb.Response_ENDED {
				return
			}
		}
		e.standByAtLeader()
	}()
}

func (e *execution) standByAtLeader() {
	for again := true; again; again = sleep.For(e.gateway.lifetime, standByDelay) {
		if _, err := e.StandBy(e.gateway.lifetime); err == nil {
			return
		}
	}
}

// standByIfAccepted is for a request that was refused. If it repeats a live run, it may be the only one that can start that again.
// A client that has run out of patience, or is a new process, does not say that it resends.
func (e *execution) standByIfAccepted() {
	if <-e.doubt.search.done; !e.doubt.search.known[e.doubt.id] {
		return
	}
	g, keeper := e.gateway, e.gateway.keeper(e.caller, e.gateway.Finder, &e.Request)
	keeper.Request.Digest = dispatch.Digest(&keeper.Request)
	key := standByKey{e.doubt.id, keeper.Request.Digest}
	if _, known := g.doubted.LoadOrStore(key, nil); !known {
		go func() {
			defer g.doubted.Delete(key)
			keeper.standByAtLeader()
		}()
	}
}

// sendAgain is send for a run that another worker had. That one may still have it in its queue, accept it, and leave an orphan
// while this copy waits in a queue or after it was refused. So unless this copy has been to the leader by then, the gateway
// watches the other.
func (e *execution) sendAgain(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	g, timers := e.gateway, make([]*time.Timer, len(e.silent))
	for i, silent := range e.silent {
		keeper := g.keeper(e.caller, e.Finder, request)
		timers[i] = time.AfterFunc(latestAcceptance, func() {
			g.awaitCopy(silent, keeper.Request.Spec.Id)
			keeper.standByAtLeader()
		})
	}
	executed, err := e.send(ctx, request)
	if err == nil && executed.Status != pb.Response_REFUSED {
		for _, timer := range timers {
			timer.Stop()
		}
	}
	return executed, err
}

// awaitCopy returns once a worker no longer has a run, queued or live, or has lost its lease.
func (g *gateway) awaitCopy(w *worker, id string) {
	lost := func() bool { return !g.placer.hasLease(w) }
	for !lost() && g.lifetime.Err() == nil {
		// The placer fails this call if the worker is lost later.
		if _, err := workerapi.Await.Call(g.lifetime, w.client, &pb.Await{Run: id}); !errors.Is(err, rpc.ErrUnreachable) {
			return
		}
		sleep.For(g.lifetime, standByDelay)
		g.polls.wait(g.lifetime, lost)
	}
}

// keepOffering tells the leader that an orphan's request is here, until a worker has accepted it or ctx ends.
// That may take a slow worker longer than the leader waits for a silent gateway.
func (e *execution) keepOffering(ctx context.Context, request *pb.Execute) {
	await := &pb.Request{Tenant: request.Spec.Tenant, Call: &pb.Request_AwaitLoss{AwaitLoss: &pb.AwaitLoss{Run: request.Spec.Id, Digest: request.Digest}}}
	for sleep.For(ctx, longestRestartDelay) {
		if response, err := e.Ask(ctx, await); err == nil && response.Status != pb.Response_OK {
			return
		}
	}
}

// sendRestart is send for a run that has lost its worker. Its caller tries again at once, so a failure takes a while.
func (e *execution) sendRestart(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	sending, sent := context.WithCancel(ctx)
	go e.keepOffering(sending, request)
	executed, err := e.send(ctx, request)
	if sent(); executed.GetReceipt() == nil {
		if err == nil {
			e.declined = append(e.declined, e.worker.name)
		}
		sleep.For(ctx, e.restarts.Next(nil, standByDelay, longestRestartDelay))
	}
	return executed, err
}
