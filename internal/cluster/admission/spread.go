package admission

import "time"

// BehindFor is how long a worker's word that it is behind holds, unless it answers again.
const BehindFor = time.Second

// A Target is what a gateway knows of a worker.
type Target struct {
	// Runs counts those that the gateway has under way there.
	Cores, Runs int
	byTenant    map[string]int
	behindUntil time.Time
}

// Add counts a run as under way.
func (t *Target) Add(tenant string) {
	if t.byTenant == nil {
		t.byTenant = map[string]int{}
	}
	t.Runs++
	t.byTenant[tenant]++
}

// Release ends a run, whose answer said whether the worker is behind.
func (t *Target) Release(now time.Time, tenant string, behind bool) {
	t.Runs--
	t.byTenant[tenant]--
	if t.behindUntil = now; behind {
		t.behindUntil = now.Add(BehindFor)
	}
}

// Behind reports whether new runs have to wait at the worker, or would be slow there.
func (t *Target) Behind(now time.Time) bool { return now.Before(t.behindUntil) }

// Spread returns which of some workers gets a tenant's next run, or -1. target returns nil for one that cannot.
//
// Workers share themselves out among the tenants that they see, so a tenant should be present everywhere. Each
// therefore goes round the workers by a cursor of its own, and of the next two takes the one that is not behind, or
// else the one where it has less under way for each core. That steers runs away from a slow worker. But a tenant with
// several runs on one and none on the other takes the other, or a flood would have that to itself.
func Spread(now time.Time, tenant string, cursor, workers int, target func(int) *Target) int {
	var first *Target
	chosen := -1
	for step := range workers {
		i := (cursor + step) % workers
		switch next := target(i); {
		case next == nil:
		case first == nil:
			first, chosen = next, i
		case next.beats(first, tenant, now):
			return i
		default:
			return chosen
		}
	}
	return chosen
}

func (t *Target) beats(other *Target, tenant string, now time.Time) bool {
	here, there := t.byTenant[tenant], other.byTenant[tenant]
	if lopsided := min(here, there) == 0 && here+there > 1; t.Behind(now) != other.Behind(now) && !lopsided {
		return other.Behind(now)
	}
	return here*other.Cores < there*t.Cores
}
