package lifecycle_test

import (
	"context"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A turn is one submission: what its attempt writes, and the sequencer's answer.
type turn struct {
	text      string
	status    pb.Response_Status
	newConfig bool // after the answer
}

// losing is every port of a run that takes the given turns.
type losing struct {
	refusing
	turns             []turn
	staged, submitted []uint32 // ordinals
}

func (l *losing) Call(_ context.Context, request *pb.Request) (*pb.Response, error) {
	submit := request.GetSubmit()
	if submit == nil {
		return &pb.Response{Head: 1, Start: &pb.Start{Serial: 1, Attempt: 1}}, nil
	}
	ordinal, now := submit.Commit.Mutations[0].Body.Ordinal, l.turns[0]
	if len(submit.Proofs) != 1 || submit.Proofs[0].Incarnations[0] != uint64(ordinal) {
		return &pb.Response{Status: pb.Response_FENCED}, nil
	}
	l.submitted, l.turns = append(l.submitted, ordinal), l.turns[1:]
	if now.newConfig {
		l.workspace.Configure(&pb.Config{Epoch: l.workspace.Settings().Epoch + 1})
	}
	return &pb.Response{Status: now.status, Receipt: &api.Receipt{Outcome: api.Committed}}, nil
}

// Stage returns a proof that names the body.
func (l *losing) Stage(_ context.Context, _ string, uploads []storeclient.Upload) ([]*pb.StageProof, error) {
	l.staged = append(l.staged, uploads[0].Body.Ordinal)
	return []*pb.StageProof{{Incarnations: []uint64{uint64(uploads[0].Body.Ordinal)}}}, nil
}

func (l *losing) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	return lifecycle.Exit{}, command.Socket.WriteFile("file", []byte(l.turns[0].text))
}

func TestAnAttemptStagesNothingIfTheLastStagedTheSame(t *testing.T) {
	const lost, again, landed = pb.Response_CONFLICT, pb.Response_STAGE_AGAIN, pb.Response_ENDED
	for name, test := range map[string]struct {
		turns             []turn
		staged, submitted []uint32
	}{
		"the same bytes":         {[]turn{{"a", lost, false}, {"a", lost, false}, {"a", landed, false}}, []uint32{1}, []uint32{1, 1, 1}},
		"other bytes":            {[]turn{{"a", lost, false}, {"b", landed, false}}, []uint32{1, 2}, []uint32{1, 2}},
		"a store restarted":      {[]turn{{"a", lost, false}, {"a", again, false}, {"a", landed, false}}, []uint32{1, 1}, []uint32{1, 1, 1}},
		"a shard may have moved": {[]turn{{"a", lost, true}, {"a", landed, false}}, []uint32{1, 2}, []uint32{1, 2}},
	} {
		ports := &losing{refusing: refusing{workspace: branchtest.New(t, nil)}, turns: test.turns}
		host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports}
		run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}}})
		if err != nil {
			t.Fatal(err)
		}
		outcome := run.Execute(1, func() {}).Receipt.GetOutcome()
		if outcome != api.Committed || !slices.Equal(ports.staged, test.staged) || !slices.Equal(ports.submitted, test.submitted) {
			t.Errorf("%s: the outcome is %q, after staging %v and submitting %v", name, outcome, ports.staged, ports.submitted)
		}
	}
}
