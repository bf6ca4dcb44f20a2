package admission

// Extra turns
//
// A run waits for cores or memory on the guess that its tenant's runs will end soon, and that it is like them. Once the
// youngest of those has lasted a while, that is in doubt: they may compute for an hour, or wait for the very run that
// they keep out. So one more starts. The newest goes soon, since it may not belong to the same batch. If it lasts too,
// the rest are taken for a batch, and start seldom and in order. Under steady arrivals, newest and oldest alternate.
// See journal/a-queue-for-each-resource.md.

// An extra turn comes when the youngest run has lasted some time. For a new arrival, that is extraTicks, and as long again
// for each extra run that is going. For a batch, it is batchTicks for each thread too many.
// Where a tenant's share is less than a core, that time is counted at its share. Or else every tenant of a crowd would
// have a turn each second, whatever its weight, just because the worker is full.
const extraTicks, batchTicks = 20, 40

// extras is a queue's account of its extra turns.
type extras struct {
	going int
	// untried says that a run has arrived, or an extra one has proved short, since the newest last had a turn.
	untried bool
}

// An extraTurn says whether an attempt began in one, and whether it passed others.
type extraTurn struct{ taken, overtook bool }

// startExtra gives a queue an extra turn, if one is due.
func (c *Controller) startExtra(q *queue) {
	if q.len() == 0 || q.placed == 0 {
		return
	}
	youngest := q.running.Back().Value.(*Ticket)
	wait := (1 + q.extras.going) * extraTicks
	if !q.extras.untried {
		wait = max(c.excess(q), 1) * batchTicks
	}
	if q.computing > 0 {
		wait = max(wait, int(float64(wait)*c.currentTurns().computingWeight/q.line.weight/float64(c.cores)))
	}
	if c.ticks-youngest.placedAt < wait {
		return
	}
	if !c.hasPlace(q) || !c.isOpen(starts, q.line) || c.excessCalls(q) > 0 || c.fillsWaitingRoom(q.line) {
		return
	} else if q.computing == 0 && c.hasMemory(q) { // only other tenants' turns keep it waiting
		return
	}
	newest := q.extras.untried && !youngest.extra.overtook && (len(q.attempts) == 0 || !q.attempts[0].urgent)
	switch {
	case c.hasMemory(q):
	case c.newestMayBeTheSender(q):
		newest = true
	default:
		fits, last := c.fitsBesideSleepers(q)
		// A backlog must not use up the last of the memory, or the run that it waits for would find none.
		if !fits || last && !q.extras.untried {
			c.startTentative(q, youngest)
			return
		}
		newest = newest || last
	}
	turn := extraTurn{taken: true}
	if newest {
		turn.overtook, q.extras.untried = q.len() > 1, false
	}
	q.extras.going++
	c.startTurn(q, newest).extra = turn
}

// endExtra is called as an attempt leaves its place.
func (t *Ticket) endExtra() {
	if t.extra.taken {
		e := &t.queue.extras
		e.going--
		e.untried = e.untried || t.controller.ticks-t.placedAt < extraTicks
	}
	t.extra = extraTurn{}
}
