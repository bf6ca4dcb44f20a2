package admission

import "time"

// coresPerRun leaves room for a check that uses several cores, and for the runs that other gateways send.
const coresPerRun = 4

// Home is for a tenant whose runs are dear on a worker that has had none lately, since that must run its set-up step.
// It takes Spread's choice, and returns the worker to use in its place.
//
// Each tenant ranks the workers in an order of its own, on which all gateways agree, and fills them from the top. So the
// workers that it uses are those that it used last time, and nobody has to be told what each has kept. A worker is
// passed over if it is behind, if the tenant has a run there for every few cores, or if it has that many more runs of
// anyone's than Spread's choice. So a tenant that is busy, or meets a busy cluster, is spread like any other.
func Home(now time.Time, tenant string, spread, workers int, target func(int) *Target, rank func(int) uint64) int {
	usual := target(spread)
	if usual == nil || !usual.hasRoom(tenant, usual) {
		return spread
	}
	chosen, highest := spread, uint64(0)
	for i := range workers {
		if score := rank(i); score > highest {
			if t := target(i); t != nil && !t.Behind(now) && t.hasRoom(tenant, usual) {
				chosen, highest = i, score
			}
		}
	}
	return chosen
}

func (t *Target) hasRoom(tenant string, usual *Target) bool {
	room := max(1, t.Cores/coresPerRun)
	return t.byTenant[tenant] < room && (t.Runs-room)*usual.Cores < usual.Runs*t.Cores
}
