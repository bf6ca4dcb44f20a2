package sequencer

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/sequencer/ledger"
)

// A leader decides ahead of replication, so each flush of the ledger is a flight: its replies are held
// until it lands. A flight with a batch lands when that entry commits in this term. One without lands when
// a quorum confirms that this node still leads, and the flights before it have landed. Either proves that no
// other leader had committed anything when the calls arrived.
//
// Most calls are checks that find nothing changed. That was as true at the last landing, so they are answered as of
// then, without a flight. If this node no longer leads, the caller merely stays at an older version.
//
// Few flights are allowed, so that under overload calls queue in the ledger, where tenants are told apart.
const (
	maxFlights     = 8
	maxFlightBytes = 32 << 20
	// flightGap spaces flights while one is in the air, so that load makes batches larger and not more frequent.
	flightGap = time.Millisecond
)

// term is one spell of leadership.
type term struct {
	number    uint64
	leader    *ledger.Leader
	encoder   *encoder
	flights   []flight
	bytes     int
	flushedAt time.Time
	landed    position // of the last reply that a flight carried; zero before the first
}

// A position is what a response says about the ledger as a whole.
type position struct{ index, head, configEpoch uint64 }

type flight struct {
	index    uint64 // of its batch, or else of the entry before it
	ticket   uint64 // for a flight with no batch
	bytes    int
	replies  []ledger.Reply
	snapshot *capture // the state as of index, if a snapshot was due
}

func (c *Core) flush(now time.Time) {
	t := c.term
	// The clock may have been set back, and that must not hold up flights.
	if !t.leader.Pending() || !c.group.CanPropose() || len(t.flights) >= maxFlights || t.bytes >= maxFlightBytes ||
		len(t.flights) > 0 && now.Sub(t.flushedAt).Abs() < flightGap {
		return
	}
	batch, replies := t.leader.Flush(c.group.Last() + 1)
	if replies = slices.DeleteFunc(replies, c.answerEarly); batch == nil && len(replies) == 0 {
		return
	}
	next := flight{replies: replies}
	if batch == nil {
		next.ticket = c.group.Confirm()
	} else {
		data := t.encoder.finish(batch)
		c.group.Propose(data)
		next.bytes = len(data)
		c.snapshot.logged += logCost(data)
		next.snapshot = c.captureIfDue(c.group.Last())
	}
	next.index = c.group.Last()
	t.flights, t.bytes, t.flushedAt = append(t.flights, next), t.bytes+next.bytes, now
}

// answerEarly sends a reply that needs no flight, and reports whether it did.
func (c *Core) answerEarly(reply ledger.Reply) bool {
	at := c.term.landed
	if !reply.Timeless || at == (position{}) {
		return false
	}
	reply.Response.Index, reply.Response.Head, reply.Response.ConfigEpoch = at.index, at.head, at.configEpoch
	c.replies = append(c.replies, reply)
	return true
}

// settle lands the flights that it can, or gives up a term that has ended.
func (c *Core) settle() {
	t := c.term
	if t == nil {
		return
	}
	number, committed := c.group.Leading()
	if number != t.number {
		c.depose()
		return
	}
	for len(t.flights) > 0 && t.flights[0].index <= committed && t.flights[0].ticket <= c.group.Confirmed() {
		landed := t.flights[0]
		t.flights[0] = flight{}
		t.flights, t.bytes = t.flights[1:], t.bytes-landed.bytes
		c.replies = append(c.replies, landed.replies...)
		if len(landed.replies) > 0 {
			last := landed.replies[len(landed.replies)-1].Response
			t.landed = position{last.Index, last.Head, last.ConfigEpoch}
		}
		if landed.snapshot != nil {
			c.snapshot.captured = landed.snapshot
		}
	}
}

// depose refuses every open call, and drops the state, which holds verdicts that may never commit.
func (c *Core) depose() {
	for _, lost := range c.term.flights {
		for _, reply := range lost.replies {
			c.refuse(reply.To)
		}
		if lost.snapshot != nil {
			c.snapshot.underWay = false
		}
	}
	for _, reply := range c.term.leader.Depose() {
		c.refuse(reply.To)
	}
	c.term, c.replica = nil, replica{}
	c.group.SetPrepared(false)
}
