package fairness

import (
	"slices"
	"time"
)

// leastUse is the floor on goodput. A share is a part of what is delivered, so without it a cluster could keep the
// promise by delivering nothing. It is low, since runs that sleep in every sandbox leave both resources nearly idle.
const leastUse = 0.05

// idleness returns what a saturated window delivered if that was under the floor in both resources, and otherwise nil.
// The floor is a part of the demand, or of the capacity if that is less. Faults that waive the mean pace waive it too.
func (b *books) idleness(start int) *Portion {
	end := start + windowTicks
	if waivesMeanPace(b.Faults, start) || slices.Contains(b.stopped[start:end], true) {
		return nil
	}
	if got := b.cpu.delivered.in(start, end); got > negligible && got >= Promised*b.cpu.floor(start) {
		return nil
	}
	got, owed := b.commits.delivered.in(start, end), b.commits.floor(start)
	if got+1 >= Promised*owed {
		return nil
	}
	return &Portion{
		Resource: Commits, StartS: (time.Duration(start) * tick).Seconds(),
		Demand: b.commits.demand(start, end), Share: owed, Got: got, Ratio: (got + 1) / owed,
	}
}

func (l *ledger) floor(start int) float64 {
	demand := l.demand(start, start+windowTicks)
	if l.capacity < negligible {
		return leastUse * demand
	}
	return leastUse * min(demand, l.capacity)
}

// setCapacities takes those of the trial, or else each resource's best window.
func (b *books) setCapacities() {
	if b.Capacity.known() {
		b.cpu.capacity, b.commits.capacity = b.Capacity.Cores*Window.Seconds(), b.Capacity.Commits*Window.Seconds()
		return
	}
	for _, l := range []*ledger{b.commits, b.cpu} {
		for end := windowTicks; end < len(l.delivered.amounts); end++ {
			l.capacity = max(l.capacity, l.delivered.in(end-windowTicks, end))
		}
	}
}

func (c Capacity) known() bool { return c.Cores > 0 && c.Commits > 0 }
