package storeclient

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

// An inbox gathers the answers to some calls, and wakes their caller only once they may let it do something.
// A slow store's calls outlive the caller, and keep nothing else of it.
type inbox[Answer any] struct {
	answers chan Answer
	awaited atomic.Int32
	wake    chan struct{}
}

func newInbox[Answer any](mostCalls int) *inbox[Answer] {
	return &inbox[Answer]{answers: make(chan Answer, mostCalls), wake: make(chan struct{}, 1)}
}

func (in *inbox[Answer]) put(a Answer, urgent bool) {
	if in.answers <- a; urgent || len(in.answers) >= int(in.awaited.Load()) {
		select {
		case in.wake <- struct{}{}:
		default:
		}
	}
}

// await asks to be woken at a number of answers, and reports whether they are there already.
func (in *inbox[Answer]) await(answers int) bool {
	in.awaited.Store(int32(answers))
	return len(in.answers) >= answers
}

// A part is what one group of stores can answer of a read.
type part struct {
	group *group
	shard int      // one of those that it needs
	names []wanted // of a lookup, those that have no entry yet
	done  bool

	// The first few of order have been asked. The others up to sound are equally good to ask next.
	order          []*store
	asked, sound   int
	waiting        int           // calls
	sent           time.Duration // when the last of them was
	wantsMoreCalls bool
}

func (p *part) candidates() []*store {
	if !p.wantsMoreCalls || p.asked == len(p.order) {
		return nil
	}
	return p.order[p.asked:max(p.sound, p.asked+1)]
}

// A round gets each part of a read answered, by as few stores as it can. It turns to the next store for a part as soon
// as one fails or is slow, and the first good reply wins. Any replica's answer is right, since each answers only
// for versions that it has applied.
type round[Request, Reply any] struct {
	*Client
	method  rpc.Method[Request, Reply]
	version uint64 // that the read is of, or zero
	large   bool   // the reply is, so that its time says little about the store, and a second copy is dear
	parts   []part
	// prepare returns a request about some parts, and what takes its reply. That marks the parts which it finishes.
	prepare func([]*part) (*Request, func(*Reply) error)

	inbox   *inbox[answer[Reply]]
	waiting int  // calls
	hurried bool // something has gone wrong, so every answer matters
	last    error
}

type answer[Reply any] struct {
	from  *store
	parts []*part
	take  func(*Reply) error
	took  time.Duration
	reply *Reply
	err   error
}

func (r *round[Request, Reply]) run(ctx context.Context, outage *outageWatch) error {
	start, mostCalls := r.runtime.Since(r.started), 0
	now := start
	delay := min(max(hedgeFactor*time.Duration(r.latency.Load()), minHedge), maxHedge)
	for i := range r.parts {
		p := &r.parts[i]
		if p.order, p.sound = r.order(p.group, r.version, now); len(p.order) == 0 {
			return errNoStores
		}
		p.wantsMoreCalls, mostCalls = true, mostCalls+len(p.order)
	}
	r.inbox, r.last = newInbox[answer[Reply]](mostCalls), errNoAnswer
	if r.cover(now); r.waiting == 0 {
		return nil
	} else if !r.large {
		r.sendTrials(now, delay/2)
	}
	hedge := r.runtime.NewTimer(delay)
	defer hedge.Stop()
	for {
		awaited, hedging := r.waiting, false
		if r.hurried {
			awaited = 1
		}
		if !r.inbox.await(awaited) {
			switch r.runtime.Wait(ctx, &hedge, r.inbox.wake, nil) {
			case tasks.TimedOut:
				hedging, r.hurried = true, true
			case tasks.Cancelled:
				return r.last
			}
		}
		for now = r.runtime.Since(r.started); len(r.inbox.answers) > 0; {
			if final := r.take(<-r.inbox.answers, now); final != nil {
				return final
			}
		}
		if r.hurried {
			outage.look(ctx, r.Client, false, r.neededShards()...)
		}
		earliest := time.Duration(math.MaxInt64)
		for i := range r.parts {
			switch p := &r.parts[i]; {
			case p.done:
				p.wantsMoreCalls = false
				continue
			case p.waiting == 0 && p.asked == len(p.order):
				return r.last
			case hedging && now-p.sent >= delay:
				p.wantsMoreCalls, p.sent = r.worthHedging(p, now-start), now
			}
			earliest = min(earliest, r.parts[i].sent)
		}
		if earliest == math.MaxInt64 {
			return nil
		} else if r.cover(now); hedging {
			hedge.Reset(earliest + delay - now)
		}
	}
}

func (r *round[Request, Reply]) neededShards() (shards []int) {
	for i := range r.parts {
		if !r.parts[i].done {
			shards = append(shards, r.parts[i].shard)
		}
	}
	return shards
}

// worthHedging is for a part whose last call is late. Leaving a store that has failed is free. Doubling a call that
// may yet be answered draws on the retry budget, or slow stores would be given up to three times the load.
func (r *round[Request, Reply]) worthHedging(p *part, waited time.Duration) bool {
	late := p.order[p.asked-1].wire
	switch {
	case p.asked == len(p.order):
		return false
	case p.wantsMoreCalls || late.Silent():
		return true
	case r.large && waited <= largeHedge*time.Duration(p.asked):
		return false
	}
	next := &p.order[p.asked].wire.Health
	return late.Health.Suspected() && !next.Suspected() || waited > largeHedge || next.TakeRetry()
}

// cover makes a call for each part that wants one, going first to the store that can take the most.
func (r *round[Request, Reply]) cover(now time.Duration) {
	var room [64]uint16
	for {
		votes, most, best := room[:0], uint16(0), (*store)(nil)
		for i := range r.parts {
			for _, s := range r.parts[i].candidates() {
				for len(votes) <= s.number {
					votes = append(votes, 0)
				}
				if votes[s.number]++; votes[s.number] > most {
					most, best = votes[s.number], s
				}
			}
		}
		if best == nil {
			return
		}
		parts := make([]*part, 0, most)
		for i := range r.parts {
			p := &r.parts[i]
			if place := slices.Index(p.candidates(), best); place >= 0 {
				p.order[p.asked+place], p.order[p.asked] = p.order[p.asked], best
				p.asked, p.wantsMoreCalls, parts = p.asked+1, false, append(parts, p)
			}
		}
		r.call(best, parts, now)
	}
}

func (r *round[Request, Reply]) call(to *store, parts []*part, now time.Duration) {
	for _, p := range parts {
		p.waiting, p.sent = p.waiting+1, now
	}
	r.waiting++
	request, take := r.prepare(parts)
	in, runtime, sent := r.inbox, r.runtime, r.started.Add(now)
	send(r.method, to.wire, request, func(reply *Reply, err error) {
		in.put(answer[Reply]{to, parts, take, runtime.Since(sent), reply, err}, err != nil)
	})
}

// sendTrials gives a copy of some part to each store that is due for one, to answer within a limit.
func (r *round[Request, Reply]) sendTrials(now, limit time.Duration) {
	runtime, sent := r.runtime, r.started.Add(now)
	for i := range r.parts {
		p := &r.parts[i]
		for _, s := range p.order[p.asked:] {
			if health := &s.wire.Health; health.TakeTrial(sent) {
				request, _ := r.prepare([]*part{p})
				send(r.method, s.wire, request, func(_ *Reply, err error) {
					health.EndTrial(sent, err == nil && runtime.Since(sent) < limit)
				})
			}
		}
	}
}

// take returns an error only if no other store need be asked.
func (r *round[Request, Reply]) take(a answer[Reply], now time.Duration) error {
	r.waiting--
	for _, p := range a.parts {
		p.waiting--
	}
	open := slices.DeleteFunc(a.parts, func(p *part) bool { return p.done })
	if len(open) == 0 {
		return nil
	} else if a.err == nil {
		a.err = a.take(a.reply)
	}
	if storeapi.Final(a.err) != nil {
		return a.err
	} else if a.err != nil {
		r.hurried, r.last = true, storeError{a.from, a.err}
		for _, p := range open {
			p.wantsMoreCalls = true
		}
		return nil
	}
	for _, p := range open {
		for _, loser := range p.order[:slices.Index(p.order, a.from)] {
			loser.wire.Health.Failed(r.started.Add(now))
		}
	}
	if r.noteAnswer(a.from, r.version, now); !r.large {
		r.noteLatency(a.took)
	}
	if open = slices.DeleteFunc(open, func(p *part) bool { return p.done }); len(open) > 0 {
		r.call(a.from, open, now)
	}
	return nil
}
