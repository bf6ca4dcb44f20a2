package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An import that has been accepted waits for the stores as an agent's run does: for as long as it can still land.

const livenessPoll = 5 * time.Second

type attendedKey struct{}

// patienceOf returns how long one read from the stores may take.
func patienceOf(ctx context.Context) time.Duration {
	if ctx.Value(attendedKey{}) != nil {
		return ownRunLimit
	}
	return readPatience
}

// attend calls work, and cancels it if the run ends, or if only another gateway could go on with it.
func (r *ownRun) attend(ctx context.Context, work func(context.Context, *ownRun) error) error {
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, attendedKey{}, true))
	defer cancel(nil)
	watched := &ownRun{gateway: r.gateway, tenant: r.tenant, attempt: r.attempt.CloneVT(), fork: r.fork, lease: r.lease}
	go func() { cancel(watched.awaitStop(ctx)) }()
	err := work(ctx, r)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (r *ownRun) awaitStop(ctx context.Context) error {
	for sleep.For(ctx, livenessPoll) {
		if err := r.gateway.checkServes(); err != nil {
			return brokenStream{err}
		}
		if _, err := r.callWithin(ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Since: r.fork}}}); err != nil {
			return err
		}
	}
	return nil
}
