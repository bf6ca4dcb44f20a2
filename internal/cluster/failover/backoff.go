package failover

import (
	"math/rand/v2"
	"time"
)

// A Backoff spaces the tries of one request. The zero value is ready for the first failure.
type Backoff struct{ last time.Duration }

// Next returns the pause before the next try. It doubles from shortest to longest, less a random quarter at most.
// A try that is to go to a peer draws on its retry budget, and waits for a Cooldown if that is spent. to may be nil.
func (b *Backoff) Next(to *Peer, shortest, longest time.Duration) time.Duration {
	return b.NextFrom(rand.Uint64(), to, shortest, longest)
}

// NextFrom is Next, given a random number.
func (b *Backoff) NextFrom(random uint64, to *Peer, shortest, longest time.Duration) time.Duration {
	b.last = min(max(2*b.last, shortest), longest)
	pause := b.last
	if to != nil && pause < Cooldown && !to.TakeRetry() {
		pause = Cooldown
	}
	return pause - time.Duration(random%uint64(pause/4))
}
