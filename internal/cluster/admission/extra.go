package admission

// Extra turns
//
// A run waits for cores or memory on the guess that its tenant's runs will end soon, and that it is like them. Once the
// youngest of those has lasted a while, that is in doubt: they may compute for an hour, or wait for the very run that
// they keep out. So one more starts. It is the newest, which is the least likely to belong to the same batch, and then
// the oldest in turn. One that ends soon leaves no trace, and each that lasts makes the next wait longer.
// See journal/a-queue-for-each-resource.md.

// An extra turn comes when the youngest run has lasted extraTicks, and as long again for each extra run that is going.
const extraTicks = 20

// extras is a queue's account of its extra turns.
type extras struct {
	going int
	// untried says that a run has arrived, or an extra one has left, since the newest last had a turn.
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
	if c.ticks-youngest.placedAt < (1+q.extras.going)*extraTicks {
		return
	}
	if !c.hasPlace(q) || !c.isOpen(starts, q.line) || c.excessCalls(q) > 0 {
		return
	}
	newest := !youngest.extra.overtook && (len(q.attempts) == 0 || !q.attempts[0].urgent)
	if !c.hasMemory(q) {
		fits, last := c.fitsBesideSleepers(q)
		// A backlog must not use up the last of the memory, or the run that it waits for would find none.
		if !fits || last && !q.extras.untried {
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
		t.queue.extras.going--
		t.queue.extras.untried = true
	}
	t.extra = extraTurn{}
}
