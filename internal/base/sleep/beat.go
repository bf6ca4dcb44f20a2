package sleep

import "time"

var origin = time.Now()

// ToBeat returns the time until the next multiple of period in the process's life. Loops that wait for so long wake together.
func ToBeat(period time.Duration) time.Duration { return period - time.Since(origin)%period }

// OnBeat shortens a wait of several periods so that it ends on a beat.
func OnBeat(wait, period time.Duration) time.Duration {
	const fewestPeriods = 3
	if wait < fewestPeriods*period {
		return wait
	}
	return wait - (time.Since(origin)+wait)%period
}
