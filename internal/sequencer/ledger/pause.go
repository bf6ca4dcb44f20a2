package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// Searches and pauses
//
// The leader sees no bodies, so it cannot try a search. The worker follows its searches up to some version, and the
// commit passes if nothing in their scope has changed since. That test is all that promise 2 rests on.
//
// In a busy scope something always has. So the worker may ask for a pause: the leader tells it the head, and keeps back
// the commits that would change the scope until the worker submits again. A pause is not logged and binds nobody. It ends
// at its time limit or with the term, and a commit that slips through it only costs the worker another round.
// There is one at a time, and a rest after each, so a commit waits for one at most.

const (
	longestPause = 1600 * time.Millisecond
	// A rest is as long as its pause, or this many times as long if the worker did not come back.
	restAfterMiss = 4
	// pauseLineWait is how long a commit waits for its turn before it is sent back to follow its searches further.
	pauseLineWait = 250 * time.Millisecond
)

type scopePause struct {
	owner        uint64 // a run's serial, or 0 between pauses
	scope        []keys.Key
	began, until time.Duration
	returned     bool    // the owner has called again
	held         []*call // commits that would change the scope
	// turn has what the owner's commit changes, in order, if it had waited in line for that. Waiters that want any of it
	// are put off, or the owner would have to wait again. So are parked commits that would change the scope.
	turn     []keys.Key
	deferred []*reservation.Owner

	restUntil time.Duration
	line      []*call                  // commits that want a pause, soonest due first
	lastTurn  map[string]time.Duration // by tenant
}

func (sc *scheduler) scopeChanged(searched *pb.Searched) bool {
	return searched != nil && len(sc.state.appendStale(nil, searched.Version, searched.Scope...)) > 0
}

// searchAgain returns nil if a commit's searches are current. It is given what the commit changes, if it has had to wait.
func (sc *scheduler) searchAgain(r *run, searched *pb.Searched, changed []keys.Key) *pb.Response {
	if !sc.scopeChanged(searched) {
		return nil
	}
	u, response := &sc.pause, &pb.Response{Status: pb.Response_SEARCH_AGAIN}
	if response.Pause = searched.PauseMs > 0 && sc.pauseIsFree(); response.Pause {
		u.owner, u.scope, u.returned = r.Serial, distinct(slices.Clone(searched.Scope)), false
		if r.wait != nil && r.state == queued {
			u.turn = distinct(slices.Clone(changed))
		}
		u.began, u.until = sc.clock, sc.clock+min(time.Duration(searched.PauseMs)*time.Millisecond, longestPause)
		if u.lastTurn == nil {
			u.lastTurn = map[string]time.Duration{}
		}
		u.lastTurn[r.Tenant] = sc.clock
	}
	return response
}

func (sc *scheduler) pauseIsFree() bool { return sc.pause.owner == 0 && sc.clock >= sc.pause.restUntil }

// deferredByPause reports whether it has put a call aside, to be decided later.
func (sc *scheduler) deferredByPause(r *run, c *call) bool {
	u, submit := &sc.pause, c.request.GetSubmit()
	switch {
	case u.owner == r.Serial:
		u.returned = true
		return false
	case submit.GetSearched().GetPauseMs() > 0 && !sc.pauseIsFree() && sc.scopeChanged(submit.Searched):
		c.due = sc.clock + pauseLineWait
		u.line = append(u.line, c)
		return true
	case u.owner != 0 && submit != nil && sc.changesPausedScope(r, submit.Commit):
		u.held = append(u.held, c)
		return true
	}
	return false
}

func (sc *scheduler) changesPausedScope(r *run, commit *pb.Commit) bool {
	sc.scratch = appendChanged(sc.buffer(), commit.Mutations)
	return meets(sc.pause.scope, sc.scratch) ||
		slices.ContainsFunc(r.chunks, func(chunk *pb.ChunkSummary) bool { return meets(chunk.Changes, sc.pause.scope) })
}

// deferWakeForPause reports whether a waiter whose turn has come is to be woken again when the pause ends.
func (sc *scheduler) deferWakeForPause(r *run) bool {
	u, request := &sc.pause, r.wait.call.request
	if u.owner == 0 || u.owner == r.Serial {
		return false
	}
	wanted, submit := wantedBy(request), request.GetSubmit()
	if submit != nil && sc.changesPausedScope(r, submit.Commit) || meets(u.turn, wanted.GetReads()) || meets(u.turn, wanted.GetWrites()) {
		u.deferred = append(u.deferred, r.owner)
		return true
	}
	return false
}

// meets reports whether any of some keys is in a sorted list.
func meets(sorted, some []keys.Key) bool {
	return slices.ContainsFunc(some, func(key keys.Key) bool {
		_, found := slices.BinarySearch(sorted, key)
		return found
	})
}

// pauseIsDue reports whether advancePause has something to do.
func (sc *scheduler) pauseIsDue() bool {
	u := &sc.pause
	return u.owner != 0 && (u.returned || sc.clock >= u.until) || len(u.line) > 0 && (sc.pauseIsFree() || u.line[0].due <= sc.clock)
}

// advancePause ends a pause that is over, and gives the next one to the oldest run of the tenant that has waited longest.
func (sc *scheduler) advancePause() {
	for u := &sc.pause; sc.pauseIsDue() && !sc.full(); {
		switch {
		case u.owner != 0 && (u.returned || sc.clock >= u.until):
			sc.endPause()
		case sc.pauseIsFree():
			next := slices.MinFunc(u.line, func(a, b *call) int {
				x, y := a.request, b.request
				return cmp.Or(cmp.Compare(u.lastTurn[x.Tenant], u.lastTurn[y.Tenant]), cmp.Compare(x.Attempt.Serial, y.Attempt.Serial))
			})
			u.line = slices.DeleteFunc(u.line, func(c *call) bool { return c == next })
			sc.hooks.decide(next)
			sc.resumeReady()
		default:
			sc.answer(u.line[0], &pb.Response{Status: pb.Response_SEARCH_AGAIN})
			u.line = slices.Delete(u.line, 0, 1)
		}
	}
}

func (sc *scheduler) endPause() {
	u := &sc.pause
	rest := sc.clock - u.began
	if !u.returned {
		rest *= restAfterMiss
	}
	if len(u.held)+len(u.deferred) == 0 {
		rest = 0
	}
	for _, c := range u.held {
		sc.enqueue(Call{c, place{lane: c.request.Tenant, work: 1}}) // it has paid already
	}
	for _, owner := range u.deferred {
		sc.state.reservations.Wake(owner)
	}
	u.owner, u.scope, u.held, u.turn, u.deferred, u.restUntil = 0, nil, nil, nil, nil, sc.clock+rest
	sc.resumeReady()
}
