package batching

import (
	"sync"
	"time"
)

const (
	// MaxSlack is the longest that a call waits for others to share a batch with.
	MaxSlack = 20 * time.Millisecond
	// A job may wait for one part in slackShare of its time, and may save up for a few calls in a row.
	slackShare, maxSaved = 100, 3 * MaxSlack
)

// A SlackBudget is a token bucket of the time for which one job's calls may be deferred. A short job gets next to none,
// and a long one loses at most a hundredth of its time. It is safe for concurrent use.
type SlackBudget struct {
	mutex sync.Mutex
	saved time.Duration
	at    time.Time
}

// Slack returns what a job of some length earns for one call.
func Slack(length time.Duration) time.Duration { return min(max(length, 0)/slackShare, MaxSlack) }

// Start begins the job.
func (b *SlackBudget) Start(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.at = now
}

// Take returns the slack of a call, and counts all of it as spent.
func (b *SlackBudget) Take(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.saved = min(b.saved+max(now.Sub(b.at), 0)/slackShare, maxSaved)
	b.at = now
	// Half is kept, since a call with none would cut short the batch that it joins.
	slack := min(b.saved/2, MaxSlack)
	b.saved -= slack
	return slack
}
