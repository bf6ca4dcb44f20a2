package sleep

import (
	"iter"
	"time"
)

const firstPoll, longestPoll = 10 * time.Millisecond, 200 * time.Millisecond

// Polls yields how long to pause after each look for something, until patience runs out.
func Polls(patience time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		deadline := time.Now().Add(patience)
		for pause := firstPoll; time.Until(deadline) > 0 && yield(min(pause, time.Until(deadline))); {
			pause = min(2*pause, longestPoll)
		}
	}
}
