package admission

import "slices"

// Blocked says that one of the run's calls waits for a shard that is out of reach, until a matching Unblocked.
// Such a run puts no load on the cluster, so it holds back none of its tenant's others.
func (t *Ticket) Blocked() { t.update(func() { t.blocked++ }) }

// Unblocked follows Blocked.
func (t *Ticket) Unblocked() { t.update(func() { t.blocked-- }) }

// StepAside lets others have the place of a blocked run that cannot be stopped, until back is called. Its memory still counts.
func (t *Ticket) StepAside() (back func()) {
	t.update(func() { t.aside++ })
	return func() { t.update(func() { t.aside-- }) }
}

// TrySecond is for a run that has a sandbox, and wants another beside it. It returns nil if memory is short. One run of each
// tenant may always have one, since none may free its memory without.
func (t *Ticket) TrySecond() (done func()) {
	t.update(func() {
		c, q := t.controller, t.queue
		if total := c.memory.total; q.second == 0 || total == 0 || c.claimedByOthers(q.line)+c.claim(q.line, q.second+1) <= memoryLimit*total {
			q.second++
			done = func() { t.update(func() { q.second-- }) }
		}
	})
	return done
}

// PlaceWanted reports whether some run waits for a place of this one's kind, or for memory.
func (t *Ticket) PlaceWanted() bool {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return t.hasPlace && slices.ContainsFunc(c.active, func(l *line) bool {
		q := &l.queues[t.queue.kind]
		return q.len() > 0 && !c.hasRoom(q)
	})
}
