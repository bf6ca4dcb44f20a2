package sleep

import "time"

var origin = time.Now()

// ToBeat returns the time until the next multiple of period in the process's life. Loops that wait for so long wake together.
func ToBeat(period time.Duration) time.Duration { return period - time.Since(origin)%period }
