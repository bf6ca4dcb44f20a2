package lifecycle

import (
	"context"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func amendment(amend *pb.Amend) *pb.Request {
	return &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Amend: amend}}}
}

// amend changes what the leader knows of the run.
func (r *Run) amend(ctx context.Context, amend *pb.Amend) error {
	_, err := r.call(ctx, amendment(amend))
	return err
}

// Extend adds to the time limit of this attempt and any later one, and returns the new limit. Calls must not overlap.
func (r *Run) Extend(ctx context.Context, more time.Duration) (time.Duration, error) {
	limit, longest := r.timeLimit()+more, r.longestTimeLimit()
	if limit > longest {
		return 0, fmt.Errorf("its time limit is %v, and %v more would pass the %v that the tenant %q may ask for",
			r.timeLimit(), more, longest, r.spec.Tenant)
	}
	if err := r.amend(ctx, &pb.Amend{TimeoutMs: uint32(limit.Milliseconds())}); err != nil {
		return 0, err
	}
	r.extendedLimit.Store(int64(limit))
	return limit, nil
}
