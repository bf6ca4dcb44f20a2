package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// workerless is a gateway that reaches the leader, and gives up on each run after a while.
type workerless struct{ queueing }

func (*workerless) Run(ctx context.Context, _ *api.RunRequest) (*api.RunResult, error) {
	sleep.For(ctx, 1500*time.Millisecond)
	return nil, errDown
}

func TestAFailureThatAGatewayKeepsReportingEndsTheCall(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	gateway := &workerless{queueing{fake{
		failures: slices.Repeat([]error{errDown}, 100_000), files: []*api.File{{Entry: &api.Entry{Path: "first"}}},
	}}}
	c := connectTo(t, Options{Patience: 500 * time.Millisecond}, serve(t, gateway), serve(t, gateway))
	if _, err := c.ExportDir(ctx, t.TempDir(), ExportOptions{}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("an export that never got past its first file gave %v", err)
	}
	if _, err := c.Run(ctx, &api.RunSpec{}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a run gave %v", err)
	}
}

// holding is a gateway that keeps the first request waiting, and refuses the others.
type holding struct {
	fake
	arrived chan struct{}
}

func (h *holding) Run(ctx context.Context, _ *api.RunRequest) (*api.RunResult, error) {
	if h.next("") != nil {
		close(h.arrived)
		<-ctx.Done()
	}
	return nil, refusal(3_600_000)
}

func TestNoRefusalIsFinalWhileAnotherProcessHasHadNoAnswer(t *testing.T) {
	gateway := &holding{fake{failures: []error{errDown}}, make(chan struct{})}
	options, address := Options{UnknownOutcomesDir: t.TempDir()}, serve(t, gateway)
	first := connectTo(t, options, address)
	go func() { _, _ = first.Run(t.Context(), &api.RunSpec{Id: "pay"}) }()
	<-gateway.arrived
	for _, id := range []string{"pay", "other", "pay", "other"} {
		if _, err := connectTo(t, options, address).Run(t.Context(), &api.RunSpec{Id: id}); isRefusal(err) != (id == "other") {
			t.Errorf("%s got %v", id, err)
		}
	}
}

// revoking is a gateway at which the token has just been revoked.
type revoking struct{ fake }

var errRevoked = connect.NewError(connect.CodeUnauthenticated, errors.New("revoked"))

func (*revoking) GetHead(context.Context, *api.Empty) (*api.Head, error) { return nil, errRevoked }

func TestAPipelineReportsARevokedToken(t *testing.T) {
	pipeline, err := connectTo(t, Options{}, serve(t, &revoking{})).NewPipeline(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer pipeline.Close()
	if _, err := pipeline.Run(&api.RunSpec{}); !errors.Is(err, ErrDenied) {
		t.Errorf("got %v", err)
	}
}
