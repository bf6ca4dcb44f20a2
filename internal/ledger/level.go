package ledger

import (
	"time"

	"github.com/branchyard/branchyard/internal/pb"
)

// Only the leader sees every tenant's commits, so it is here that those of backlogged tenants are evened out.
// A commit that fair.Leveller holds is parked like any other, and validated again when it is let go.

// A heldCommit names an attempt, since its run may end or go on to the next while it is held.
type heldCommit struct {
	run     *run
	attempt uint32
}

func (l *Leader) noteBacklog(t *tenant, accept *pb.Accept) {
	waited := time.Duration(accept.BacklogMs) * time.Millisecond
	t.noteStart(l.clock, waited)
	if !l.options.FirstComeFirstServed {
		l.leveller.Started(l.clock, t.Name, t.Weight, waited)
	}
}

// holdLevel reports whether a commit must wait for other tenants' commits. It is held once at most,
// and never if others may be waiting for it.
func (l *Leader) holdLevel(r *run) bool {
	if r.wait == nil && !r.began.GetReserving() && len(r.chunks) == 0 &&
		l.leveller.Hold(l.clock, r.Tenant, l.now.Sub(time.Unix(0, r.UnixNs)), heldCommit{r, r.attempt()}) {
		l.waitAs(r, levelled)
	}
	return r.state == levelled
}

// nextCall returns a commit that is held no longer, or else the call whose turn it is.
func (l *Leader) nextCall() (*call, bool) {
	for held, ok := l.leveller.Next(l.clock); ok; held, ok = l.leveller.Next(l.clock) {
		if r := held.run; r.state == levelled && r.attempt() == held.attempt {
			l.waitAs(r, queued)
			r.wait.levelled = l.clock - r.wait.since
			return r.wait.call, true
		}
	}
	_, c, ok := l.queue.Pop()
	return c, ok
}
