package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

const (
	// A poll is put off by pollSpacing for each one that waits, up to longestPollDelay.
	pollSpacing, longestPollDelay = 4 * time.Millisecond, 10 * time.Second
	// pollStep is how often it looks meanwhile whether the wait is still of use.
	pollStep = time.Second
)

// A pollPacer spaces the calls that ask the leader about runs whose workers are out of reach. When a zone is lost,
// those are a third of all runs. Its zero value is ready.
type pollPacer struct{ waiting atomic.Int64 }

// wait returns when a poll is due, or soon after there is news.
func (p *pollPacer) wait(ctx context.Context, hasNews func() bool) {
	waiting := p.waiting.Add(1)
	defer p.waiting.Add(-1)
	left := min(time.Duration(waiting)*pollSpacing, longestPollDelay)
	for left > 0 && !hasNews() && sleep.For(ctx, min(left, pollStep)) {
		left -= pollStep
	}
}
