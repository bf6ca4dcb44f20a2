package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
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
		e := &execution{gateway: g, caller: &caller{roster: &roster{}}, worker: &worker{}}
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
