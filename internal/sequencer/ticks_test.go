package sequencer

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/consensus"
)

func TestOnlyTheTicksThatWereSleptThroughAreMadeUp(t *testing.T) {
	const tick = consensus.TickInterval
	now := time.Unix(1000, 0)
	clock := tickClock{last: now}
	for _, step := range []struct {
		name         string
		planned      int
		sleep, slept time.Duration
		want         int
	}{
		{"on time", 5, 5 * tick, 5 * tick, 5},
		{"woken early", 5, 5 * tick, tick * 5 / 2, 2},
		{"the half tick counts", 3, tick * 5 / 2, tick * 5 / 2, 3},
		{"paused", 5, 5 * tick, time.Minute, 5},
		{"the pause is forgotten", 1, tick, tick / 2, 0},
	} {
		sleep := clock.plan(now, step.planned)
		now = now.Add(step.slept)
		if got := clock.take(now); got != step.want || sleep != step.sleep {
			t.Errorf("%s: it planned to sleep for %v, and took %d ticks", step.name, sleep, got)
		}
	}
}
