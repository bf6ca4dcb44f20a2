package dispatch

import (
	"context"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A longRun outlasts any number of calls that the leader holds. It leaves its worker once someone waits there.
type longRun struct {
	Cluster
	t     *testing.T
	lost  bool // it then needs a restart, and has not ended
	left  bool
	calls int
}

func (r *longRun) Ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	r.calls++
	switch {
	case r.calls > 3:
		r.t.Fatalf("the leader's call number %d is %v", r.calls, request)
	case r.left && r.lost:
		return &pb.Response{}, nil
	case r.left:
		return &pb.Response{Status: pb.Response_ENDED, Index: 7}, nil
	case request.GetAwaitLoss() == nil && !request.GetGetRun().Wait:
		return &pb.Response{Runs: []*api.LiveRun{{Id: "run", Worker: "worker-3"}}}, nil
	}
	return &pb.Response{Status: pb.Response_WAITING}, nil
}

func (r *longRun) AwaitWorker(_ context.Context, worker, id string) {
	r.left = worker == "worker-3" && id == "run"
}

func (r *longRun) Send(_ context.Context, request *pb.Execute) (*pb.Executed, error) {
	if !request.Restart {
		r.t.Errorf("a worker was sent %v", request)
	}
	return &pb.Executed{Receipt: &api.Receipt{Id: "run"}}, nil
}

func (*longRun) Owns(string) bool { return true }

func TestALongRunIsAwaitedAtItsWorker(t *testing.T) {
	_, index, err := Finder{&longRun{t: t}}.LiveRun(t.Context(), "tenant", "run", true)
	if index != 7 || err != nil {
		t.Errorf("the run ended at %d, %v", index, err)
	}
	for _, lost := range []bool{false, true} {
		cluster := &longRun{t: t, lost: lost}
		run := &Run{Finder: Finder{cluster}, Sender: cluster, Request: pb.Execute{Spec: &api.RunSpec{Id: "run"}, Digest: 1}}
		executed, err := run.StandBy(t.Context())
		if err != nil || (executed != nil) != lost {
			t.Errorf("with its worker lost=%v, standing by gave %v, %v", lost, executed, err)
		}
	}
}
