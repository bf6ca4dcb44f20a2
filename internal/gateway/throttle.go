package gateway

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
)

const (
	// A ceiling is forgotten after this long without a worker's refusal.
	throttleMemory = 2 * time.Second
	// A ceiling rises by this fraction of itself each second.
	throttleGrowth = 0.25
)

// A throttle repeats workers' refusals at the gateway, where they cost least.
//
// Workers judge who is over its share. Once one refuses a tenant, the number of runs that the tenant has
// under way here becomes its ceiling, so each run that ends lets one more in and the rest of a flood goes
// no further than this lock. The ceiling creeps upwards until a worker refuses again. A tenant that no
// worker has refused has no ceiling.
type throttle struct {
	mutex     sync.Mutex
	underWay  int
	ceiling   int
	refusal   *api.Refusal
	refusedAt time.Time
}

func (t *throttle) enter(now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if since := now.Sub(t.refusedAt); since < throttleMemory &&
		float64(t.underWay) >= float64(t.ceiling+1)*(1+throttleGrowth*since.Seconds()) {
		return refused{t.refusal}
	}
	if t.underWay >= maxRuns {
		return tooMany("runs", maxRuns)
	}
	t.underWay++
	return nil
}

func (t *throttle) leave() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.underWay--
}

// tighten notes that a worker refused one of the runs under way.
func (t *throttle) tighten(now time.Time, refusal *api.Refusal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ceiling, t.refusal, t.refusedAt = t.underWay-1, refusal, now
}
