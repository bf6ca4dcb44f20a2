package health

import "time"

// Progress times how long some work has stood still. The zero value is ready to use.
type Progress struct {
	done   uint64
	waited time.Duration
}

// Note takes a count that rises as the work goes on, some time after the last, and whether any work is left.
// A count that falls, as after a restart, is no progress.
func (p *Progress) Note(elapsed time.Duration, done uint64, left bool) {
	p.waited += elapsed
	if done > p.done || !left {
		p.waited = 0
	}
	p.done = done
}

// Wait notes that time has passed with work left, and no count to show for it.
func (p *Progress) Wait(elapsed time.Duration) { p.waited += elapsed }

// Waited returns how long work has been left with no progress.
func (p Progress) Waited() time.Duration { return p.waited }
