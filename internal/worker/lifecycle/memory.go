package lifecycle

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

const (
	// memoryPatience is how long one session may wait for the worker's memory in all. Whoever has that may be waiting
	// for this run, as for a message, so the wait needs an end.
	memoryPatience = 30 * time.Second
	memoryPoll     = 100 * time.Millisecond
)

// awaitMemory is branch.Options.AwaitMemory. The time that it takes is not the agent's.
func (s *session) awaitMemory() bool {
	if s.memoryPolls.Add(1) > int64(memoryPatience/memoryPoll) {
		return false
	}
	defer s.watch.pause()()
	defer s.waitedSince(s.host.Clock.Now())
	return s.machine.ScriptClock(s.ctx).Sleep(memoryPoll) == nil
}

// borrowInTurn is borrow for a session that has yet to start its agent. It waits as it would for a slot, unless others
// may be waiting for it.
func (s *session) borrowInTurn(bytes int64) error {
	defer s.reportWait()()
	for {
		err := s.borrow(bytes)
		if err == nil || !s.host.Memory.For(s.spec.Tenant).CouldHold(bytes) || !s.awaitMemory() {
			return err
		}
		if !s.attempt.Load().holds() && !s.Arriving() {
			s.memoryPolls.Store(0)
		}
	}
}

// A loan is the memory for a saved branch, which is held both as it is and encoded.
type loan struct {
	share memorypool.Share
	// besides is the size of what goes with the branch.
	besides int64
	taken   int64
	// couldFit says that it was refused only because others have the memory now.
	couldFit bool
}

func (l *loan) take(size int64) error {
	bytes := 2 * (size + l.besides)
	err := l.share.Take(bytes)
	if l.couldFit = err != nil && l.share.CouldHold(bytes); err == nil {
		l.taken += bytes
	}
	return err
}

// takeForBranch is take, within the limit on one saved branch.
func (l *loan) takeForBranch(size int64) error {
	if err := limits.Check("a snapshot's size", size, limits.SnapshotBytes); err != nil {
		return err
	}
	return l.take(size)
}

func (l *loan) repay() {
	l.share.Give(l.taken)
	l.taken = 0
}
