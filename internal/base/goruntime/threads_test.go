package goruntime

import (
	"testing"
	"time"
)

func TestAProcessRestsSlowlyAndWakesAtOnce(t *testing.T) {
	var idle idleness
	for _, step := range []struct {
		what      string
		looks     int
		cpu       time.Duration
		lateWaits uint64
		rests     bool
	}{
		{"a lull", idleLooks - 1, time.Millisecond, 0, false},
		{"idle", 1, time.Millisecond, 0, true},
		{"work comes", 1, lookEvery / 2, 0, false},
		{"idle again", 50, time.Millisecond, 1, true},
		{"goroutines wait though little is used", 1, time.Millisecond, 20, false},
	} {
		for range step.looks {
			idle.look(reading{}, reading{time.Time{}.Add(lookEvery), step.cpu, 100, step.lateWaits})
		}
		if idle.rests() != step.rests {
			t.Errorf("%s: it rests: %v", step.what, idle.rests())
		}
	}
}
