package invalidation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A rig joins a subscriber to a gateway that can be replaced.
type rig struct {
	*Subscriber
	mutex   sync.Mutex
	index   *Index
	waiting func(*pb.Invalidations, error)
	calls   int
	told    []uint64
}

func newRig() *rig {
	r := &rig{index: NewIndex()}
	r.Subscriber = NewSubscriber(func(call *pb.Subscribe, done func(*pb.Invalidations, error)) {
		r.mutex.Lock()
		index := r.index
		r.waiting = done
		r.calls++
		r.mutex.Unlock()
		index.Subscribe(time.Now(), call, func(reply *pb.Invalidations) { done(reply, nil) })
	})
	return r
}

func (r *rig) subscribe(serial, since uint64, read ...keys.Key) {
	r.Subscribe(serial, since, read, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.told = append(r.told, serial)
	})
}

func (r *rig) change(head uint64, changed ...keys.Key) {
	batch := &pb.Changes{Head: head}
	for _, key := range changed {
		batch.Keys = append(batch.Keys, keys.Short(key))
	}
	r.index.Note([]*pb.Changes{batch})
	r.index.Advance(time.Now())
}

func (r *rig) pass(d time.Duration) {
	for range d / Period {
		time.Sleep(Period)
		synctest.Wait()
		r.index.Advance(time.Now())
	}
}

func (r *rig) hasTold(t *testing.T, want ...uint64) {
	t.Helper()
	r.pass(3 * Period)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Sort(r.told); !slices.Equal(r.told, want) {
		t.Fatalf("runs %v were told, want %v", r.told, want)
	}
	r.told = nil
}

func TestExactlyTheStaleAttemptsAreTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, random := newRig(), rand.New(rand.NewPCG(1, 2))
		reads := map[uint64][]keys.Key{}
		someKeys := func() []keys.Key { return []keys.Key{random.Uint64N(200), random.Uint64N(200)} }
		for head := uint64(1); head < 300; head++ {
			reads[head] = someKeys()
			r.subscribe(head, head-1, reads[head]...)
			if random.IntN(2) == 0 { // otherwise the change overtakes the subscription
				r.pass(2 * Period)
			}
			gone := random.Uint64N(head + 1)
			r.Cancel(gone)
			delete(reads, gone)
			changed := someKeys()
			r.change(head, changed...)
			var stale []uint64
			for serial, read := range reads {
				if slices.Contains(changed, read[0]) || slices.Contains(changed, read[1]) {
					stale = append(stale, serial)
					delete(reads, serial)
				}
			}
			slices.Sort(stale)
			r.hasTold(t, stale...)
		}
	})
}

func TestAStoppedRunIsToldThoughNothingWasCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.subscribe(7, 0)
		r.subscribe(8, 0)
		r.pass(time.Minute)
		r.change(0, keys.Run(7))
		r.hasTold(t, 7)
	})
}

func TestAStormIsSpreadOldestFirstButAKillIsNot(t *testing.T) {
	const attempts, each, killed, ended = 320, 320 / paceRounds, 318, 319
	index, now, call := NewIndex(), time.Now(), &pb.Subscribe{Number: 1}
	for serial := range uint64(attempts) {
		call.Set = append(call.Set, NewSubscription(serial, 1, []keys.Key{100}))
	}
	var told, want []uint64
	listen := func(reply *pb.Invalidations) { told = append(told, reply.Serials...) }
	index.Subscribe(now, call, listen)
	index.Note([]*pb.Changes{{Head: 2, Keys: []uint32{keys.Short(100)}}})
	for round := range uint64(paceRounds) {
		call = &pb.Subscribe{Number: round + 2}
		if round == 1 {
			index.Note([]*pb.Changes{{Head: 2, Keys: []uint32{keys.Short(keys.Run(killed))}}})
			want, call.Cancelled = append(want, killed), []uint64{ended}
		}
		for serial := round * each; serial < (round+1)*each; serial++ {
			if serial != killed && serial != ended {
				want = append(want, serial)
			}
		}
		index.Advance(now)
		if index.Subscribe(now, call, listen); !slices.Equal(told, want) {
			t.Fatalf("after round %d, runs %v were told, want %v", round, told, want)
		}
	}
}

func TestSubscriptionsMoveToTheNextGateway(t *testing.T) {
	for _, failure := range []error{errors.New("connection lost"), nil} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig()
			r.subscribe(1, 5, 100)
			r.hasTold(t)
			r.mutex.Lock()
			r.index = NewIndex()
			r.mutex.Unlock()
			r.change(6, 100)
			r.waiting(&pb.Invalidations{}, failure)
			r.hasTold(t, 1)
		})
	}
}

func TestNoCallsWithoutSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.subscribe(1, 0, 100)
		r.pass(time.Second)
		r.Cancel(1)
		r.pass(2 * sessionLife)
		if r.calls != 1 || !r.index.Idle() {
			t.Fatalf("%d calls; the index is idle: %v", r.calls, r.index.Idle())
		}
	})
}

// BenchmarkRound is one Period at a gateway with 25,000 attempts, in a cluster that commits 40,000 runs a second.
func BenchmarkRound(b *testing.B) {
	index, random, now := NewIndex(), rand.New(rand.NewPCG(1, 2)), time.Now()
	someKeys := func(count int) (some []uint32) {
		for range count {
			some = append(some, random.Uint32())
		}
		return some
	}
	call := &pb.Subscribe{Number: 1}
	for serial := range uint64(25_000) {
		call.Set = append(call.Set, &pb.Subscription{Serial: serial, Since: 1, Keys: someKeys(30)})
	}
	index.Subscribe(now, call, func(*pb.Invalidations) {})
	for b.Loop() {
		now = now.Add(Period)
		index.sessions[0].heard = now
		index.Note([]*pb.Changes{{Head: 1, Keys: someKeys(50_000)}})
		index.Advance(now)
	}
}
