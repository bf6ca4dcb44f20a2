package lifecycle

import "time"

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
