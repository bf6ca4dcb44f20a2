package sequencer

import (
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/consensus"
)

// A tickClock counts ticks without waking for each. A quiet sequencer would spend more on those wake-ups than on its work.
// Ticks that it planned to sleep through are made up, and any others that were missed are skipped.
type tickClock struct {
	last    time.Time
	planned int
}

// take returns how many ticks are due.
func (c *tickClock) take(now time.Time) int {
	due := int(now.Sub(c.last) / consensus.TickInterval)
	if c.last = c.last.Add(time.Duration(due) * consensus.TickInterval); due > c.planned {
		due, c.last = c.planned, now
	}
	return due
}

// plan returns how long to sleep for at most, if nothing is due before so many ticks.
func (c *tickClock) plan(now time.Time, ticks int) time.Duration {
	c.planned = ticks
	return c.last.Add(time.Duration(ticks) * consensus.TickInterval).Sub(now)
}
