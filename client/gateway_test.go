package client

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

// cutOff is a gateway that takes calls and answers pings, but gets no further. No timeout gives it away.
type cutOff struct{ fake }

func (*cutOff) GetHead(ctx context.Context, _ *api.Empty) (*api.Head, error) {
	<-ctx.Done()
	return nil, errDown
}

func (*cutOff) Run(ctx context.Context, _ *api.RunRequest) (*api.RunResult, error) {
	<-ctx.Done()
	return nil, errDown
}

func TestAGatewayThatIsCutOffIsLeft(t *testing.T) {
	t.Parallel()
	sound := &fake{}
	c := connectTo(t, Options{}, serve(t, &cutOff{}), serve(t, &cutOff{}), serve(t, sound))
	if _, err := c.Run(t.Context(), &api.RunSpec{}); err != nil || len(sound.ids) != 1 {
		t.Fatalf("the sound gateway saw %q, and the call returned %v", sound.ids, err)
	}
}

// cutOffByRun serves until its stream brings a run.
type cutOffByRun struct {
	cutOff
	cut chan struct{}
}

func (g *cutOffByRun) GetHead(ctx context.Context, request *api.Empty) (*api.Head, error) {
	select {
	case <-g.cut:
		return g.cutOff.GetHead(ctx, request)
	default:
		return &api.Head{}, nil
	}
}

func (g *cutOffByRun) RunMany(ctx context.Context, stream *connect.BidiStream[api.RunRequests, api.RunResults]) error {
	if _, err := stream.Receive(); err == nil {
		close(g.cut)
	}
	<-ctx.Done()
	return errDown
}

// The requests are large, so that the stream is left while it is stuck in a write.
func TestAPipelineLeavesAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	stuck := &cutOffByRun{cut: make(chan struct{})}
	pipeline, err := connectTo(t, Options{}, serve(t, stuck), serve(t, &fake{})).NewPipeline(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer pipeline.Close()
	for struck := false; !struck; {
		const runs = 64
		results := make(chan error, runs)
		for range runs {
			pipeline.Go(&api.RunSpec{Stdin: make([]byte, 256<<10)}, func(_ *api.RunResult, err error) { results <- err })
		}
		for range runs {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
		select {
		case <-stuck.cut:
			struck = true
		default:
		}
	}
}

// slow takes long over every call, as all gateways do behind a slow network or during an election.
type slow struct{ fake }

const slowness = 3 * (probeAfter + headStart)

func (*slow) GetHead(context.Context, *api.Empty) (*api.Head, error) {
	time.Sleep(slowness)
	return &api.Head{}, nil
}

func (s *slow) Run(ctx context.Context, request *api.RunRequest) (*api.RunResult, error) {
	time.Sleep(3 * slowness)
	return s.fake.Run(ctx, request)
}

func TestNoGatewayIsLeftWhileAllAreSlow(t *testing.T) {
	t.Parallel()
	other := &slow{}
	if _, err := connectTo(t, Options{}, serve(t, &slow{}), serve(t, other)).Run(t.Context(), &api.RunSpec{}); err != nil || len(other.ids) > 0 {
		t.Fatalf("the other gateway saw %q, and the call returned %v", other.ids, err)
	}
}
