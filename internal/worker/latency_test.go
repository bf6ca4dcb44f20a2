package worker

import (
	"testing"
	"time"
)

func TestLatenciesAreRecentAndByTenant(t *testing.T) {
	start := time.Unix(1000, 0)
	for us := uint64(1); us < 1e9; us = us*3/2 + 1 {
		var recent recentLatencies
		recent.add(start, "red", us)
		recent.add(start, "blue", 1e10)
		counts := recent.of(start.Add(57*time.Second), "red")
		for rounded := range counts {
			if ratio := float64(rounded) / float64(us); ratio < 0.96 || ratio > 1.04 {
				t.Errorf("%d µs became %d", us, rounded)
			}
		}
		if all, late := recent.of(start, ""), recent.of(start.Add(time.Minute), ""); len(counts) != 1 || len(all) != 2 || len(late) != 0 {
			t.Fatalf("red has %v, all have %v, and a minute later %v", counts, all, late)
		}
	}
}
