package sequencer

import (
	"time"

	"github.com/branchyard/branchyard/internal/ledger"
)

// A leader decides ahead of replication, so each flush of the ledger is a flight: its replies are held
// until it lands. A flight with a batch lands when that entry commits in this term. One without lands when
// a quorum confirms that this node still leads, and the flights before it have landed. Either proves that no
// other leader had committed anything when the calls arrived.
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
	flights   []flight
	bytes     int
	flushedAt time.Time
}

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
	if batch == nil && len(replies) == 0 {
		return
	}
	next := flight{replies: replies}
	if batch == nil {
		next.ticket = c.group.Confirm()
	} else {
		data, err := batch.MarshalVT()
		if err != nil {
			panic("sequencer: a decided batch cannot be encoded: " + err.Error())
		}
		c.group.Propose(data)
		next.bytes = len(data)
		c.snapshot.logged += logCost(data)
		next.snapshot = c.captureIfDue(c.group.Last())
	}
	next.index = c.group.Last()
	t.flights, t.bytes, t.flushedAt = append(t.flights, next), t.bytes+next.bytes, now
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
