package invalidation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Subscribe is served by gateways.
var Subscribe = rpc.Method[pb.Subscribe, pb.Invalidations]{ID: 5, Name: "gateway.subscribe"}

// A Sender makes a call to the worker's gateway without blocking, and calls done once. Calls arrive in order, or fail.
type Sender func(call *pb.Subscribe, done func(*pb.Invalidations, error))

// A Subscriber keeps one worker's subscriptions at its gateway. It is safe for concurrent use.
// It makes at most one call in each Period, and none while no attempt has subscribed.
type Subscriber struct {
	send    Sender
	sending sync.Mutex // keeps calls in order

	mutex           sync.Mutex
	session, number uint64
	live            map[uint64]subscriber
	unsent          map[uint64]*pb.Subscription
	cancelled       []uint64
	scheduled       bool
}

type subscriber struct {
	*pb.Subscription
	invalidated func()
}

// NewSubscriber returns a subscriber with no subscriptions.
func NewSubscriber(send Sender) *Subscriber {
	return &Subscriber{send: send, session: rand.Uint64(), live: map[uint64]subscriber{}, unsent: map[uint64]*pb.Subscription{}}
}

// Subscribe replaces a run's subscription, and reports whether it could: there may be too many keys.
// invalidated is called at most once, and must not block.
func (s *Subscriber) Subscribe(serial, since uint64, read []keys.Key, invalidated func()) bool {
	if len(read) > MaxKeys {
		return false
	}
	subscription := NewSubscription(serial, since, read)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.live[serial], s.unsent[serial] = subscriber{subscription, invalidated}, subscription
	s.schedule()
	return true
}

// NewSubscription covers the changes to some keys after a version.
func NewSubscription(serial, since uint64, read []keys.Key) *pb.Subscription {
	subscription := &pb.Subscription{Serial: serial, Since: since, Keys: make([]uint32, len(read))}
	for i, key := range read {
		subscription.Keys[i] = keys.Short(key)
	}
	return subscription
}

// Cancel ends a run's subscription, if it has one. The gateway hears of that with the next call.
func (s *Subscriber) Cancel(serial uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.live[serial]; found {
		delete(s.live, serial)
		delete(s.unsent, serial)
		s.cancelled = append(s.cancelled, serial)
	}
}

func (s *Subscriber) schedule() {
	if !s.scheduled {
		s.scheduled = true
		time.AfterFunc(Period, s.flush)
	}
}

func (s *Subscriber) flush() {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.mutex.Lock()
	s.number++
	call := &pb.Subscribe{Session: s.session, Number: s.number, Set: slices.Collect(maps.Values(s.unsent)), Cancelled: s.cancelled}
	clear(s.unsent)
	s.cancelled, s.scheduled = nil, false
	s.mutex.Unlock()
	s.send(call, func(reply *pb.Invalidations, err error) {
		for _, invalidated := range s.hear(call, reply, err) {
			invalidated()
		}
	})
}

// hear takes the outcome of a call, and returns whom to tell.
func (s *Subscriber) hear(call *pb.Subscribe, reply *pb.Invalidations, err error) (told []func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, serial := range reply.GetSerials() {
		if subscriber, found := s.live[serial]; found {
			told = append(told, subscriber.invalidated)
			delete(s.live, serial)
		}
	}
	switch {
	case call.Session != s.session:
		return told
	case err != nil || reply.Lost:
		s.session, s.number, s.cancelled = rand.Uint64(), 0, nil
		for serial, subscriber := range s.live {
			s.unsent[serial] = subscriber.Subscription
		}
	case call.Number != s.number:
		return told // a later call is waiting
	}
	if len(s.live) > 0 {
		s.schedule()
	}
	return told
}
