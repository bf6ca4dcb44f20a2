package admission

import "slices"

// Tentative attempts
//
// A run that waits for memory may be far smaller than its tenant's others, and they may be polling for its work. Only
// starting it can tell. So one that may be repeated starts in some of what is free, and claims none. If it outgrows that,
// or others need it, the attempt is dropped, and the run waits for its turn. That happens to a run once at most.
// See journal/tentative-attempts.md.

// tentatives is a queue's account of them.
type tentatives struct {
	going []*Ticket
	// failed is how many have been dropped since memory was last to spare.
	failed int
	// Runs that have been offered: in all, when the last tentative attempt began, and when the last began that failed.
	offered, atStart, atFailure int
	lookedAt                    int // a tick
}

// claiming returns how many of a queue's attempts claim memory. If it has any attempts, one does.
func (q *queue) claiming() int { return q.placed - len(q.tentatives.going) }

// startTentative is called when an extra turn lacks only memory.
//
// A dropped attempt is wasted, and a batch is likely to be all alike. So only a new arrival with a command of its own
// starts at once. The rest must see none of their tenant's runs start for a while, which doubles with each failure.
func (c *Controller) startTentative(q *queue, youngest *Ticket) {
	m, s := &q.line.memory, &q.tentatives
	taken := c.claimedByOthers(q.line) + m.all.bytes
	// It is tried only once, so it gets all that it could take without an eviction. If one comes, it goes first.
	room := evictionPart*c.memory.total - taken
	if room < smallBytes/2 || m.grown.count < float64(q.claiming()) || s.lookedAt == c.ticks {
		return
	}
	s.lookedAt = c.ticks
	next, found := q.likeliestSmall()
	promising := next.unlike && s.offered > s.atFailure
	if !found || !promising && (c.ticks-youngest.placedAt)>>s.failed < usualWait {
		return
	}
	c.queued, s.atStart = c.queued-1, s.offered
	t := next.attempt
	if t != nil {
		q.attempts = slices.DeleteFunc(q.attempts, func(other *Ticket) bool { return other == t })
	} else {
		q.lane(next.offer).remove(next.offer)
		t = c.newTicket(q, next.offer)
	}
	t.room, t.extra, s.going = room, extraTurn{taken: true}, append(s.going, t)
	q.extras.going++
	if next.offer != nil {
		t.start(next.offer)
	} else {
		t.place()
		t.placed()
	}
}

// A candidate is a run that waits, as an offer or as an attempt.
type candidate struct {
	offer   *Offer
	attempt *Ticket
	arrived int
	unlike  bool // no run that has a place has its command
}

// likeliestSmall returns the newest run that may start tentatively, of those with a command of their own if there are any.
func (q *queue) likeliestSmall() (best candidate, found bool) {
	placed := map[uint64]bool{}
	for e := q.running.Front(); e != nil; e = e.Next() {
		placed[e.Value.(*Ticket).command] = true
	}
	consider := func(next candidate) {
		if !found || next.unlike && !best.unlike || next.unlike == best.unlike && next.arrived >= best.arrived {
			best, found = next, true
		}
	}
	for _, t := range q.attempts {
		if t.repeatable && !t.outgrew && !t.urgent {
			consider(candidate{attempt: t, arrived: t.arrived, unlike: !placed[t.command]})
		}
	}
	for _, from := range []*lane{&q.background, &q.stored, &q.foreground} {
		for _, offer := range from.offers {
			if offer.Repeatable {
				consider(candidate{offer: offer, arrived: offer.arrived, unlike: !placed[offer.Command]})
			}
		}
	}
	return best, found
}

// confirmTentatives gives memory that has come free to the attempts that run without any, oldest first.
func (c *Controller) confirmTentatives(q *queue) {
	s := &q.tentatives
	for len(s.going) > 0 && (q.claiming() == 0 || c.hasMemory(q)) {
		s.going[0].confirm()
	}
	if s.failed > 0 && q.len() == 0 && (q.placed == 0 || c.hasMemory(q)) {
		s.failed = 0
	}
}

// confirm makes an attempt one like any other.
func (t *Ticket) confirm() {
	if s := &t.queue.tentatives; t.room > 0 {
		t.room, s.going = 0, slices.DeleteFunc(s.going, func(other *Ticket) bool { return other == t })
		t.controller.updateClaim(t.line)
	}
}

// Room returns how many bytes the run's sandbox must be confined to for now, or zero if only its own limit binds it.
func (t *Ticket) Room() uint64 {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return uint64(t.room)
}

// Outgrew says that the attempt was dropped since it could not stay in its Room.
func (t *Ticket) Outgrew() {
	t.update(func() {
		s := &t.queue.tentatives
		t.outgrew, s.failed, s.atFailure = true, s.failed+1, s.atStart
	})
}
