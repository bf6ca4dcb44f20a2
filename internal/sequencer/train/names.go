package train

import (
	"slices"
	"time"
)

// Names
//
// A failed check's output usually says where the trouble is. The runs whose files it names are probed alone, and the rest
// of their batch go back in the line with no search. Two that are named in a row may fail only together. So they share
// no check, and once one has landed the other is probed again.
//
// Names are only a guess, which a change may forge: a run still ends only by a check of its own. See journal/naming-suspects.md.

const (
	// Once a run's batches have failed fewFailures times, names come too slowly to do without screening. After mostFailures they
	// are passed over, so that a search gets somewhere.
	fewFailures, mostFailures = 3, 8
	// Names are followed while one in namesPerHit is right. They begin as if trustedHits had been.
	namesPerHit, trustedHits = 8, 4
)

// A suspicion is what failed checks have said of a run.
type suspicion struct {
	failures int
	// named says that some check's output has had one of its files.
	named bool
	// doubted says that a neighbour has landed since its last probe began.
	doubted bool
	// neighbours were named just before or after it.
	neighbours []*rider
}

// runsOf returns those of the runs in a Turn's list that are still in the train.
func (t *Train) runsOf(lead *rider, serials []uint64) (runs []*rider) {
	for _, serial := range serials {
		if serial == 0 {
			runs = append(runs, lead)
		} else if at, found := t.find(serial); found {
			runs = append(runs, t.line[at])
		}
	}
	return runs
}

func (b *batch) among(runs []*rider) []*rider {
	return slices.DeleteFunc(slices.Clone(b.runs), func(r *rider) bool { return !slices.Contains(runs, r) })
}

// blamesOnlyThoseAhead reports whether a batch's failure is likely to be that of the runs that it is on top of.
func (t *Train) blamesOnlyThoseAhead(b *batch) bool {
	lead := b.runs[0]
	named := t.runsOf(lead, lead.Named)
	return len(lead.basis) > 0 && lead.blocker != nil && t.trustsNames() && len(named) > 0 && len(b.among(named)) == 0
}

// followNames deals with a batch's failure, unless its output gives nothing to go by.
func (t *Train) followNames(now time.Duration, b *batch) bool {
	lead, failures := b.runs[0], 0
	if len(b.runs) == 1 {
		return false
	}
	all := t.runsOf(lead, lead.Named)
	named, near := b.among(all), b.among(t.runsOf(lead, lead.Near))
	for _, r := range b.runs {
		r.failures++
		r.named, failures = r.named || slices.Contains(named, r), max(failures, r.failures)
	}
	if !t.trustsNames() {
		named = nil
	}
	t.blind = len(named) == 0 || failures > fewFailures
	if failures > mostFailures || len(named) == 0 && (len(near) == 0 || len(near) == len(b.runs)) {
		return false
	}
	if t.unseat(b); len(named) == 0 {
		t.searchAmong(near)
	}
	for _, r := range named {
		t.probeAlone(r)
	}
	for i := 1; i < len(all) && len(named) > 0; i++ {
		all[i].meetNeighbour(all[i-1])
	}
	t.resume(now, b.runs)
	return true
}

func (t *Train) trustsNames() bool { return t.hits.all < namesPerHit*(t.hits.bad+trustedHits) }

func (r *rider) meetNeighbour(other *rider) {
	if other != r && !slices.Contains(r.neighbours, other) {
		r.neighbours, other.neighbours = append(r.neighbours, other), append(other.neighbours, r)
	}
}

func (t *Train) probeAlone(r *rider) {
	r.batch, r.cleared = &batch{runs: []*rider{r}, probe: true}, false
	t.probes = append(t.probes, r.batch)
}

// doubtNeighbours follows a run's leaving. If it has landed, one that fails beside it now fails on the head.
func (t *Train) doubtNeighbours(now time.Duration, r *rider, landed bool) {
	for _, other := range r.neighbours {
		other.neighbours = slices.DeleteFunc(other.neighbours, func(neighbour *rider) bool { return neighbour == r })
		if other.doubted = other.doubted || landed; landed && other.isFree() {
			t.probeAlone(other)
			t.seatAll(now, other.batch, other.batch.runs)
		}
	}
}
