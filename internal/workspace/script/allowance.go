package script

import "time"

// An Allowance bounds the turns that a refreshing agent repeats in one attempt. Where its reads change faster than
// it thinks, it would otherwise refresh until its time limit. So it stops refreshing and submits, and repairs after that.
type Allowance struct {
	// Pass is the think and burn time of one pass over the script, and Limit the attempt's time limit.
	Pass, Limit time.Duration
	// Repeated is what the attempt has spent on turns that it had done before.
	Repeated time.Duration
	// Inherited is the time of the turns that earlier attempts did. It does not count against this one's limit.
	Inherited time.Duration
}

// Covers reports whether the agent may refresh, when the turns that it has done so far take this long.
// It may until it has paid for a second pass, and as long as repeating all those turns leaves it a tenth of its time.
func (a Allowance) Covers(done time.Duration) bool {
	return a.Repeated < a.Pass && a.Pass-a.Inherited+a.Repeated+done <= a.Limit-a.Limit/10
}

// NextAttempt starts again, after turns that take this long.
func (a *Allowance) NextAttempt(done time.Duration) { a.Repeated, a.Inherited = 0, done }

// PassTime returns the think and burn time of one pass over some steps, up to Forever.
func PassTime(steps []Step) (total time.Duration) {
	for i := range steps {
		if op := steps[i].Op; op == Think || op == Burn {
			total = min(total+milliseconds(float64(steps[i].Number)), Forever)
		}
	}
	return total
}
