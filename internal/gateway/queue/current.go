package queue

import (
	"context"
	"errors"
	"time"
)

// A gateway that was paused or cut off does not know that another has taken over its queues. So a scheduler reads its
// tenant's token before it answers a call, and starts runs only for a short while after it has read it.

// checkValidity is how long after a check a scheduler may start runs. It is far less than a gateway's lease.
const checkValidity = time.Second

// A lastCheck lets the runs that are starting share one check. Its lock guards began.
type lastCheck struct {
	lock
	began time.Time
}

// checkCurrent fails unless the scheduler knows of every write that came before the call. If it does not, it stops.
func (t *scheduler) checkCurrent(ctx context.Context) error {
	err := t.writer.check(ctx)
	if errors.Is(err, errSuperseded) {
		t.stop()
	}
	return err
}

// awaitRecentCheck returns true once the scheduler may start a run, or false if ctx or the scheduler ends first.
func (t *scheduler) awaitRecentCheck(ctx context.Context) bool {
	asked := t.runtime.Now() // so a slow check serves all who waited for it
	if t.lastCheck.acquire(ctx) != nil {
		return false
	}
	defer t.lastCheck.release()
	if asked.Sub(t.lastCheck.began) < checkValidity {
		return true
	}
	for {
		began := t.runtime.Now()
		if t.checkCurrent(ctx) == nil {
			t.lastCheck.began = began
			return true
		}
		if !t.runtime.Sleep(ctx, retryDelay) {
			return false
		}
	}
}
