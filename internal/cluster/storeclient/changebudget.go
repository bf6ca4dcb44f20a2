package storeclient

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// tagsPerCall is about how many tags cost a worker and a store as much as one call does.
	tagsPerCall = 256
	// savedTags bounds what a budget saves up, and is what it starts with.
	savedTags = 1 << 18
	// askTimeout is when a request for changes counts as lost.
	askTimeout = 250 * time.Millisecond
)

// A changeBudget decides when a cache asks what has changed. If every worker heard of every change, the cost would grow
// with workers times commits. So a cache hears only as much as the calls that it could save would cost. It also
// has one request out at a time, since those that overlap bring the same changes, and slow stores would send the most.
// journal/forty-thousand-a-second.md has the trial.
type changeBudget struct {
	spent int       // tags, less those that were earned
	asked time.Time // zero once that request is answered
}

// earn is for a read that the cache answered, or might have with later news.
func (b *changeBudget) earn() { b.spent = max(b.spent-tagsPerCall, 0) }

func (b *changeBudget) isSpent() bool { return b.spent >= savedTags }

// ask reports whether a request may ask for changes, and if so counts it as sent.
func (b *changeBudget) ask(now time.Time) bool {
	if b.isSpent() || now.Sub(b.asked) < askTimeout {
		return false
	}
	b.asked = now
	return true
}

// pay is for a reply. A shard's cursor goes both ways, and so costs as much as two tags.
func (b *changeBudget) pay(changes *pb.PathChanges) {
	b.spent += len(changes.Tags) + 2*len(changes.Through)
	b.asked = time.Time{}
}
