// Package dispatch is how a gateway takes a request for a run to its answer. It has no goroutine, clock or socket.
//
// The gateway decides nothing here. It looks the id up in the stores, and hands the run to a worker with the
// log index at which the id had no receipt. The sequencer accepts the run only if that is still so and no node
// has it, which makes it safe to send again, from any gateway to any worker, whenever an answer goes missing.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// maxPlacements bounds how often one request is sent to a worker.
const maxPlacements = 20

// ErrUnsettled means that the caller should ask again under the same id. The run may yet be accepted.
var ErrUnsettled = errors.New("ask again")

// A TakenError is an id that belongs to a run which the caller may not see.
type TakenError string

func (id TakenError) Error() string {
	return fmt.Sprintf("the id %q belongs to another tenant's run", string(id))
}

// An Asker is a request, as far as that decides whether an earlier run with its id answers it.
type Asker struct {
	// Owns reports whether the caller may see a tenant's runs.
	Owns func(tenant string) bool
	Kind summary.Kind
}

// Repeats returns an error unless the request may be answered with a run that has a receipt, or else is live.
// Every answer that a request did not start itself passes here.
func (a Asker) Repeats(id string, receipt *api.Receipt, live *api.LiveRun) error {
	if !a.Owns(cmp.Or(receipt.Owner(), live.Owner())) {
		return TakenError(id)
	}
	return a.Kind.Repeats(id, summary.KindOfRun(receipt, live))
}

// Sender is the rest of one request's world.
type Sender interface {
	// Send gives the run to one worker, at most once. If that worker falls silent, the answer is FENCED.
	Send(ctx context.Context, request *pb.Execute) (*pb.Executed, error)
	// Owns reports whether the caller may see a tenant's runs.
	Owns(tenant string) bool
}

// A Run is one request.
type Run struct {
	// Index is how far a store must have followed the log before it is first asked for the receipt.
	Index uint64
	Finder
	Sender  Sender
	Request pb.Execute
	// Kind is the request's, if its spec does not say all of that.
	Kind summary.Kind
	// Resent says that the run is likely to be live. As a duplicate it would take a turn at a worker, and count as its tenant's backlog.
	Resent bool
	// A worker fell silent, and may yet accept the run. A later refusal would prove nothing.
	uncertain bool
	// SeenLive is set once the leader has said that the run is live.
	SeenLive bool
}

// An Answer is what a worker said, or else the run's end from the stores. It has neither if the run is detached and live.
type Answer struct {
	// Executed is ENDED with the receipt, INVALID, or REFUSED. A refusal is in doubt: see Finder.Recall.
	Executed *pb.Executed
	End      *pb.End
}

// Resolve sends the run to workers until there is an answer.
func (r *Run) Resolve(ctx context.Context) (Answer, error) {
	spec := r.Request.Spec
	r.Request.Digest = Digest(&r.Request)
	index, asker := r.Index, Asker{r.Sender.Owns, cmp.Or(r.Kind, summary.KindOfSpec(spec))}
	for placement := range maxPlacements {
		end, absentAt, err := r.StoredEnd(spec.Tenant, spec.Id, index)
		switch {
		case err != nil:
			return Answer{}, err
		case end != nil:
			if err := asker.Repeats(spec.Id, end.Receipt, nil); err != nil {
				return Answer{}, err
			}
			return Answer{End: end}, nil
		}
		r.Request.AbsentAtIndex = absentAt
		executed := &pb.Executed{Status: pb.Response_DUPLICATE}
		if !r.Resent || placement > 0 {
			if executed, err = r.Sender.Send(ctx, &r.Request); err != nil {
				return Answer{}, err
			}
		}
		switch executed.GetStatus() {
		case pb.Response_OK:
			return Answer{}, nil
		case pb.Response_ENDED:
			if executed.Receipt != nil && executed.Receipt.Owner() == r.Request.Owner() {
				return Answer{Executed: executed}, nil
			}
		case pb.Response_REFUSED, pb.Response_INVALID:
			return Answer{Executed: executed}, nil
		case pb.Response_FENCED:
			r.uncertain = true
		}
		live, position, err := r.LiveRun(ctx, spec.Tenant, spec.Id, false)
		if err == nil && live != nil {
			if err := asker.Repeats(spec.Id, nil, live); err != nil {
				return Answer{}, err
			}
			if r.SeenLive = true; r.Request.Detach {
				return Answer{}, nil
			}
			if executed, err := r.StandBy(ctx); err != nil || executed != nil {
				return Answer{Executed: executed}, err
			}
			_, position, err = r.LiveRun(ctx, spec.Tenant, spec.Id, true)
		}
		if err != nil {
			return Answer{}, err
		}
		index = position
	}
	return Answer{}, fmt.Errorf("no worker took run %s: %w", spec.Id, ErrUnsettled)
}

// CheckRefusal returns an error if the caller may not be told of a refusal, though nobody knows the id.
func (r *Run) CheckRefusal() error {
	if r.uncertain {
		return fmt.Errorf("a worker fell silent after it was given run %s: %w", r.Request.Spec.Id, ErrUnsettled)
	}
	return nil
}
