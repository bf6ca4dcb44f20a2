package worker

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/worker/openbranch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (w *worker) drive(ctx context.Context, request *pb.Drive) (*pb.Driven, error) {
	w.mu.Lock()
	run := w.runs[request.Run]
	w.mu.Unlock()
	switch {
	case run == nil || run.spec.Tenant != request.Tenant: // a request that will not be accepted is listed too, briefly
		return &pb.Driven{}, nil
	case run.open == nil:
		return &pb.Driven{Invalid: "it is not an open branch"}, nil
	}
	config, err := w.link.ConfigAtLeast(ctx, request.ConfigEpoch)
	if err != nil {
		return nil, err
	}
	if commit := request.GetCommit(); commit != nil && !upgrade.Complete(config) {
		commit.Mends = false // a node of the last release would pass a failed check on as a conflict
	}
	reply, err := run.open.Drive(ctx, request)
	if err != nil && !errors.Is(err, openbranch.ErrEnded) {
		return &pb.Driven{Invalid: err.Error()}, nil
	}
	return &pb.Driven{Reply: reply}, nil
}
