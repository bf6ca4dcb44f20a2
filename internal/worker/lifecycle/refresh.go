package lifecycle

import (
	"errors"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// refreshes remembers the last result of a session's refreshes that was not empty. It is safe for concurrent use.
type refreshes struct {
	mu     sync.Mutex
	last   []agent.Stale
	missed bool // the agent had gone when it was sent
}

// deliver returns a new result, after the last one if the agent missed that.
func (r *refreshes) deliver(stale []agent.Stale) []agent.Stale {
	stale = slices.Concat(r.takeUnheard(), stale)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(stale) > 0 {
		r.last = stale
	}
	return stale
}

func (r *refreshes) unheard() []agent.Stale {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.missed {
		return nil
	}
	return r.last
}

func (r *refreshes) takeUnheard() []agent.Stale {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.missed {
		return nil
	}
	r.missed = false
	return r.last
}

func (k socket) LastRefresh() ([]agent.Stale, error) {
	r := &k.session.refreshes
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last, nil
}

func (k socket) RefreshUnheard() {
	r := &k.session.refreshes
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed = true
}

func (k socket) Refresh() ([]agent.Stale, error) {
	s := k.session
	s.steering.Lock()
	defer s.steering.Unlock()
	if s.submitting.Load() {
		return nil, errSubmitting
	}
	s.willRepair.Store(true)
	stale, err := s.branch.Refresh(judge{s}, s.watch.screen)
	if conflict, drops := errors.AsType[*branch.Conflict](err); drops && s.ctx.Err() == nil {
		if stale, err = s.refreshAsAbort(conflict); err != nil {
			s.handOver(err)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.report(stale), nil
}

func (k socket) SubmitOrRefresh() (stale []agent.Stale, err error) {
	s := k.session
	if unheard := s.refreshes.takeUnheard(); len(unheard) > 0 {
		return unheard, nil
	}
	if len(s.branch.Owed()) > 0 {
		return k.Refresh()
	}
	repairing, err := s.submitFromAgent(func() (bool, error) {
		stale, err = s.refreshAfterAbort()
		return len(stale) > 0, err
	})
	if !repairing {
		return nil, err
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
func (s *session) report(stale []agent.Stale) []agent.Stale {
	s.watch.renew()
	if len(stale) > 0 {
		s.refreshed++
		_ = s.nameWinners(stale) // it fails only once the run is over
	}
	return s.refreshes.deliver(stale)
}
