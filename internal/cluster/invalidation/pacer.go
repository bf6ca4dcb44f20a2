package invalidation

import (
	"maps"
	"slices"
)

// In one round a worker hears of leastPace stale attempts, or of one in paceRounds of all that it has if that is more.
// journal/hot-things.md has the trial.
const leastPace, paceRounds = 4, 32

// A Pacer spreads a storm of one worker's invalidations over paceRounds rounds at most. A change to a popular file dooms
// a third of all attempts, and if each were told at once, their sandboxes would restart in the same moment and
// hold up every other run. The oldest runs go first: they have waited longest, and others may wait for them.
//
// Its zero value is ready. It is not safe for concurrent use.
type Pacer struct {
	stale      map[uint64]bool // by serial
	pace, told int             // in this round
}

// Add notes that a run's attempt is stale.
func (p *Pacer) Add(serial uint64) {
	if p.stale == nil {
		p.stale = map[uint64]bool{}
	}
	p.stale[serial] = true
}

// Drop undoes Add.
func (p *Pacer) Drop(serial uint64) { delete(p.stale, serial) }

// NextRound starts a round. The pace does not fall until the storm is over.
func (p *Pacer) NextRound() {
	if p.told = 0; len(p.stale) == 0 {
		p.pace = 0
	}
}

// Take returns the runs to tell now. attempts is how many the worker has, stale or not.
func (p *Pacer) Take(attempts int) []uint64 {
	p.pace = max(p.pace, leastPace, (attempts+paceRounds-1)/paceRounds)
	if len(p.stale) == 0 || p.told == p.pace {
		return nil
	}
	due := slices.Sorted(maps.Keys(p.stale))
	due = due[:min(len(due), p.pace-p.told)]
	for _, serial := range due {
		p.Drop(serial)
	}
	p.told += len(due)
	return due
}
