package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// Searches and lulls
//
// The leader sees no bodies, so it cannot try a search. The worker follows its searches up to some version, and the
// commit passes if nothing in their scope has changed since. That test is all that promise 2 rests on.
//
// In a busy scope something always has. So the worker may ask for a lull: the leader tells it the head, and keeps back
// the commits that would change the scope until the worker submits again. A lull is not logged and binds nobody. It ends
// at its time limit or with the term, and a commit that slips through it only costs the worker another round.
// There is one at a time, and a rest after each, so a commit waits for one at most.

const (
	longestLull = 1600 * time.Millisecond
	// A rest is as long as its lull, or this many times as long if the worker did not come back.
	restAfterMiss = 4
	// lullLineWait is how long a commit waits for its turn before it is sent back to follow its searches further.
	lullLineWait = 250 * time.Millisecond
)

type lull struct {
	owner        uint64 // a run's serial, or 0 between lulls
	scope        []keys.Key
	began, until time.Duration
	returned     bool    // the owner has called again
	held         []*call // commits that would change the scope
	// turn has what the owner's commit changes, in order, if it had waited in line for that. Waiters that want any of it
	// are put off, or the owner would have to wait again. So are parked commits that would change the scope.
	turn   []keys.Key
	putOff []*reservation.Owner

	restUntil time.Duration
	line      []*call                  // commits that want a lull, soonest due first
	lastTurn  map[string]time.Duration // by tenant
}

func (l *Leader) scopeChanged(searched *pb.Searched) bool {
	return searched != nil && len(l.state.appendStale(nil, searched.Version, searched.Scope...)) > 0
}

// searchAgain returns nil if a commit's searches are current. It is given what the commit changes, if it has had to wait.
func (l *Leader) searchAgain(r *run, searched *pb.Searched, changed []keys.Key) *pb.Response {
	if !l.scopeChanged(searched) {
		return nil
	}
	u, response := &l.lull, &pb.Response{Status: pb.Response_SEARCH_AGAIN}
	if response.Lull = searched.LullMs > 0 && l.lullIsFree(); response.Lull {
		u.owner, u.scope, u.returned = r.Serial, distinct(slices.Clone(searched.Scope)), false
		if r.wait != nil && r.state == queued {
			u.turn = distinct(slices.Clone(changed))
		}
		u.began, u.until = l.clock, l.clock+min(time.Duration(searched.LullMs)*time.Millisecond, longestLull)
		if u.lastTurn == nil {
			u.lastTurn = map[string]time.Duration{}
		}
		u.lastTurn[r.Tenant] = l.clock
	}
	return response
}

func (l *Leader) lullIsFree() bool { return l.lull.owner == 0 && l.clock >= l.lull.restUntil }

// keptForLull reports whether it has put a call aside, to be decided later.
func (l *Leader) keptForLull(r *run, c *call) bool {
	u, submit := &l.lull, c.request.GetSubmit()
	switch {
	case u.owner == r.Serial:
		u.returned = true
		return false
	case submit.GetSearched().GetLullMs() > 0 && !l.lullIsFree() && l.scopeChanged(submit.Searched):
		c.due = l.clock + lullLineWait
		u.line = append(u.line, c)
		return true
	case u.owner != 0 && submit != nil && l.disturbsLull(r, submit.Commit):
		u.held = append(u.held, c)
		return true
	}
	return false
}

func (l *Leader) disturbsLull(r *run, commit *pb.Commit) bool {
	l.scratch = appendChanged(l.buffer(), commit.Mutations)
	return meets(l.lull.scope, l.scratch) ||
		slices.ContainsFunc(r.chunks, func(chunk *pb.ChunkSummary) bool { return meets(chunk.Changes, l.lull.scope) })
}

// putOffForLull reports whether a waiter whose turn has come is to be woken again when the lull ends.
func (l *Leader) putOffForLull(r *run) bool {
	u, request := &l.lull, r.wait.call.request
	if u.owner == 0 || u.owner == r.Serial {
		return false
	}
	wanted, submit := wantedBy(request), request.GetSubmit()
	if submit != nil && l.disturbsLull(r, submit.Commit) || meets(u.turn, wanted.GetReads()) || meets(u.turn, wanted.GetWrites()) {
		u.putOff = append(u.putOff, r.owner)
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

// lullIsDue reports whether tendLull has something to do.
func (l *Leader) lullIsDue() bool {
	u := &l.lull
	return u.owner != 0 && (u.returned || l.clock >= u.until) || len(u.line) > 0 && (l.lullIsFree() || u.line[0].due <= l.clock)
}

// tendLull ends a lull that is over, and gives the next one to the oldest run of the tenant that has waited longest.
func (l *Leader) tendLull() {
	for u := &l.lull; l.lullIsDue() && !l.full(); {
		switch {
		case u.owner != 0 && (u.returned || l.clock >= u.until):
			l.endLull()
		case l.lullIsFree():
			next := slices.MinFunc(u.line, func(a, b *call) int {
				x, y := a.request, b.request
				return cmp.Or(cmp.Compare(u.lastTurn[x.Tenant], u.lastTurn[y.Tenant]), cmp.Compare(x.Attempt.Serial, y.Attempt.Serial))
			})
			u.line = slices.DeleteFunc(u.line, func(c *call) bool { return c == next })
			l.decide(next)
			l.resumeReady()
		default:
			l.answer(u.line[0], &pb.Response{Status: pb.Response_SEARCH_AGAIN})
			u.line = slices.Delete(u.line, 0, 1)
		}
	}
}

func (l *Leader) endLull() {
	u := &l.lull
	rest := l.clock - u.began
	if !u.returned {
		rest *= restAfterMiss
	}
	if len(u.held)+len(u.putOff) == 0 {
		rest = 0
	}
	for _, c := range u.held {
		l.enqueue(Call{c, place{lane: c.request.Tenant, work: 1}}) // it has paid already
	}
	for _, owner := range u.putOff {
		l.state.reservations.Wake(owner)
	}
	u.owner, u.scope, u.held, u.turn, u.putOff, u.restUntil = 0, nil, nil, nil, nil, l.clock+rest
	l.resumeReady()
}
