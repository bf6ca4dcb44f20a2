package admission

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

// A Throttle repeats workers' refusals of one tenant at a gateway, where they cost least.
//
// Workers judge who is over its share. Once one refuses a tenant, the number of runs that the tenant has
// under way here becomes its ceiling, so each run that ends lets one more in and the rest of a flood goes
// no further than this lock. The ceiling creeps upwards until a worker refuses again. A tenant that no
// worker has refused has no ceiling.
type Throttle struct {
	mutex     sync.Mutex
	underWay  int
	ceiling   int
	refusal   *api.Refusal
	refusedAt time.Time
}

// Enter counts a run as under way until Leave, or returns why it is refused.
func (t *Throttle) Enter(now time.Time) *api.Refusal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.over(now, t.underWay) {
		return t.refusal
	}
	t.underWay++
	return nil
}

func (t *Throttle) over(now time.Time, underWay int) bool {
	since := now.Sub(t.refusedAt)
	return since < throttleMemory && float64(underWay) >= float64(t.ceiling+1)*(1+throttleGrowth*since.Seconds())
}

// Adopt is Enter for a run that may be under way already, through another gateway. It brings its place with it.
func (t *Throttle) Adopt() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.underWay, t.ceiling = t.underWay+1, t.ceiling+1
}

// Readmit judges an adopted run that has turned out to be new. It must Leave even if it is refused.
func (t *Throttle) Readmit(now time.Time) *api.Refusal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ceiling--; t.over(now, t.underWay-1) {
		return t.refusal
	}
	return nil
}

// Leave ends a run that entered.
func (t *Throttle) Leave() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.underWay--
}

// Tighten notes that a worker refused one of the runs under way.
func (t *Throttle) Tighten(now time.Time, refusal *api.Refusal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ceiling, t.refusal, t.refusedAt = t.underWay-1, refusal, now
}
