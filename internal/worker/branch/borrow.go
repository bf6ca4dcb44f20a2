package branch

import (
	"errors"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// What a branch takes from its worker
//
// Each branch may hold a little memory for nothing, and borrows the rest from the tenant's share. When the
// share refuses, written files spill and fetched content is let go, which costs only time. What has to be
// in memory, such as a draft, a message or a large reply, waits for a while, and then fails with ENOMEM.
const (
	freeMemory = 1 << 20
	borrowStep = 1 << 20
	// Names cannot be let go, so they have an allowance of their own. Each takes entryBytes besides its path.
	freeNames, entryBytes = 4 << 20, 320
	// slowestParse bounds the CPU time that one byte is charged, since the clock also counts waiting for a CPU.
	slowestParse = 50 * time.Nanosecond
)

// HeldBytes is about how much of the worker's memory a branch takes, borrowed or not.
func HeldBytes(b *Branch) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.space.heldBesideNames() + b.space.names
}

func (s *space) heldBesideNames() int64 {
	return s.memory + s.drafts - s.unfetched - s.sharedBytes + s.copiedBytes + s.retained + s.values + s.searches + s.dropped + s.waiting
}

// owing returns what the branch must have borrowed to hold more bytes besides what it holds.
func (s *space) owing(more int64) int64 {
	held := s.heldBesideNames() + max(0, s.names-freeNames)
	return (max(0, held+more-freeMemory) + borrowStep - 1) / borrowStep * borrowStep
}

// afford borrows what it takes to hold more bytes, until the current call ends.
func (s *space) afford(more int64) error {
	lacking := max(0, s.owing(more)-s.borrowed)
	err := s.share.Take(lacking)
	if err == nil {
		s.borrowed += lacking
	}
	return err
}

// need is afford for what has to be in memory, and waits for other branches to give some back.
// One that has a loan itself does not wait, or branches that each had a part of the pool would wait for each other.
func (s *space) need(more int64) error {
	for {
		err := s.afford(more)
		hasLoan := s.borrowed+s.sharedBytes > 0
		if err == nil || hasLoan || !s.share.CouldHold(s.owing(more)) || s.await == nil || !s.await() {
			return err
		}
	}
}

// shareBase has the pool count a draft's base in place of the branch, since other branches' drafts have much the same memory.
func (s *space) shareBase(draft *merge.Draft) {
	if draft.Base().Len() <= freeMemory || !s.share.Crowded() {
		return
	}
	if s.shared == nil {
		s.shared = map[*merge.Draft]bool{}
	}
	s.share.HoldRope(draft.Base())
	s.shared[draft], s.sharedBytes = true, s.sharedBytes+draft.Base().Len()
}

// dropBase undoes shareBase and affordCopy, if those did anything.
func (s *space) dropBase(draft *merge.Draft) {
	s.copiedBytes -= s.copied[draft]
	delete(s.copied, draft)
	if s.shared[draft] {
		delete(s.shared, draft)
		s.sharedBytes -= draft.Base().Len()
		s.share.DropRope(draft.Base())
	}
}

// affordCopy has the branch pay for a draft that is about to copy its base, which it then holds twice.
func (s *space) affordCopy(draft *merge.Draft) error {
	size := draft.Base().Len()
	if s.copied[draft] == size {
		return nil
	}
	if err := s.afford(size); err != nil {
		return err
	}
	if s.copied == nil {
		s.copied = map[*merge.Draft]int64{}
	}
	s.copied[draft], s.copiedBytes = size, s.copiedBytes+size
	return nil
}

// repay gives back what the branch has borrowed and does not hold.
func (s *space) repay() {
	spare := max(0, s.borrowed-s.owing(0))
	s.share.Give(spare)
	s.borrowed -= spare
}

// keepLoan keeps other calls from using or repaying what the current one has borrowed. It returns how much that is.
func (s *space) keepLoan() int64 {
	kept := max(0, s.borrowed-s.owing(0))
	s.waiting += kept
	return kept
}

// parse does some work on text once there is memory for it, and charges its CPU time. The work must wait for nothing.
// The error is ENOMEM if the worker could never hold it.
func (b *Branch) parse(cost merge.Cost, work func()) error {
	if cost.Memory > freeMemory {
		done, err := b.space.share.Work(b.ctx, cost.Memory)
		if err != nil {
			return err
		}
		defer done()
	}
	start := b.world.Now()
	if work(); b.options.Charge != nil {
		b.options.Charge(min(b.world.Now().Sub(start), time.Duration(cost.Text)*slowestParse))
	}
	return nil
}

// parseIfItFits is parse for work that can be done without, as a merge can.
func (b *Branch) parseIfItFits(cost merge.Cost, work func()) error {
	if err := b.parse(cost, work); !errors.Is(err, syscall.ENOMEM) {
		return err
	}
	return nil
}

// MergeFiles is merge.Files. Files that are too large to parse do not merge. It needs no lock.
func (b *Branch) MergeFiles(rule merge.Rule, base, ours, theirs []byte) (merged []byte, merges bool, err error) {
	err = b.parseIfItFits(merge.CostOf(rule, base, ours, theirs), func() {
		result, conflict := merge.Files(rule, base, ours, theirs)
		merged, merges = result, conflict == nil
	})
	return merged, merges, err
}

// affordNames is afford for entries that are about to be added.
func (s *space) affordNames(more int64) error {
	if s.names+more <= freeNames {
		return nil
	}
	return s.afford(more)
}
