package store

import (
	"testing"
	"time"
)

func TestCopiesRestOnlyWhileTheySlowStaging(t *testing.T) {
	var throttle copyThrottle
	now := time.Unix(1000, 0)
	stage := func(latency time.Duration, copying bool) (rest float32) {
		for range 600 {
			now = now.Add(100 * time.Millisecond)
			if latency > 0 {
				throttle.observe(now, latency)
			}
			if copying {
				rest = throttle.notePage(now)
			}
		}
		return rest
	}
	for _, step := range []struct {
		latency     time.Duration
		copying     bool
		least, most float32
	}{
		{0, true, 0, 0},
		{4 * time.Millisecond, false, 0, 0},
		{4 * time.Millisecond, true, 0, 0.1},
		{5 * time.Millisecond, true, 1, 2},
		{time.Second, true, mostRest, mostRest},
		{0, true, 0, 0},
		{20 * time.Millisecond, false, 0, 0},
		{20 * time.Millisecond, true, 0, 0.1},
	} {
		if rest := stage(step.latency, step.copying); rest < step.least || rest > step.most {
			t.Fatalf("at %+v copies rest %v times as long as they work", step, rest)
		}
	}
}
