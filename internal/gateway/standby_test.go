package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// askedLeader passes on the calls that it gets, and knows no run.
type askedLeader struct {
	dispatch.Cluster
	asked chan *pb.Request
}

func (l askedLeader) Ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	l.asked <- request
	return &pb.Response{Status: pb.Response_ENDED}, nil
}

func TestARunWhoseSecondPlacementIsStuckIsStillWatchedForALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, leader := t.Context(), askedLeader{asked: make(chan *pb.Request, 1)}
		g := &gateway{lifetime: ctx, placer: newPlacer("gateway", nil), contact: &contact{}} // with no worker to take it
		g.contact.current.Store(&ctx)
		e := &execution{gateway: g, caller: &caller{roster: &roster{}}, worker: &worker{}, silent: []*worker{{}}}
		e.Finder, e.Request.Spec, e.Request.Digest = dispatch.Finder{Cluster: leader}, &api.RunSpec{Id: "run"}, 7
		go func() { _, _ = e.Send(ctx, &e.Request) }() // it fails when the test ends
		select {
		case request := <-leader.asked:
			if await := request.GetAwaitLoss(); await.GetRun() != "run" || await.Digest != 7 {
				t.Errorf("the gateway asked %v", request)
			}
		case <-time.After(14 * time.Second):
			t.Error("an orphan would have been killed before the gateway asked")
		}
	})
}

func TestNoGatewayWaitsForRoomAtOneThatIsStopping(t *testing.T) {
	request := &pb.Execute{Spec: &api.RunSpec{Id: "run", Tenant: "full"}, Digest: 7}
	for _, pool := range []use{forCopies, forLastCopies} {
		all := cgroup.MemoryLimit()
		processPools()[pool].Force(request.Owner(), all)
		defer processPools()[pool].Give(request.Owner(), all)
	}
	var g gateway
	stop, sigterm := context.WithCancel(t.Context())
	if err := g.takeCopy(stop, request); !errors.Is(err, errNoRoomForCopy) {
		t.Errorf("a full gateway answered %v", err)
	}
	sigterm()
	if err := g.takeCopy(stop, request); !errors.Is(err, context.Canceled) {
		t.Errorf("a full gateway that is stopping answered %v", err)
	}
}

// orphanLeader has one run, which is an orphan if lost is set.
type orphanLeader struct {
	dispatch.Cluster
	lost *atomic.Bool
	told chan struct{}
}

func (l orphanLeader) Ask(ctx context.Context, _ *pb.Request) (*pb.Response, error) {
	if !l.lost.Load() {
		return &pb.Response{Status: pb.Response_ENDED}, nil
	}
	select {
	case l.told <- struct{}{}:
		return &pb.Response{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// stuckExecution has no worker that answers, so whatever it sends takes until the test ends.
func stuckExecution(t *testing.T, peers *rpc.Pool) (*execution, orphanLeader) {
	ctx, leader := t.Context(), orphanLeader{lost: &atomic.Bool{}, told: make(chan struct{})}
	g := &gateway{lifetime: ctx, placer: newPlacer("gateway", peers), contact: &contact{}}
	g.contact.current.Store(&ctx)
	e := &execution{gateway: g, caller: &caller{roster: &roster{}}}
	e.Finder, e.Request.Spec, e.Request.Digest = dispatch.Finder{Cluster: leader}, &api.RunSpec{Id: "run"}, 7
	return e, leader
}

func (l orphanLeader) expectOffer(t *testing.T) {
	t.Helper()
	select {
	case <-l.told:
	case <-time.After(14 * time.Second):
		t.Fatal("the orphan would have been killed")
	}
}

func TestTheLeaderHearsOfAnOrphanWhoseRestartIsSlowToBeAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, leader := stuckExecution(t, nil)
		leader.lost.Store(true)
		e.Request.Restart = true
		go func() { _, _ = e.Send(t.Context(), &e.Request) }() // it fails when the test ends
		for range 10 {
			leader.expectOffer(t)
		}
	})
}

func TestASilentWorkersCopyIsWatchedForAsLongAsItMayBeAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := rpc.NewPool(&tls.Config{}, nil)
		peers.Close() // so every call fails
		e, leader := stuckExecution(t, peers)
		placer := e.gateway.placer
		placer.update(returning(1, 1))
		e.worker, e.silent = placer.workers[0], placer.workers
		placer.workers = nil
		go func() { _, _ = e.Send(t.Context(), &e.Request) }() // it fails when the test ends
		time.Sleep(time.Minute)
		leader.lost.Store(true)
		placer.update(returning(0, 1))
		leader.expectOffer(t)
	})
}

// liveLeader knows one live run, and passes on the calls that wait for its loss.
type liveLeader struct {
	dispatch.Cluster
	awaited chan *pb.AwaitLoss
}

func (l liveLeader) Ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	if await := request.GetAwaitLoss(); await != nil {
		l.awaited <- await
		return &pb.Response{Status: pb.Response_ENDED}, nil
	}
	return &pb.Response{Known: []string{"run"}, Runs: []*api.LiveRun{{Id: "run", Tenant: "blue", Summary: "true"}}}, nil
}

func (liveLeader) StoredEnds(string, []string) ([]string, uint64, error) { return nil, 0, nil }

func TestARefusedRequestThatRepeatsALiveRunCanStartItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := liveLeader{awaited: make(chan *pb.AwaitLoss, 1)}
		g := &gateway{lifetime: t.Context(), node: &node.Node{}, Finder: dispatch.Finder{Cluster: leader}}
		who := &caller{tenant: "blue", roster: newRoster(&pb.Config{Tenants: []*api.Tenant{{Name: "blue"}}})}
		throttle := &g.quotas.of("blue").throttle
		throttle.Tighten(time.Now(), &api.Refusal{Quota: api.QuotaShare})
		e, err := g.admit(who, &api.RunRequest{Detach: true, Spec: &api.RunSpec{Id: "run", Command: []string{"true"}}})
		if err != nil || e.doubt == nil {
			t.Fatalf("the request was not refused: %v", err)
		}
		e.queued = &queue.Start{} // so that it looks in no directory
		if _, err := e.answer(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		first := &pb.Execute{Spec: &api.RunSpec{Id: "run", Tenant: "blue", Command: []string{"true"}}}
		if len(leader.awaited) == 0 || (<-leader.awaited).Digest != dispatch.Digest(first) {
			t.Error("no gateway offers the run's request")
		}
	})
}
