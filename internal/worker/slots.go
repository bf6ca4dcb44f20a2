package worker

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/pb"
)

const (
	// A tenant may have this many times its share waiting for a slot, and at least minQueue runs. Accepted runs
	// cannot go elsewhere, so a longer queue would have the whole worker to itself when that is drained.
	queueShares = 2
	minQueue    = 32
	// A tenant whose runs last longer than others' may hold this many times its share, to start as many as they do.
	keepUpShares = 2
	// At least this many may be pending, which includes those that the sequencer has yet to accept.
	minPending = 256
	// specBytes bounds the commands and standard input of one tenant's live runs.
	specBytes = 512 << 20
	// briefAttempt is how long a slot is taken to be held, when nothing better is known.
	briefAttempt = 200 * time.Millisecond
	// retryAfterMs is what a refusal asks for.
	retryAfterMs = 250
)

// slots shares a number of places to run among tenants.
//
// A running agent cannot be paused, so a queue alone would let a flood of long runs keep everyone else
// waiting. So there are two limits. Anyone may fill the capacity, in fair order, which keeps the worker
// busy when a tenant is alone. A tenant below its weighted share of the capacity does not wait for that:
// it takes headroom. The shares add up to the capacity, so headroom of the same size is enough, and it
// drains as the flood's runs end, since nobody over its share starts until the total is back under capacity.
//
// While a flood holds more than its share, the worker delivers more than its capacity, and a share of that is
// larger too. So a tenant may also draw level with what another holds of the capacity, up to twice the capacity
// in all. Headroom is never matched in turn, so this drains as well.
//
// Shares of slots are rounded, and one tenant's runs may last longer, as when its shard is slow. What is promised
// is a share of commits. So a tenant that has a queue does not draw level, and takes headroom in its turn: those
// whose turn comes first start too. And where one is given a whole slot for a share of less, a tenant of twice its weight may have two.
type slots struct {
	quota    string // what refusals call it
	capacity int
	fifo     bool

	mu      sync.Mutex
	running int
	held    bool // only urgent attempts leave the queue
	queue   *fair.Queue[*waiter]
	weights map[string]uint32
	active  map[string]*slotUser // the tenants that have live runs
	weight  int                  // of the active tenants

	usual    map[string]float64 // what each tenant has lately been running
	awaiting bool               // see keptForStranded
	kept     time.Duration      // for how long it has lately kept a backlog waiting
}

type slotUser struct {
	name    string
	weight  int
	users   int // tickets, waiters and running attempts
	running int
	regular int // of those, how many started within the capacity
	pending int // admitted or waiting, and not running
	skipped int // starts out of turn, since its last in turn
	bytes   int
}

type waiter struct {
	user    *slotUser
	granted chan struct{}
	since   time.Time
	regular bool
}

func newSlots(quota string, capacity int, fifo bool) *slots {
	return &slots{
		quota: quota, capacity: capacity, fifo: fifo, weights: map[string]uint32{}, active: map[string]*slotUser{}, usual: map[string]float64{},
		queue: fair.NewQueue[*waiter](fair.Options{FIFO: fifo, PerTenant: 1 << 30}), // admit is what bounds it
	}
}

func (s *slots) setWeight(tenant string, weight uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.weights[tenant] = weight
	s.queue.SetWeight(tenant, weight)
	if user := s.active[tenant]; user != nil {
		s.weight += int(max(1, weight)) - user.weight
		user.weight = int(max(1, weight))
	}
}

func (s *slots) join(tenant string) *slotUser {
	user := s.active[tenant]
	if user == nil {
		user = &slotUser{name: tenant, weight: int(max(1, s.weights[tenant]))}
		s.active[tenant] = user
		s.weight += user.weight
	}
	user.users++
	return user
}

func (s *slots) part(user *slotUser) {
	if user.users--; user.users == 0 {
		delete(s.active, user.name)
		s.weight -= user.weight
	}
}

func (s *slots) share(user *slotUser) int { return max(1, s.capacity*user.weight/s.weight) }

// A ticket is a run's place in its tenant's bounded queue.
type ticket struct {
	slots   *slots
	user    *slotUser
	bytes   int
	arrived bool
}

// admit lets a new run in, unless its tenant is over its share and has a full queue besides.
func (s *slots) admit(tenant string, bytes int) (*ticket, *pb.Refusal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	user := s.join(tenant)
	share := s.share(user)
	var refusal *pb.Refusal
	switch limit := max(minQueue, queueShares*share); {
	case s.queue.Waiting(tenant) >= limit || user.pending >= max(limit, minPending):
		refusal = &pb.Refusal{Quota: s.quota, RetryAfterMs: retryAfterMs, Detail: fmt.Sprintf(
			"tenant %s has %d runs going and %d waiting on one worker, where its share is %d", tenant, user.running, user.pending, share)}
	case user.bytes+bytes > specBytes:
		refusal = &pb.Refusal{Quota: "input_bytes", RetryAfterMs: retryAfterMs, Detail: fmt.Sprintf(
			"the live runs of tenant %s hold %d MiB of commands and input on one worker", tenant, user.bytes>>20)}
	default:
		user.pending++
		user.bytes += bytes
		return &ticket{slots: s, user: user, bytes: bytes}, nil
	}
	s.part(user)
	return nil, refusal
}

// arrive says that the run is about to ask for a slot, and will be counted there.
func (t *ticket) arrive() {
	if t.arrived {
		return
	}
	t.slots.mu.Lock()
	defer t.slots.mu.Unlock()
	t.arrived = true
	t.user.pending--
}

func (t *ticket) close() {
	t.arrive()
	t.slots.mu.Lock()
	defer t.slots.mu.Unlock()
	t.user.bytes -= t.bytes
	t.slots.part(t.user)
}

// hasHeadroom reports whether a tenant may start an attempt without waiting its turn.
func (s *slots) hasHeadroom(user *slotUser, urgent bool) bool {
	if urgent || s.belowShare(user) {
		return s.running < 3*s.capacity
	}
	return !s.fifo && s.running < 2*s.capacity && s.trails(user)
}

func (s *slots) belowShare(user *slotUser) bool { return !s.fifo && user.running < s.share(user) }

// trails reports whether another tenant holds more of the capacity, for its weight, than this one would run.
func (s *slots) trails(user *slotUser) bool {
	for _, other := range s.active {
		if (user.running+1)*other.weight <= other.regular*user.weight {
			return true
		}
	}
	return false
}

// roundedOut reports whether another tenant with a queue has more, for its weight, in its one slot than this one would run.
func (s *slots) roundedOut(user *slotUser) bool {
	if s.fifo || s.running >= 2*s.capacity || user.running >= user.weight {
		return false
	}
	for _, other := range s.active {
		if other.running > 0 && (user.running+1)*other.weight <= user.weight && s.queue.Waiting(other.name) > 0 {
			return true
		}
	}
	return false
}

// mayKeepUp reports whether a tenant whose turn it is may start beside another that takes headroom.
func (s *slots) mayKeepUp(user *slotUser) bool {
	return !s.fifo && s.running < 2*s.capacity && user.running*s.weight < keepUpShares*s.capacity*user.weight
}

// An activity is told when a run waits.
type activity interface {
	Idle()
	Busy()
}

// enter waits for a slot. An urgent attempt holds reservations, so it goes first.
func (s *slots) enter(ctx context.Context, tenant string, urgent bool, activity activity) (leave func(), err error) {
	s.mu.Lock()
	user := s.join(tenant)
	w := &waiter{user: user}
	leave = func() { s.leave(w) }
	backlogged := s.queue.Waiting(tenant) > 0 || user.running+user.pending >= s.capacity && s.keptForStranded()
	if (s.running < s.capacity || s.hasHeadroom(user, urgent)) && (urgent || !backlogged) {
		s.start(w)
		s.mu.Unlock()
		return leave, nil
	}
	w.granted, w.since = make(chan struct{}), time.Now()
	line := tenant
	if urgent {
		line = fair.Cluster
	}
	if err := s.queue.Push(line, 1, w); err != nil {
		s.part(user)
		s.mu.Unlock()
		return nil, err
	}
	user.pending++
	s.dispatch(user)
	s.mu.Unlock()

	activity.Idle()
	defer activity.Busy()
	select {
	case <-w.granted:
		return leave, nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	removed := s.queue.Remove(line, func(other *waiter) bool { return other == w })
	if removed {
		user.pending--
		s.part(user)
	}
	s.mu.Unlock()
	if !removed {
		leave()
	}
	return nil, ctx.Err()
}

func (s *slots) start(w *waiter) {
	if w.regular = s.running < s.capacity; w.regular {
		w.user.regular++
	}
	s.running++
	w.user.running++
}

func (s *slots) leave(w *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	user := w.user
	if w.regular {
		user.regular--
	}
	s.running--
	user.running--
	s.dispatch(user)
	s.part(user)
}

// dispatch starts whoever may start now. Only this user's own count has changed.
func (s *slots) dispatch(user *slotUser) {
	grant := func(w *waiter) bool {
		w.user.pending--
		s.start(w)
		close(w.granted)
		return true
	}
	for s.queue.Waiting(fair.Cluster) > 0 && s.hasHeadroom(user, true) {
		s.queue.Remove(fair.Cluster, grant)
	}
	if s.held || s.keptForStranded() {
		return
	}
	for s.queue.Waiting(user.name) > 0 && (s.belowShare(user) && s.hasHeadroom(user, false) || s.roundedOut(user)) {
		if _, next, _ := s.queue.Peek(); next.user == user || s.mayKeepUp(next.user) {
			grant(s.pop())
			continue
		}
		// It pays for one share's worth of turns at most, or a flood of long runs would build up credit.
		if user.skipped++; user.skipped <= s.share(user) {
			s.queue.Charge(user.name, 1)
		}
		s.queue.Remove(user.name, grant)
	}
	for s.running < s.capacity && s.queue.Len() > 0 {
		grant(s.pop())
	}
}

func (s *slots) pop() *waiter {
	_, w, _ := s.queue.Pop()
	w.user.skipped = 0
	return w
}

// hold stops waiting attempts from starting, or lets them again.
func (s *slots) hold(held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = held
	s.dispatchAll()
}

func (s *slots) dispatchAll() {
	for _, user := range s.active {
		s.dispatch(user)
	}
}

// backlog returns how long a tenant's new attempt may expect to wait, judging by those before it.
func (s *slots) backlog(tenant string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, ok := s.queue.First(tenant)
	if !ok {
		return 0
	}
	// A queue that has only just formed shows its length in nobody's wait yet.
	return max(time.Since(first.since), briefAttempt*time.Duration(s.queue.Waiting(tenant))/time.Duration(s.share(first.user)))
}

// counts returns how many attempts run, and how many wait.
func (s *slots) counts() (running, waiting int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running, s.queue.Len()
}
