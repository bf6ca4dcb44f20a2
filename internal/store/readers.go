package store

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/workpool"
	"github.com/branchyard/branchyard/internal/store/replica"
)

const (
	// A read waits for its version for starvedAfter before the feed is doubted, and then fails at readPatience.
	starvedAfter = 100 * time.Millisecond
	readPatience = time.Second
	// retryAfter is how often such reads are tried while the replica does not move.
	retryAfter = 25 * time.Millisecond
	// helpAfter is how long the queue may go without emptying before one more goroutine serves it.
	helpAfter = 300 * time.Microsecond
	// A store that gets this many reads for each stretch of the log pulls the next without waiting to be asked for it.
	eagerReads = 6
	// usualCost is what a tenant is charged for a read in advance, in microseconds. The rest follows when it is known.
	usualCost = 20
)

// A read is one call that has no answer yet.
type read struct {
	tenant string
	file   string // whose content it reads, if any
	// brief is set if it takes microseconds, unless the disk is slow.
	brief   bool
	arrived time.Time
	doubted bool // it has waited for starvedAfter
	seconds prometheus.Observer
	// try sends the answer, unless it fails.
	try  func(*replica.Replica, *replica.Scratch) error
	fail func(error)
}

// readers answers reads in their tenants' turns, on as few goroutines as keep up.
//
// Reads arrive in bursts, and most are over sooner than a second thread could wake. So one goroutine works
// through the queue, and another joins it only if the queue lasts, or if every one is in a long read. A read
// whose version the replica lacks is parked, and joins the queue again when the replica moves.
type readers struct {
	server    *server
	limit     int // of goroutines
	crew      workpool.Crew
	scratches sync.Pool

	mutex         sync.Mutex
	queue         *fairqueue.Queue[*read]
	lanes         lanes
	running, long int       // goroutines, and those of them that are in a long read
	since         time.Time // when the queue was last empty, or a goroutine last joined
	parked        []*read
	retries       uint64
	alarmed       bool // a timer will call retry
	arrivals      int  // since the last call of demand
	wanted        chan time.Time
}

func newReaders(s *server) *readers {
	return &readers{
		wanted: make(chan time.Time, 1), server: s, limit: 2 * goruntime.Cores, queue: fairqueue.NewQueue[*read](fairqueue.Options{FIFO: s.node.Settings.FIFO}),
		lanes:     lanes{width: max(1, goruntime.Cores/2), byFile: map[string]*lane{}},
		scratches: sync.Pool{New: func() any { return new(replica.Scratch) }},
	}
}

func (r *readers) setWeight(tenant string, weight uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue.SetWeight(tenant, weight)
}

func (r *readers) add(call *read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.arrivals++
	r.push(call, call.arrived)
	r.staff(call.arrived)
}

// demand returns a channel that says when a read is ahead of the replica, or nil if the log should be pulled at once.
func (r *readers) demand() <-chan time.Time {
	r.mutex.Lock()
	arrivals := r.arrivals
	r.arrivals = 0
	r.mutex.Unlock()
	if arrivals >= eagerReads {
		return nil
	}
	return r.nextParked()
}

// nextParked returns a channel that gives the arrival time of a read which is ahead of the replica, now or later.
func (r *readers) nextParked() <-chan time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case <-r.wanted:
	default:
	}
	if len(r.parked) > 0 {
		r.wanted <- r.parked[0].arrived
	}
	return r.wanted
}

// retry queues the parked reads.
func (r *readers) retry() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, call := range r.parked {
		r.push(call, now)
	}
	clear(r.parked)
	r.parked, r.retries = r.parked[:0], r.retries+1
	r.staff(now)
}

// push, staff and park need the mutex.
func (r *readers) push(call *read, now time.Time) {
	if r.queue.Len() == 0 {
		r.since = now
	}
	if err := r.queue.Push(call.tenant, usualCost, call); err != nil {
		call.fail(err)
	}
}

func (r *readers) staff(now time.Time) {
	if r.queue.Len() > 0 && r.running < r.limit && (r.running == r.long || now.Sub(r.since) > helpAfter) {
		r.running, r.since = r.running+1, now
		r.crew.Go(r.work)
	}
}

func (r *readers) park(call *read) {
	select {
	case r.wanted <- call.arrived:
	default:
	}
	if r.parked = append(r.parked, call); !r.alarmed {
		r.alarmed = true
		time.AfterFunc(retryAfter, func() {
			r.mutex.Lock()
			r.alarmed = false
			r.mutex.Unlock()
			r.retry()
		})
	}
}

// next returns the read for a goroutine to try after its last one, or nil. It needs the mutex.
func (r *readers) next(last *read) *read {
	if last != nil {
		if call := r.lanes.leave(last); call != nil {
			return call
		}
	}
	for r.queue.Len() > 0 {
		if _, call, _ := r.queue.Pop(); r.lanes.enter(call) {
			return call
		}
	}
	return nil
}

func (r *readers) work() {
	scratch := r.scratches.Get().(*replica.Scratch)
	defer r.scratches.Put(scratch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started := time.Now()
	for call := r.next(nil); call != nil; call = r.next(call) {
		long, retries := 1, r.retries
		if call.brief {
			long = 0
		}
		r.long += long
		r.staff(started)
		r.mutex.Unlock()
		ended, answered := r.attempt(call, scratch)
		r.mutex.Lock()
		r.long -= long
		if cost := uint64(ended.Sub(started).Microseconds()); cost > usualCost {
			r.queue.Charge(call.tenant, cost-usualCost)
		}
		if started = ended; !answered && retries == r.retries {
			r.park(call)
		} else if !answered {
			r.push(call, ended)
		}
	}
	r.running--
}

// attempt answers a read, unless the replica is behind and worth waiting for.
func (r *readers) attempt(call *read, scratch *replica.Scratch) (ended time.Time, answered bool) {
	s := r.server
	err := s.with(func(held *replica.Replica) error { return call.try(held, scratch) })
	ended = time.Now()
	waited := ended.Sub(call.arrived)
	// A shard that will not be there soon sends the caller elsewhere at once.
	if behind, ok := errors.AsType[replica.BehindError](err); ok && waited < readPatience && s.shards[behind.Shard].current.Load() && !s.halted() {
		if waited >= starvedAfter && !call.doubted {
			call.doubted = true
			s.starved.Store(true)
		}
		return ended, false
	} else if err != nil {
		call.fail(err)
	}
	call.seconds.Observe(waited.Seconds())
	return ended, true
}
