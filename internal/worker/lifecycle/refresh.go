package lifecycle

import (
	"errors"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

func (k socket) Refresh() ([]agent.Stale, error) { return agent.Receive(k, k.DeliverRefresh) }

func (k socket) SubmitOrRefresh() ([]agent.Stale, error) {
	return agent.Receive(k, k.DeliverSubmitOrRefresh)
}

func (k socket) LastDelivery() (agent.Delivery, error) { return k.session.deliveries.latest(), nil }

func (k socket) Acknowledge(serial uint64) error {
	k.session.deliveries.acknowledge(serial)
	return nil
}

func (k socket) DeliverRefresh() (agent.Delivery, error) {
	s := k.session
	s.steering.Lock()
	defer s.steering.Unlock()
	if s.submitting.Load() {
		return agent.Delivery{}, errSubmitting
	}
	if s.deliveries.full() {
		return s.deliveries.again(), nil
	}
	s.willRepair.Store(true)
	stale, err := s.branch.Refresh(judge{s})
	if conflict, drops := errors.AsType[*branch.Conflict](err); drops && s.ctx.Err() == nil {
		if stale, err = s.refreshAsAbort(conflict); err != nil {
			s.handOver(err)
		}
	} else if errors.Is(err, branch.ErrCannotRepair) { // only the token's holder comes here, and it has no abort to count
		s.handOver(s.rerun(err.Error()))
	}
	if err != nil {
		return agent.Delivery{}, err
	}
	return s.report(stale), nil
}

func (k socket) DeliverSubmitOrRefresh() (agent.Delivery, error) { return k.submitOrRefresh(nil) }

func (k socket) submitOrRefresh(w *waiter) (agent.Delivery, error) {
	s := k.session
	if pending := s.deliveries.again(); len(pending.Stale) > 0 {
		return pending, nil
	}
	if len(s.branch.Owed()) > 0 {
		return k.DeliverRefresh()
	}
	var stale []agent.Stale
	repairing, err := s.submitFromAgent(w, func() (_ bool, err error) {
		stale, err = s.refreshAfterAbort()
		return len(stale) > 0, err
	})
	if !repairing || w != nil && w.failed != nil {
		return agent.Delivery{}, err
	}
	return s.report(stale), nil
}

// refreshAsAbort is a refresh that drops a write, which counts as an abort. After an error the agent cannot go on.
func (s *session) refreshAsAbort(conflict *branch.Conflict) ([]agent.Stale, error) {
	if s.dry() { // it has no attempts to count
		return s.refreshAfterAbort()
	}
	defer s.watch.pause()()
	if s.lastAttempt() {
		_ = s.seal() // its changes are kept if they can be
	}
	retry, err := s.endAttempt(conflict, true)
	if err != nil {
		return nil, err
	}
	retry.InRefresh = true
	err = s.branch.BetweenAttempts(func() (branch.Guard, error) {
		err := s.sendRetry(retry)
		return s.guard(), err
	})
	if err != nil {
		return nil, err
	}
	return s.refreshAfterAbort()
}

func (s *session) refreshAfterAbort() ([]agent.Stale, error) {
	defer s.watch.pause()()
	stale, err := s.branch.RefreshAfterAbort(judge{s}, s.guard())
	if errors.Is(err, branch.ErrCannotRepair) {
		if s.dry() && !s.takeUncountedRerun() {
			return nil, &ending{outcome: api.Aborted, reason: api.ReasonLimit,
				detail: "It could not go on after a refresh, because " + err.Error() + ", and may not be run again. Nothing was kept."}
		}
		return nil, s.rerun(err.Error())
	}
	return stale, err
}

// handOver stops the agent, and leaves whoever plays the session with an error in place of its exit.
func (s *session) handOver(verdict error) {
	s.submitting.Store(true)
	s.verdict = verdict
	s.stopAgent()
}

// report completes the result of a refresh.
func (s *session) report(stale []agent.Stale) agent.Delivery {
	s.watch.renew()
	s.moveRepository()
	if len(stale) > 0 {
		s.refreshed++
		_ = s.nameWinners(stale) // it fails only once the run is over
	}
	s.noteTold(stale)
	s.refreshes.Add(1)
	return s.deliveries.add(stale)
}
