package ledger

import (
	"fmt"
	"time"

	"github.com/branchyard/branchyard/internal/base/prefetch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A term has what all parts of a Leader share: the state, the clock, the calls to decide and the batch being made.
type term struct {
	state   *State
	options Options

	now   time.Time
	clock time.Duration // since the term began
	// Runs with serials below firstSerial were accepted before it began.
	began       time.Time
	firstSerial uint64

	intake  intake
	draft   draft
	winners winners
	stamps  stamps

	importTurn importTurn

	scratch []keys.Key
	lines   prefetch.List
}

func (t *term) enqueue(c Call) {
	switch n := t.laneOf(c.lane); {
	case n == nil:
		t.answer(c.call, invalid(fmt.Errorf("there is no tenant %q", c.lane)))
	case !t.intake.push(n, c):
		t.answer(c.call, &pb.Response{Status: pb.Response_WAITING})
	}
}

// full reports whether the batch should take no more commits.
func (t *term) full() bool { return t.draft.logged >= flushBytes }

func (t *term) log(record *pb.Record) {
	t.state.apply(record)
	t.draft.logged += max(0, record.SizeVT()-recordBytes)
	t.draft.records = append(t.draft.records, record)
}

// answer stamps a response with the head as it is now, which is the version that its verdict holds for.
func (t *term) answer(c *call, response *pb.Response) {
	if c.reply == nil {
		return
	}
	response.Head, response.ConfigEpoch = t.state.head, t.state.config.Epoch
	t.winners.name(response.Stale)
	t.draft.replies = append(t.draft.replies, Reply{c.reply, response})
	c.reply = nil
}

func (t *term) reconfigure(change *pb.Reconfigured) {
	t.log(&pb.Record{Kind: &pb.Record_Reconfigured{Reconfigured: change}})
}

func (t *term) holdCall(among *[]*call, c *call) {
	c.due = t.clock + holdCalls
	*among = append(*among, c)
}

// sendBack answers up to so many of the calls that are due, and returns the rest.
func (t *term) sendBack(calls []*call, most int) []*call {
	for ; len(calls) > 0 && calls[0].due <= t.clock && most > 0; calls[0], calls = nil, calls[1:] {
		if calls[0].reply != nil {
			t.answer(calls[0], &pb.Response{Status: pb.Response_WAITING})
			most--
		}
	}
	return calls
}

func (t *term) buffer() []keys.Key {
	if cap(t.scratch) > keptScratch {
		return nil
	}
	return t.scratch[:0]
}

func invalid(err error) *pb.Response {
	return &pb.Response{Status: pb.Response_INVALID, Error: err.Error()}
}

func conflict(stale []*pb.Stale) *pb.Response {
	return &pb.Response{Status: pb.Response_CONFLICT, Stale: stale}
}

func refuse(t *tenant, quota string, retryAfter time.Duration, detail string) *pb.Response {
	t.refused++
	refusal := &pb.Refusal{Quota: quota, RetryAfterMs: uint32(retryAfter.Milliseconds()), Detail: detail}
	return &pb.Response{Status: pb.Response_REFUSED, Refusal: refusal}
}
