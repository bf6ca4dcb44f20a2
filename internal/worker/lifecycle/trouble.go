package lifecycle

import (
	"errors"
	"syscall"

	"github.com/branchyard/branchyard/api"
)

// Trouble in a check
//
// The agent has finished before any check begins. So whatever ends a run from then on, other than a kill, keeps its work.

// A trouble is what came of a check, or of the wait for one, in place of a pass.
type trouble struct{ error }

func (t trouble) Unwrap() error { return t.error }

func troubled(err error) error {
	if err == nil {
		return nil
	}
	return trouble{err}
}

// endingOfTrouble returns one that keeps the run's work, or nil if the error is no trouble or does not end the run here.
func endingOfTrouble(err error) *ending {
	_, isTrouble := errors.AsType[trouble](err)
	_, ended := errors.AsType[*over](err)
	_, interrupted := errors.AsType[*interruption](err)
	if !isTrouble || ended || interrupted || errors.Is(err, errOutgrown) || errors.Is(err, errAgain) || errors.Is(err, errFenced) {
		return nil
	}
	fallback := broken(err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		fallback = &ending{outcome: api.Killed, reason: api.ReasonScratchLimit, detail: "Its worker's disk had no room for its check, so nothing was committed."}
	}
	e := *endingOf(err, fallback) // a copy, since runs share some
	e.keeps = e.keeps || e.reason != api.ReasonKill && e.reason != api.ReasonCheckFailed
	return &e
}
