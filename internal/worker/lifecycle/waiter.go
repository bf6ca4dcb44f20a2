package lifecycle

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// A waiter is an agent that has submitted, and lives through its checks. Its branch is sealed meanwhile, and its calls
// wait. It keeps its slot, which the checks share, and only lends that while the run waits in the train.
type waiter struct {
	// failed is set if it has been handed a failed check.
	failed *agent.FailedCheck
	// cpu is its session's agentCPU.
	cpu func() time.Duration
	// resume is its part of resumeAfterCheck. It returns errRepairing if the agent has work to do.
	resume func() error
	// reclaim is set while the slot is lent.
	reclaim func()
	// evicted says that the agent has given way, so that it can mend nothing.
	evicted atomic.Bool
}

// spareWhileWaiting has an agent be the first to go when memory is short, while it is a waiter. Its sealed work goes on.
func (s *session) spareWhileWaiting(command *Command, gaveWay *atomic.Bool) {
	command.Spare = func() bool { return s.waiter.Load() != nil }
	command.Evicting = func() {
		if w := s.waiter.Load(); w != nil {
			w.evicted.Store(true)
			gaveWay.Store(true)
		}
	}
}

var errRepairing = errors.New("the agent has a conflict to repair")

func (w *waiter) lendSlot(admission Admission) {
	if w.reclaim == nil && admission != nil {
		w.reclaim = admission.StepAside()
	}
}

func (w *waiter) reclaimSlot() {
	if w != nil && w.reclaim != nil {
		w.reclaim()
		w.reclaim = nil
	}
}

// roomPoll is how often a waiter's check asks for memory.
const roomPoll = 50 * time.Millisecond

// awaitRoomBeside comes before a check's session runs its command. A waiter's slot stands for only its agent's memory.
func (s *session) awaitRoomBeside() (done func(), err error) {
	admission := s.host.Admission
	if s.waiter.Load() == nil || admission == nil {
		return func() {}, nil
	} else if done = admission.TrySecond(); done != nil {
		return done, nil
	}
	defer s.watch.pause()()
	defer s.reportWait()()
	defer s.waitedSince(s.host.Clock.Now())
	for done == nil && err == nil {
		if err = s.machine.ScriptClock(s.ctx).Sleep(roomPoll); err == nil {
			done = admission.TrySecond()
		}
	}
	return done, err
}

// makeRoom takes the outcome of a waiter's checks. If the worker had no memory for those beside the agent, the agent is
// to be stopped as if it had exited, and its work is checked again.
func (s *session) makeRoom(outcome error) error {
	if !errors.Is(outcome, errEvicted) && !errors.Is(outcome, errOutOfMemory) || s.effects == nil || s.ctx.Err() != nil {
		return outcome
	}
	s.notice("the check ran out of memory, so the agent is ended and the check runs again")
	s.leaveSlot()
	return nil
}

// keepWaiting makes the session's agent the run's waiter until the result is called.
func (s *session) keepWaiting(w *waiter, reopen func() (repairing bool, err error)) (end func()) {
	if w == nil {
		return func() {}
	}
	w.cpu, w.resume = s.agentCPU, func() error {
		w.reclaimSlot()
		repairs := s.repairs
		repairing, err := reopen()
		if !repairing {
			s.repairs = repairs // only a check's reads were stale
		} else if err == nil {
			return errRepairing
		}
		return err
	}
	s.waiter.Store(w)
	return func() {
		w.reclaimSlot()
		s.waiter.Store(nil)
	}
}
