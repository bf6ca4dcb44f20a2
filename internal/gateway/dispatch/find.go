package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrNoReceipt means that a run has ended, and the stores do not say how.
var ErrNoReceipt = errors.New("its receipt is no longer kept")

// Cluster is the leader, the stores and the workers. Each call that returns something gives up after a while, and is charged to the tenant that it names.
type Cluster interface {
	// Ask calls the leader. A refused or invalid call is an error.
	Ask(ctx context.Context, request *pb.Request) (*pb.Response, error)
	// StoredEnd returns a run's end from a store that has applied index, or else an index at which it had none.
	StoredEnd(tenant, id string, index uint64) (*pb.End, uint64, error)
	// StoredEnds returns the ids that have receipts, and an index at which the others had none.
	StoredEnds(tenant string, ids []string) (ended []string, absentAt uint64, err error)
	// AwaitWorker returns once a worker is done with a run, is lost or cannot be reached. It may return sooner.
	AwaitWorker(ctx context.Context, worker, id string)
}

// A Finder looks runs up by their ids.
type Finder struct{ Cluster }

// LiveRun returns a run if it is live, or else an index at which the stores have its receipt, if it has one.
func (f Finder) LiveRun(ctx context.Context, tenant, id string, waitForEnd bool) (*api.LiveRun, uint64, error) {
	request := &pb.Request{Tenant: tenant, Call: &pb.Request_GetRun{GetRun: &pb.GetRun{Run: id, Wait: waitForEnd}}}
	for {
		response, err := f.Ask(ctx, request)
		switch {
		case err != nil:
			return nil, 0, err
		case response.Status == pb.Response_ENDED:
			return nil, response.Index, nil
		case waitForEnd:
			err = f.waitAtWorker(ctx, tenant, id)
		case len(response.Runs) > 0:
			return response.Runs[0], 0, nil
		}
		if err != nil {
			return nil, 0, err
		}
	}
}

// waitAtWorker follows a call that the leader held for as long as it would. It returns once the call is worth repeating.
// A run may last for hours, and asking the leader every few seconds about each of a million would fill it.
func (f Finder) waitAtWorker(ctx context.Context, tenant, id string) error {
	live, _, err := f.LiveRun(ctx, tenant, id, false)
	if live.GetWorker() != "" {
		f.AwaitWorker(ctx, live.Worker, id)
	}
	return err
}

// AnyRun returns a run's end, or else its live state, whoever owns it. The owner is empty if there is no such run.
func (f Finder) AnyRun(ctx context.Context, charged, id string) (end *pb.End, live *api.LiveRun, owner string, err error) {
	live, index, err := f.LiveRun(ctx, charged, id, false)
	if err == nil && live == nil {
		end, _, err = f.StoredEnd(charged, id, index)
	}
	return end, live, cmp.Or(live.Owner(), end.GetReceipt().Owner()), err
}

// AwaitEnd waits for the end of a run that was seen live.
func (f Finder) AwaitEnd(ctx context.Context, live *api.LiveRun) (*pb.End, error) {
	_, index, err := f.LiveRun(ctx, live.Tenant, live.Id, true)
	if err != nil {
		return nil, err
	}
	end, _, err := f.StoredEnd(live.Tenant, live.Id, index)
	if err == nil && end == nil {
		err = fmt.Errorf("run %q has ended, and %w", live.Id, ErrNoReceipt)
	}
	return end, err
}

// Recall returns those of some refused ids that may have been accepted. Ask Despite about each of them.
func (f Finder) Recall(ctx context.Context, tenant string, ids []string) ([]string, error) {
	ended, absentAt, err := f.StoredEnds(tenant, ids)
	if err != nil {
		return nil, err
	}
	response, err := f.Ask(ctx, &pb.Request{Tenant: tenant, Call: &pb.Request_Recall{Recall: &pb.Recall{Runs: ids, AbsentAtIndex: absentAt}}})
	if err != nil {
		return nil, err
	} else if response.Status != pb.Response_OK {
		return nil, fmt.Errorf("the leader answered %v: %w", response.Status, ErrUnsettled)
	}
	return slices.Concat(ended, response.Known), nil
}

// Despite reports whether a refused id was accepted, and if so returns the run's end. That is nil if it is live and the caller does not wait.
func (f Finder) Despite(ctx context.Context, tenant, id string, asker Asker, wait bool) (end *pb.End, accepted bool, err error) {
	end, live, owner, err := f.AnyRun(ctx, tenant, id)
	if err != nil || owner == "" {
		return nil, false, err
	}
	if err := asker.Repeats(id, end.GetReceipt(), live); err != nil {
		return nil, true, err
	}
	if live != nil && wait {
		end, err = f.AwaitEnd(ctx, live)
	}
	return end, true, err
}
