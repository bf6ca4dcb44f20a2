package lifecycle_test

import (
	"context"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// snapshotting is every port of a run whose agent takes a snapshot.
type snapshotting struct {
	refusing
	slacksUs []uint32
}

func (s *snapshotting) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if request.GetFinish().GetReceipt().GetReason() == api.ReasonSnapshot {
		s.slacksUs = append(s.slacksUs, request.SlackUs)
	}
	return s.refusing.Call(ctx, request)
}

func (*snapshotting) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	_, err := command.Socket.(agent.Snapshotter).SaveSnapshot(nil, nil)
	return lifecycle.Exit{}, err
}

func TestTheLeaderMayNotDeferASnapshot(t *testing.T) {
	ports := &snapshotting{refusing: refusing{workspace: branchtest.New(t, nil)}}
	host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports, InlineBytes: 1 << 20}
	run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}}})
	if err != nil {
		t.Fatal(err)
	}
	run.Execute(1, func() {})
	if !slices.Equal(ports.slacksUs, []uint32{0}) {
		t.Errorf("the calls that stored it could wait for %v microseconds", ports.slacksUs)
	}
}
