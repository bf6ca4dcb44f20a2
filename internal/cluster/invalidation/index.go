// Package invalidation tells a worker when something has changed under one of its attempts, so that no attempt polls the leader.
//
//	leader --changed keys--> gateway's Index --serials--> worker's Subscriber --> the attempt asks the leader
//
// Nothing here is trusted. A false invalidation costs one call. One that is lost, with a gateway or in a
// failover, lets a doomed attempt work until its next poll, which is rare, or until its commit fails.
package invalidation

import (
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Period is the length of an Index's round.
	Period = 100 * time.Millisecond
	// MaxKeys bounds a subscription. An attempt that has read more must poll.
	MaxKeys = 4096
	// A call is answered after holdCalls, and a session dropped after sessionLife without one.
	holdCalls, sessionLife = 2 * time.Second, 10 * time.Second
)

// An Index matches changes against its workers' subscriptions. It is safe for concurrent use.
//
// Each round tests every subscribed key against a bitmap that fits the processor's cache. That takes four bytes a
// key, and nothing to keep up as attempts come and go.
type Index struct {
	mutex    sync.Mutex
	sessions map[uint64]*session
	recent   *changeTable // so that a change still counts against a subscription that comes after it
	changed  bitmap       // in this round
	noted    bool         // changed is not empty
}

type session struct {
	number        uint64
	heard         time.Time
	subscriptions map[uint64]*pb.Subscription
	pacer         Pacer                   // has those of them that are stale
	invalid       []uint64                // for the next reply
	reply         func(*pb.Invalidations) // nil unless a call waits
}

// A changeTable maps keys to the head of the batch that last changed them. A key's low bits choose its slot, and the
// others are kept there below the head. It forgets a key when another takes the slot: after 10 s, at 40,000 commits a second.
type changeTable [1 << slotBits]uint64

const slotBits, tagBits = 22, 32 - 22

func (t *changeTable) set(key uint32, head uint64) {
	t[key%uint32(len(t))] = head<<tagBits | uint64(key>>slotBits)
}

func (t *changeTable) changedAfter(key uint32, since uint64) bool {
	slot := t[key%uint32(len(t))]
	return slot%(1<<tagBits) == uint64(key>>slotBits) && slot>>tagBits > since
}

type bitmap [1 << 15]uint64

func (b *bitmap) add(key uint32)      { b[key>>6%uint32(len(b))] |= 1 << (key % 64) }
func (b *bitmap) has(key uint32) bool { return b[key>>6%uint32(len(b))]&(1<<(key%64)) != 0 }

// NewIndex returns an empty index.
func NewIndex() *Index { return &Index{sessions: map[uint64]*session{}, recent: new(changeTable)} }

// Subscribe takes a call, and calls reply once, now or later. reply must not block.
func (x *Index) Subscribe(now time.Time, call *pb.Subscribe, reply func(*pb.Invalidations)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	s := x.sessions[call.Session]
	if s == nil {
		s = &session{subscriptions: map[uint64]*pb.Subscription{}}
		x.sessions[call.Session] = s
	}
	s.answer()
	if call.Number != s.number+1 {
		delete(x.sessions, call.Session)
		reply(&pb.Invalidations{Lost: true})
		return
	}
	s.number, s.heard, s.reply = call.Number, now, reply
	for _, serial := range call.Cancelled {
		s.cancel(serial)
	}
	for _, subscription := range call.Set {
		s.subscriptions[subscription.Serial] = subscription
		x.match(s, subscription, nil)
	}
	if s.release(); len(s.invalid) > 0 {
		s.answer()
	}
}

// Idle reports whether nobody would hear of a change.
func (x *Index) Idle() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.sessions) == 0
}

// Note takes what has changed since it was last called.
func (x *Index) Note(batches []*pb.Changes) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, batch := range batches {
		for _, key := range batch.Keys {
			x.recent.set(key, max(batch.Head, 1))
			x.changed.add(key)
			x.noted = true
		}
	}
}

// Advance ends a round, and answers the calls that its changes concern.
func (x *Index) Advance(now time.Time) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for id, s := range x.sessions {
		if s.pacer.NextRound(); x.noted {
			for _, subscription := range s.subscriptions {
				x.match(s, subscription, &x.changed)
			}
		}
		s.release()
		silence := now.Sub(s.heard).Abs()
		if len(s.invalid) > 0 || silence >= holdCalls {
			s.answer()
		}
		if silence >= sessionLife {
			delete(x.sessions, id)
		}
	}
	if x.noted {
		x.changed, x.noted = bitmap{}, false
	}
}

// match looks only at the keys in a filter, if there is one. A run that was stopped or overridden is told at once.
func (x *Index) match(s *session, subscription *pb.Subscription, filter *bitmap) {
	changed := func(key uint32, since uint64) bool {
		return (filter == nil || filter.has(key)) && x.recent.changedAfter(key, since)
	}
	if changed(keys.Short(keys.Run(subscription.Serial)), 0) {
		s.invalidate(subscription.Serial)
	} else if slices.ContainsFunc(subscription.Keys, func(key uint32) bool { return changed(key, subscription.Since) }) {
		s.pacer.Add(subscription.Serial)
	}
}

func (s *session) release() {
	for _, serial := range s.pacer.Take(len(s.subscriptions)) {
		s.invalidate(serial)
	}
}

func (s *session) cancel(serial uint64) {
	delete(s.subscriptions, serial)
	s.pacer.Drop(serial)
}

func (s *session) invalidate(serial uint64) {
	s.cancel(serial)
	s.invalid = append(s.invalid, serial)
}

func (s *session) answer() {
	if s.reply != nil {
		s.reply(&pb.Invalidations{Serials: s.invalid})
		s.reply, s.invalid = nil, nil
	}
}
