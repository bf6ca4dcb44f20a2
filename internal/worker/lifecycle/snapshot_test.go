package lifecycle_test

import (
	"context"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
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

// resuming is every port of a run that starts again after a loss, while its last snapshot is being collected.
type resuming struct{ refusing }

func (r *resuming) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	response, err := r.refusing.Call(ctx, request)
	if request.GetAccept() != nil {
		response.Start.Snapshot = "snap-family-last"
	}
	return response, err
}

func (*resuming) Receipt(_ context.Context, tenant, _ string, _ uint64) (*pb.End, uint64, error) {
	return &pb.End{Receipt: &api.Receipt{Tenant: tenant, Reason: api.ReasonSnapshot}}, 0, nil
}

func (*resuming) RunBody(context.Context, string, string, *pb.Body) ([]byte, error) {
	return nil, storeclient.ErrCollected
}

func TestARunResumesFromTheBeginningIfItsSnapshotIsCollected(t *testing.T) {
	ports := &resuming{refusing{workspace: branchtest.New(t, nil), exitCode: 7}}
	host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports}
	spec := &api.RunSpec{Id: "run", Command: []string{"agent"}, Resume: true}
	run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: spec})
	if err != nil {
		t.Fatal(err)
	}
	if receipt := run.Execute(1, func() {}).Receipt; receipt.GetExitCode() != 7 {
		t.Errorf("its agent did not run: %v", receipt)
	}
}

func TestAStaleSnapshotLandsThoughThePolicyChangesUnderItsAgent(t *testing.T) {
	const rule = "[[merge]]\npath = 'NEWS'\nrule = 'append'\n"
	c := newToyCluster(t, map[string]string{"NEWS": "start\n", "notes": "one\n"})
	c.workspace.SetPolicy(rule)
	var snapshot string
	changes := 2
	c.programs = map[string]func(*lifecycle.Command) (int, error){
		"founder": func(command *lifecycle.Command) (_ int, err error) {
			_, _ = command.Socket.ReadFile("notes")
			_ = command.Socket.Append("NEWS", []byte("entry\n"))
			snapshot, err = command.Socket.(agent.Snapshotter).SaveSnapshot(nil, nil)
			return 0, err
		},
		"rival": func(command *lifecycle.Command) (int, error) { return 0, command.Socket.Remove("notes") },
		"agent": func(command *lifecycle.Command) (int, error) {
			if changes--; changes >= 0 {
				c.workspace.SetPolicy(rule)
			}
			_, _ = agent.Receive(command.Socket, command.Socket.DeliverRefresh)
			return 0, nil
		},
	}
	c.execute(&api.RunSpec{Id: "founder", Command: []string{"founder"}, DryRun: true})
	c.execute(&api.RunSpec{Id: "rival", Command: []string{"rival"}})
	receipt := c.execute(&api.RunSpec{Id: "run", Command: []string{"agent"}, FromSnapshot: snapshot})
	if news := c.workspace.Files()["NEWS"]; news != "start\nentry\n" {
		t.Errorf("NEWS has %q, and the run ended with %v", news, receipt)
	}
}
