package lifecycle

import (
	"cmp"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A renewal lets an open branch's time limit count from its last command. The watch's mutex guards it.
type renewal struct {
	// at is the attempt's age when the last command started.
	at time.Duration
	// logged is the greatest age that the leader has been told to allow.
	logged time.Duration
}

// Renew starts the time limit again, though an attempt never outlasts the longest that its tenant may ask for.
// It does not block.
func (o *Open) Renew() { o.session.watch.renewLimit() }

func (w *watch) renewLimit() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.renewal.at = w.elapsedLocked()
}

// deadline returns the age at which the attempt is killed. The caller holds the mutex.
func (w *watch) deadline() time.Duration {
	limit := w.session.timeLimit()
	if w.renewal.at == 0 {
		return limit
	}
	return max(limit, min(w.renewal.at+limit, w.session.longestTimeLimit()))
}

// timeoutEnding names the limit that set the deadline.
func (w *watch) timeoutEnding() *ending {
	w.mu.Lock()
	defer w.mu.Unlock()
	limit, deadline := w.session.timeLimit(), w.deadline()
	ended := timedOut(limit)
	if deadline < w.renewal.at+limit {
		ended.detail = fmt.Sprintf("An attempt ran for %v, which is all that its tenant's --max-timeout allows.", deadline)
	}
	return ended
}

// logRenewal tells the leader of the deadline once the attempt has outlived the last that it heard of. That is soon
// enough, since the leader waits minutes longer than a worker. The caller holds the mutex.
func (w *watch) logRenewal() {
	s, deadline := w.session, w.deadline()
	if w.elapsedLocked() < max(w.renewal.logged, s.timeLimit()) {
		return
	}
	w.renewal.logged = deadline
	s.host.Clock.AfterFunc(0, func() {
		_ = s.amend(s.ctx, &pb.Amend{TimeoutMs: uint32(deadline.Milliseconds())}) // or the leader ends the run
	})
}

func (r *Run) longestTimeLimit() time.Duration {
	return min(cmp.Or(r.allowedTime(r.currentTenant()), limits.MaxTimeout), limits.MaxTimeout)
}

// allowedTime returns the tenant's quota of time, or zero if none binds the run.
func (r *Run) allowedTime(tenant *api.Tenant) time.Duration {
	if r.request.Operators() {
		return 0
	}
	return time.Duration(tenant.GetMaxTimeoutMs()) * time.Millisecond
}
