package goruntime

import (
	"testing"
	"time"
)

func TestProcessorsAreGivenUpSlowlyAndTakenAtOnce(t *testing.T) {
	f := fit{most: 16, processors: 16}
	for _, step := range []struct {
		what      string
		looks     int
		cores     float64
		lateWaits uint64
		want      int
	}{
		{"a lull", steadyLooks - 1, 0.01, 0, 16},
		{"idle", 1, 0.01, 0, 1},
		{"a light load, with a rare long wait", 50, 0.4, 1, 1},
		{"a little more", 1, 0.7, 0, 2},
		{"its processors are full", 1, 1.9, 0, 16},
		{"a load that may pass", steadyLooks - 2, 1.9, 0, 16},
		{"a peak at its end", 1, 2.9, 0, 16},
		{"a steady load", 1, 1.9, 0, 6},
		{"idle again", steadyLooks, 0.01, 0, 1},
		{"goroutines wait though little is used", 1, 0.01, 20, 16},
		{"a heavy load", 50, 12, 0, 16},
	} {
		for range step.looks {
			f.look(reading{}, reading{time.Time{}.Add(lookEvery), time.Duration(step.cores * float64(lookEvery)), 100, step.lateWaits})
		}
		if f.processors != step.want {
			t.Errorf("%s: %d processors, not %d", step.what, f.processors, step.want)
		}
	}
}
