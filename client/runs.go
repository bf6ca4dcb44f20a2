package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Run executes a run and returns once it has a receipt, whatever the outcome. It sets spec.Id if that is empty.
// An error is a *RefusedError, an *UnknownOutcomeError, or else means that this call started nothing.
func (c *Client) Run(ctx context.Context, spec *api.RunSpec) (*api.RunResult, error) {
	return c.run(ctx, &api.RunRequest{Spec: spec})
}

// Start is like Run, but returns once the run is accepted. The result has a receipt only if it has already ended.
func (c *Client) Start(ctx context.Context, spec *api.RunSpec) (*api.RunResult, error) {
	return c.run(ctx, &api.RunRequest{Spec: spec, Detach: true})
}

func (c *Client) run(ctx context.Context, request *api.RunRequest) (result *api.RunResult, err error) {
	if err := c.prepare(ctx, request.Spec); err != nil {
		return nil, err
	}
	r := c.starting(request.Spec.Id)
	err = r.do(ctx, func(s service) error {
		request.Resent = r.uncertain
		result, err = s.Run(ctx, request)
		return err
	})
	return result, r.outcome(request.Spec.Id, err)
}

// RunAttached is like Run, and hands each frame of output to visit exactly once, as it appears.
func (c *Client) RunAttached(ctx context.Context, spec *api.RunSpec, visit func(*api.OutputFrame)) (*api.RunResult, error) {
	if err := c.prepare(ctx, spec); err != nil {
		return nil, err
	}
	r, events := c.starting(spec.Id), &eventReader{visit: visit}
	err := r.do(ctx, func(s service) error {
		return receive(ctx, r, s, service.RunAttached, &api.RunRequest{Spec: spec, Resent: r.uncertain}, events.read)
	})
	if events.result != nil {
		return events.result, nil
	}
	r.uncertain = r.uncertain || events.next > 0 // only an accepted run has output
	return nil, r.outcome(spec.Id, err)
}

// Logs hands a run's output to visit, and with follow waits for the rest. The receipt is nil if the run is still live.
func (c *Client) Logs(ctx context.Context, id string, follow bool, visit func(*api.OutputFrame)) (*api.Receipt, error) {
	r, events := &retrier{client: c}, &eventReader{visit: visit}
	err := r.do(ctx, func(s service) error {
		return receive(ctx, r, s, service.Logs, &api.LogsRequest{Id: id, Follow: follow, FromFrame: events.next}, events.read)
	})
	return events.result.GetReceipt(), err
}

// eventReader drops the frames that a second stream repeats.
type eventReader struct {
	visit  func(*api.OutputFrame)
	next   uint32
	result *api.RunResult
}

func (e *eventReader) read(event *api.RunEvent) error {
	for i, frame := range event.Output {
		if position := event.FirstFrame + uint32(i); position >= e.next {
			e.visit(frame)
			e.next = position + 1
		}
	}
	e.result = event.Result
	return nil
}

func (c *Client) prepare(ctx context.Context, spec *api.RunSpec) error {
	if spec.Id == "" {
		spec.Id = NewID()
	}
	if err := limits.Check("the size of a run's command, environment and input", int64(spec.SizeVT()), limits.SpecSize); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if oldClusterMisreads(spec) {
		return c.refuseOldCluster(ctx)
	}
	return nil
}

// GetRun returns a run's receipt, or its state if it is live. With wait it returns only a receipt.
// The error is ErrNotFound if no such run has been accepted. After an unknown outcome, it still may be.
func (c *Client) GetRun(ctx context.Context, id string, wait bool) (*api.RunState, error) {
	state, err := unary(ctx, c, service.GetRun, &api.GetRunRequest{Id: id, Wait: wait})
	if err == nil {
		c.unsettled.remove(id)
	}
	return state, err
}

// Runs lists live, queued and ended runs. It looks as far back as it must to find as many ended runs as the request's limit.
// The list's Next, MoreLive, QueuedOmitted and KeptFrom say what it leaves out.
func (c *Client) Runs(ctx context.Context, request *api.ListRunsRequest) (*api.RunList, error) {
	all, err := c.RunsPage(ctx, request)
	limit, request := int(cmp.Or(request.GetLimit(), api.DefaultListLimit)), cmp.Or(request.CloneVT(), &api.ListRunsRequest{})
	for err == nil && all.Next != "" && len(all.Ended) < limit {
		request.After, request.Limit = all.Next, uint32(limit-len(all.Ended))
		var page *api.RunList
		if page, err = c.RunsPage(ctx, request); err != nil {
			return nil, err
		}
		all.Ended, all.Next, all.ReachedUnixNs, all.KeptFrom = append(all.Ended, page.Ended...), page.Next, page.ReachedUnixNs, page.KeptFrom
	}
	return all, err
}

// RunsPage is one step of Runs, which takes a bounded time. It may have few ended runs or none, though it has a Next.
func (c *Client) RunsPage(ctx context.Context, request *api.ListRunsRequest) (*api.RunList, error) {
	return unary(ctx, c, service.ListRuns, request)
}

// Kill ends a run and returns its receipt, which says "committed" if the kill came too late.
func (c *Client) Kill(ctx context.Context, id string) (*api.Receipt, error) {
	state, err := fenced(ctx, c, service.Kill, func(fence *api.Fence) *api.KillRequest {
		return &api.KillRequest{Id: id, Fence: fence}
	})
	if state.GetReceipt() != nil {
		c.unsettled.remove(id)
	}
	return state.GetReceipt(), err
}

// KillTenant ends every live or queued run of a tenant.
func (c *Client) KillTenant(ctx context.Context, tenant string) error {
	_, err := fenced(ctx, c, service.Kill, func(fence *api.Fence) *api.KillRequest {
		return &api.KillRequest{Tenant: tenant, Fence: fence}
	})
	return err
}

// Reservations lists who holds what, and who waits. If there are too many, the first come with ErrIncomplete.
func (c *Client) Reservations(ctx context.Context) ([]*api.Reservation, error) {
	list, err := unary(ctx, c, service.ListReservations, &api.Empty{})
	if list.GetMore() {
		err = fmt.Errorf("%w: it has only the first %d reservations", ErrIncomplete, len(list.Reservations))
	}
	return list.GetReservations(), err
}
