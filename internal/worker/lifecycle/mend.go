package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Mending
//
// A check fails on a branch of its own, which is closed, and the run then leaves the train. So the invariant is short:
// takeBack only unseals the agent's branch, in the same attempt, and mended work lands as any does, through every
// check. No abort is counted, since nothing conflicted. The attempt's clock runs on, and the times are bounded.
//
// A conflict drops writes, and a failed check drops none. So a program that takes the one for the other, and does its
// work again, has it twice. Nothing tells that from a mend, so a failure goes only to one that has asked for it: a
// waiter, or the repair command of a run with RunSpec.Mend. See journal/mending-a-failed-check.md.

// A failure is what the ending of a failed check gives to whoever can mend it.
type failure struct {
	agent.FailedCheck
	// age is the attempt's when the check ended.
	age time.Duration
}

// mending is a run's account of the failures that it has handed back.
type mending struct {
	handedBack uint32
	// failedWork is a digest of the work that failed last on this branch.
	failedWork uint64
}

// mayTakeBack reports whether someone has asked for failures, and the run's limits allow for one more. w may be nil.
func (r *Run) mayTakeBack(w *waiter) bool {
	return (w != nil || r.spec.Mend) && r.mending.handedBack+1 < cmp.Or(r.fewerAttempts(), limits.Attempts)
}

// checksLightly reports whether the session is that of a check which holds nothing that it reads. A hold lasts as long as
// its attempt, so it would keep writers waiting while a failure is mended. A run that needs the holds to land gets them:
// one whose check has lost before, or that is in its last two attempts.
func (s *session) checksLightly() bool {
	if s.checked == nil || !s.mayTakeBack(s.waiter.Load()) {
		return false
	}
	attempt := s.attempt.Load()
	return !s.checkLost.Load() && !attempt.Token && attempt.Attempt < limits.Attempts-1
}

// takeBack takes the outcome of landing. If that is a failed check which may be mended, it opens the branch for that.
// The failure is for w, or for the repair command if that is nil.
func (s *session) takeBack(outcome error, w *waiter) *agent.FailedCheck {
	e, ended := errors.AsType[*ending](outcome)
	if !ended || e.failure == nil || !s.mayTakeBack(w) || s.effects == nil || s.ctx.Err() != nil {
		return nil
	}
	defer s.watch.pause()()
	failed := e.failure
	e.failure = nil // it is decided once
	work, err := digestOf(s.effects)
	if err != nil || work == s.mending.failedWork {
		return nil
	}
	if s.keepIfWhole() == nil { // in case the mending runs out of time, or is left half done
		_ = s.pin(s.work.fork) // the run can go on without either
	}
	if !branch.Resume(s.branch) {
		return nil
	}
	s.mending = mending{s.mending.handedBack + 1, work}
	s.effects, s.finished = nil, false
	s.stale.Store(new([]agent.Stale))
	s.watch.takeOver(failed.age)
	s.branch.Check() // it moves up to what the check saw, if the agent could not tell
	s.moveRepository()
	return &failed.FailedCheck
}

// digestOf covers what some effects would land, but for the files' times.
func digestOf(effects *branch.Effects) (uint64, error) {
	hash := xxhash.New()
	for _, m := range effects.Mutations {
		timeless := &pb.Mutation{Op: m.Op, Key: m.Key, Mode: m.Mode, Edit: m.Edit, Value: m.Value, Amount: m.Amount}
		encoded, err := timeless.MarshalVT()
		if err != nil {
			return 0, err
		}
		fmt.Fprintf(hash, "%d %d %s", m.Body.GetSize(), len(encoded), encoded)
	}
	for _, content := range effects.Contents {
		if content.Source == nil {
			_, _ = hash.Write(content.Data) // it cannot fail
		} else if _, err := io.Copy(hash, io.NewSectionReader(content.Source, 0, int64(content.Mutation.Body.Size))); err != nil {
			return 0, err
		}
	}
	return hash.Sum64(), nil
}

// landOrMend is landOrRepair for a session whose agent has exited. A repair command that mends is given each failed check too.
func (s *session) landOrMend(err error) error {
	for {
		err = s.landOrRepair(err, s.leaveSlot, s.repairByCommand)
		failed := s.takeBack(err, nil)
		if failed == nil {
			return err
		}
		err = s.mendWithCommand(failed, err)
	}
}

// mendWithCommand returns the check's own ending if the command fails or changes nothing.
func (s *session) mendWithCommand(failed *agent.FailedCheck, unmended error) error {
	if s.leave == nil {
		if err := s.reenterSlot(); err != nil {
			return err
		}
	}
	s.notice("the %s check failed, so the repair command runs", failed.Name)
	s.branch.KeepGoing()
	s.repairedByCommand = !slices.Equal(s.spec.RepairCommand, s.spec.Command)
	s.repairNews.acknowledge(s.repairNews.again().Serial)
	env := []string{staleVariable + "=", agent.CheckVariable + "=" + failed.Name, agent.CheckExitVariable + "=" + strconv.Itoa(failed.ExitCode)}
	code, err := s.runCommand(s.spec.RepairCommand, append(env, s.sandboxSpec().Env...), []byte(failed.Report()), true)
	if err != nil || s.end != nil {
		return err
	} else if code != 0 {
		s.notice("the repair command exited with code %d", code)
		return unmended
	} else if err := s.sealWork(); err != nil {
		return err
	}
	switch work, err := digestOf(s.effects); {
	case err != nil:
		return err
	case work == s.mending.failedWork:
		s.notice("the repair command changed nothing")
		return unmended
	}
	return nil
}

func (k socket) DeliverSubmitOrMend() (*agent.FailedCheck, agent.Delivery, error) {
	w := &waiter{}
	delivery, err := k.submitOrRefresh(w)
	if w.failed != nil {
		delivery, err = k.DeliverRefresh()
	}
	// A failure says that all the work is still there. The check will fail again once it is, if nothing else has changed.
	if w.failed != nil && slices.ContainsFunc(delivery.Stale, func(item agent.Stale) bool { return item.Dropped }) {
		w.failed, k.session.mending = nil, mending{handedBack: k.session.mending.handedBack - 1}
	}
	return w.failed, delivery, err
}

func (openSocket) DeliverSubmitOrMend() (*agent.FailedCheck, agent.Delivery, error) {
	return nil, agent.Delivery{}, errCheckSubmits
}

func failedConflict(failed *agent.FailedCheck) *api.BranchConflict {
	return &api.BranchConflict{FailedCheck: &api.FailedCheck{
		Name: failed.Name, Command: failed.Command, ExitCode: int32(failed.ExitCode), Output: failed.Output,
	}}
}
