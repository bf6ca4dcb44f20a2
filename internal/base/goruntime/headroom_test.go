package goruntime

import "testing"

func TestOnlyALargeAndBusyHeapGetsMoreRoom(t *testing.T) {
	const mib, seconds = 1 << 20, int64(spaceEvery / 1e9)
	for name, c := range map[string]struct {
		live, perSecond, most int64
		percent               int
	}{
		"small and busy":    {100, 600, 1 << 20, leastPercent},
		"large and quiet":   {1000, 10, 1 << 20, leastPercent},
		"large and busy":    {1000, 600, 1 << 20, 900},
		"with less memory":  {1000, 600, 4500, 400},
		"with too little":   {1000, 600, 500, leastPercent},
		"not yet collected": {0, 600, 1 << 20, leastPercent},
	} {
		before := heapUse{allocated: 7 * mib}
		now := heapUse{allocated: before.allocated + c.perSecond*seconds*mib, live: c.live * mib}
		if percent := now.percentAfter(before, c.most*mib); percent != c.percent {
			t.Errorf("%s: GOGC is %d, not %d", name, percent, c.percent)
		}
	}
}

func TestACollectionIsDueOnceAndWellBeforeTheGoal(t *testing.T) {
	var c cycle
	for i, step := range []struct {
		allocated, cycles, goal int64
		due                     bool
	}{
		{5000, 3, 1100, false},
		{5700, 3, 1100, false},
		{5800, 3, 1100, true},
		{5900, 4, 1100, false},
		{6100, 4, 1100, false},
		{6100, 4, 300, true}, // memory is short
	} {
		if c.isDue(heapUse{live: 100, allocated: step.allocated, cycles: step.cycles, goal: step.goal}) != step.due {
			t.Errorf("at step %d, due is not %v", i, step.due)
		}
	}
}
