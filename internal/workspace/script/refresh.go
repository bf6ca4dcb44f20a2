package script

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// Refreshing
//
// A turn is the steps up to and including a think. After each, a refreshing agent asks what has changed among its reads.
// Any effect may depend on any read, so if something has, it takes back its effects and replays its steps from the first.
// It spends the think and burn time again only for the turns that now see something else.
//
// Only a rewrite of a file can be taken back. So until its last think the agent works on a draft, which leaves out every
// other effect. If there was one, a last replay makes them all. Whatever lands is thus the work of one ordinary pass.

// A refreshingBranch has the calls that a refreshing agent needs.
type refreshingBranch interface {
	agent.Calls
	agent.Repairer
	agent.Refresher
}

// errReplay ends a pass that must start again.
var errReplay = errors.New("replay")

// A refresher is a refreshing agent's memory. It is also the Clock of its passes.
type refresher struct {
	script    *Script
	branch    refreshingBranch
	clock     *paidClock
	draft     draft
	allowance Allowance
	// lastThink is an index of the steps, or -1.
	lastThink int
	// seen has a hash of what each turn last saw. The first thoughts of those turns ended in a think.
	seen     []uint64
	thoughts int

	// The pass is in this turn, which has asked for this much time so far.
	turn        int
	think, burn time.Duration
	// done is the time of the pass's earlier turns, and waited says that it has spent some since it last refreshed.
	done   time.Duration
	waited bool
}

func (s *Script) runRefreshing(calls agent.Calls, clock *paidClock, stdout io.Writer) (exitCode int, err error) {
	branch, canRefresh := calls.(refreshingBranch)
	if !canRefresh {
		return 0, errors.New("the script asks to refresh, and its branch cannot")
	}
	if err := branch.ExpectRepair(); err != nil {
		return 0, err
	}
	r := &refresher{script: s, branch: branch, clock: clock, lastThink: -1}
	r.allowance = Allowance{Pass: PassTime(s.Steps), Limit: s.TimeLimit}
	for i := range s.Steps {
		if s.Steps[i].Op == Think {
			r.lastThink = i
		}
	}
	for {
		outcome, err := r.work()
		if err != nil {
			return 0, err
		}
		if err := outcome.print(stdout, clock); err != nil || outcome.exitCode != 0 {
			return outcome.exitCode, err
		}
		if restarted, err := branch.SubmitOrRestart(); !restarted {
			return 0, err
		}
		r.allowance.NextAttempt(r.done)
	}
}

// work takes a branch that has no effects to the end of the script.
func (r *refresher) work() (result, error) {
	r.draft = draft{Calls: r.branch, originals: map[string][]byte{}}
	for final := false; ; {
		outcome, err := r.pass(final)
		if !errors.Is(err, errReplay) {
			return outcome, err
		}
		final = r.draft.finished
		if err := r.draft.undo(); err != nil {
			return result{}, err
		}
	}
}

// pass executes the steps once. A final pass makes every effect, and does not refresh.
func (r *refresher) pass(final bool) (result, error) {
	r.turn, r.think, r.burn, r.done, r.waited = 0, 0, 0, 0, false
	r.draft.finished = final
	a, steps := r.script.newAttempt(&r.draft, r, 1e6), r.script.Steps
	for i := range steps {
		if i > r.lastThink || steps[i].Op == Hang {
			if err := r.draft.finish(); err != nil {
				return result{}, err
			}
		}
		err := a.execute(steps[i:])
		if errors.Is(err, errStop) {
			break
		}
		if err == nil && steps[i].Op == Think {
			err = r.endThought(a, final)
		}
		if err != nil {
			return a.result, fmt.Errorf("step %d (%s): %w", i+1, steps[i].Op, err)
		}
	}
	if err := r.endTurn(a, false); err != nil {
		return result{}, err
	}
	return a.result, r.draft.finish()
}

// endThought ends a turn at its think, and refreshes if that is as far as the agent has come.
func (r *refresher) endThought(a *attempt, final bool) error {
	if err := r.endTurn(a, final); err != nil {
		return err
	}
	r.thoughts = max(r.thoughts, r.turn)
	if final || r.turn < r.thoughts || !r.waited || !r.allowance.Covers(r.done) {
		return nil
	}
	r.waited = false
	stale, err := r.branch.Refresh()
	if err != nil || len(stale) == 0 {
		return err
	}
	for _, item := range stale {
		delete(r.draft.originals, item.Path) // the branch has the other run's content now
	}
	if slices.ContainsFunc(stale, func(item agent.Stale) bool { return item.Dropped }) {
		r.allowance.NextAttempt(r.done) // that was an abort
	}
	return errReplay
}

// endTurn pays again for a turn that saw something else before, unless the difference may be the agent's own doing.
func (r *refresher) endTurn(a *attempt, ownDoing bool) error {
	turn, seen, think, burn := r.turn, a.seenInTurn, r.think, r.burn
	r.turn, a.seenInTurn, r.think, r.burn, r.done = turn+1, 0, 0, 0, r.done+think+burn
	switch {
	case turn == len(r.seen):
		r.seen, r.waited = append(r.seen, seen), true
		return nil
	case ownDoing || seen == r.seen[turn]:
		return nil
	}
	r.seen[turn], r.waited = seen, true
	r.allowance.Repeated += think + burn
	if burn > 0 {
		if err := r.clock.Burn(burn); err != nil {
			return err
		}
	}
	return r.clock.Sleep(think)
}

// Sleep implements Clock. Time passes at once only in a turn that the agent has not done before.
func (r *refresher) Sleep(d time.Duration) error {
	if r.think = d; r.turn < len(r.seen) && d != Forever {
		return nil
	}
	return r.clock.Sleep(d)
}

// Burn implements Clock, as Sleep does.
func (r *refresher) Burn(d time.Duration) error {
	if r.burn += d; r.turn < len(r.seen) {
		return nil
	}
	return r.clock.Burn(d)
}
