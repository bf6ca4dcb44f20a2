package ledger

// scannedEachStep bounds the waiting runs that one pass of the timers looks at. With more, a scan takes several steps.
const scannedEachStep = 2048

// A scan goes through the waiting runs again and again. Runs come and go meanwhile, so a long one may miss a few.
type scan struct{ at int }

// next returns the runs for this step, and whether the scan ends with them.
func (s *scan) next(waiting []*run) (part []*run, ends bool) {
	part = waiting[min(s.at, len(waiting)):]
	if ends = len(part) <= scannedEachStep; ends {
		s.at = 0
		return part, true
	}
	s.at += scannedEachStep
	return part[:scannedEachStep], false
}

// A total is a sum over the waiting runs, as of the last scan that ended.
type total[T any] struct {
	scan
	// growing is the sum of the scan that is under way.
	growing, last T
}

// complete ends a scan.
func (t *total[T]) complete() {
	var zero T
	t.last, t.growing = t.growing, zero
}

// waiterScans has all that the timers do for each waiting run.
type waiterScans struct {
	slowCommits total[int]
	claims      total[map[*tenant]claim]
	makeWay     scan
}
