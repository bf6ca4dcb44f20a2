package tune

import "testing"

func TestProcessorsAreGivenUpSlowlyAndTakenAtOnce(t *testing.T) {
	f := fit{least: 2, most: 16, processors: 16}
	for _, step := range []struct {
		what  string
		looks int
		used  float64
		late  bool
		want  int
	}{
		{"idle", 50, 0.01, false, 16},
		{"a light load that has only begun", steadyLooks - 1, 0.5, false, 16},
		{"a steady light load", 1, 0.5, false, 2},
		{"its processors are full", 1, 2, false, 3},
		{"those are full too", 1, 3, false, 5},
		{"a lull", steadyLooks - 2, 0.5, false, 5},
		{"a peak at the lull's end", 1, 2.5, false, 5},
		{"the lull again", 1, 0.5, false, 4},
		{"goroutines wait though little is used, as on a crowded machine", 1, 0.5, true, 16},
		{"a heavy load", 50, 15, false, 16},
		{"a steady light load again", steadyLooks, 0.5, false, 2},
		{"idle again", 1, 0.01, false, 16},
	} {
		for range step.looks {
			f.next(step.used, step.late)
		}
		if f.processors != step.want {
			t.Errorf("%s: %d processors, not %d", step.what, f.processors, step.want)
		}
	}
}
