package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Outages of some shards
//
// Runs that wait for a shard would in time hold every sandbox, and stop those that do not need it. So one whose agent
// has finished gives up its slot at once, and loses nothing. One whose agent is blocked is interrupted, and starts
// again when the shard is back. That loses its work, so it happens only when another run wants the sandbox, and once
// the attempt has waited for as long as it had worked. One that may not be interrupted keeps its sandbox, and lends its slot.

const (
	// No attempt is interrupted for an outage shorter than this.
	shortestOutage = time.Second
	// outagePoll is how often a run that waits for a shard looks at it.
	outagePoll = 250 * time.Millisecond
)

// An interruption is why a session was stopped.
type interruption struct{ storeclient.Outage }

func (i *interruption) Error() string { return fmt.Sprintf("shard %d is out of reach", i.Shard) }

// blocked is the storeclient.OutageObserver of all of a run's calls.
func (r *Run) blocked(storeclient.Outage) (end func()) {
	if r.host.Admission == nil {
		return func() {}
	}
	r.host.Admission.Blocked()
	return r.host.Admission.Unblocked
}

// onOutage returns a context in which a call that meets an outage calls react, on its own goroutine.
func (r *Run) onOutage(ctx context.Context, react func()) context.Context {
	return storeclient.WithOutageObserver(ctx, func(outage storeclient.Outage) func() {
		react()
		return r.blocked(outage)
	})
}

// blocked is the observer of the calls that a session makes while it has a slot.
func (s *session) blocked(outage storeclient.Outage) (end func()) {
	unblocked := s.Run.blocked(outage)
	now := s.host.Clock.Now()
	patience := now.Add(now.Sub(s.entered))
	var over atomic.Bool
	var lent atomic.Pointer[func()]
	takeBack := func() {
		if back := lent.Swap(nil); back != nil {
			(*back)()
		}
	}
	var look func()
	look = func() {
		switch {
		case over.Load():
		case s.host.Admission == nil || outage.Over() || !s.host.Admission.PlaceWanted():
			s.host.Clock.AfterFunc(outagePoll, look)
		case !s.interruptible():
			back := s.host.Admission.StepAside()
			if lent.Store(&back); over.Load() {
				takeBack()
			}
		case s.host.Clock.Now().Before(patience):
			s.host.Clock.AfterFunc(outagePoll, look)
		default:
			s.stop(&interruption{outage})
		}
	}
	stop := s.host.Clock.AfterFunc(shortestOutage, look)
	return func() {
		over.Store(true)
		stop()
		takeBack()
		unblocked()
	}
}

// Repeatable reports whether a run's program may be run again though it has not lost, unless it holds reservations.
func Repeatable(spec *api.RunSpec) bool {
	return len(spec.GetCommand()) > 0 && !spec.Open && (spec.MaxAttempts == 0 || spec.MaxAttempts >= limits.Attempts)
}

// interruptible reports whether the session's program may be run again though it has not lost.
func (s *session) interruptible() bool {
	return Repeatable(s.spec) && !s.attempt.Load().holds()
}

// afterInterruption takes the error that ended a session. If that is an interruption, it begins the next attempt.
func (r *Run) afterInterruption(err error) error {
	cause, interrupted := errors.AsType[*interruption](err)
	if !interrupted && !errors.Is(err, errOutgrown) {
		return err
	}
	r.Output.flush()
	if err := r.sendRetry(&pb.Retry{Interrupted: true}); err != nil {
		return err
	}
	if interrupted {
		fmt.Fprintf(r.Output.stream(true), "branchyard: %v, so the run starts again when it is back\n", cause)
	} else {
		fmt.Fprintf(r.Output.stream(true), "branchyard: %v\n", errOutgrown)
	}
	r.interruption = cause
	r.origin = origin{once: r.lastSnapshot()}
	return errAgain
}

// awaitShard waits out the outage that interrupted the last attempt, if one did.
func (s *session) awaitShard() error {
	for s.interruption != nil && !s.interruption.Over() {
		if err := s.machine.ScriptClock(s.ctx).Sleep(outagePoll); err != nil {
			return err
		}
	}
	s.interruption = nil
	return nil
}
