package reservation

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A stream is young runs, one a second, that each hold a key of two for three seconds.
type stream struct {
	*Table
	request  func(keys.Key) Request
	requests map[*Owner]Request
	ends     map[time.Duration][]*Owner
	served   map[*Owner]bool
}

func newStream(request func(keys.Key) Request) *stream {
	return &stream{NewTable(), request, map[*Owner]Request{}, map[time.Duration][]*Owner{}, map[*Owner]bool{}}
}

func (s *stream) ask(o *Owner, request Request) {
	if s.requests[o] = request; s.Acquire(o, request) {
		s.Hold(o, request.Shared, request.Exclusive)
		s.Leave(o)
		s.served[o], s.ends[s.now+3*time.Second] = true, append(s.ends[s.now+3*time.Second], o)
	}
}

// step returns the run that came in the next second.
func (s *stream) step() *Owner {
	s.Tick(s.now + time.Second)
	young := &Owner{Serial: uint64(s.now / time.Second)}
	s.ask(young, s.request(10+young.Serial%2))
	for _, o := range s.ends[s.now] {
		s.Release(o)
		s.Withdraw(o)
	}
	for o := s.Ready(); o != nil; o = s.Ready() {
		s.ask(o, s.requests[o])
	}
	return young
}

func youngReader(key keys.Key) Request { return Request{Purpose: Extend, Shared: []keys.Key{key}} }
func youngWriter(key keys.Key) Request { return Request{Exclusive: []keys.Key{key}} }

func TestNoStreamOfYoungerHoldersStarvesAWaiter(t *testing.T) {
	both := []keys.Key{10, 11}
	for name, young := range map[string]func(keys.Key) Request{"readers": youngReader, "writers": youngWriter} {
		for _, request := range []Request{
			{Purpose: Commit, Exclusive: both}, {Purpose: Extend, Exclusive: both}, {Purpose: Extend, Shared: both},
			{Exclusive: both, Firm: true}, {Later: both, Firm: true},
		} {
			s, old := newStream(young), &Owner{}
			s.step()
			s.ask(old, request)
			for range 60 {
				s.step()
			}
			if !s.served[old] || len(s.readClaims)+len(s.writeClaims) > 0 {
				t.Errorf("among %s, %+v was served: %v, and %d keys are claimed", name, request, s.served[old], len(s.writeClaims))
			}
		}
	}
}

func TestAClaimDoesNotSpreadTheWaitForAHungHolder(t *testing.T) {
	s, old := newStream(youngReader), &Owner{}
	s.Hold(&Owner{Serial: 1000}, nil, []keys.Key{12})
	s.step()
	s.ask(old, Request{Purpose: Commit, Exclusive: []keys.Key{10, 11, 12}})
	keptOut := 0
	for range 100 {
		if !s.served[s.step()] {
			keptOut++
		}
	}
	if keptOut == 0 || !s.served[s.step()] || s.served[old] {
		t.Errorf("%d readers had to wait", keptOut)
	}
}
