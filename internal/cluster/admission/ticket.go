package admission

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// The charge for one run is bounded, since a long one is paid for in CPU shares as it goes.
	maxCharge = time.Second
	// Runs are heavy if they usually cost this much.
	heavyCost = 50 * time.Millisecond
)

// A Ticket follows one started run, which is busy at first. It is safe for concurrent use.
type Ticket struct {
	controller   *Controller
	queue        *queue
	seats, bytes int
	prompt       bool         // it hardly waited to start
	cost         atomic.Int64 // of this attempt
	computed     atomic.Int64 // the part of that which its agent used
	slowest      atomic.Int64 // of its small calls

	// Guarded by the controller's mutex.
	paid     time.Duration // for this attempt
	busy     int           // reasons to be busy, less reasons to be idle
	since    int           // the tick at which it became busy or idle
	slept    int           // in ticks
	woken    int           // its part of the window's woken
	hasPlace bool
	unplaced bool // it has never had one
	arrived  int  // when it began to wait for one
	placed   func()
	done     bool
}

// Busy says that the run has something to do, until a matching Idle. The two nest in either order.
func (t *Ticket) Busy() { t.change(1) }

// Idle says that the run sleeps or waits for another, until a matching Busy.
func (t *Ticket) Idle() { t.change(-1) }

// Charge adds work that was done on the run's behalf, in CPU time of all nodes together.
func (t *Ticket) Charge(cost time.Duration) {
	t.cost.Add(int64(cost))
	t.queue.line.work.Add(int64(cost))
}

// Computed adds CPU time that the run's agent used.
func (t *Ticket) Computed(cost time.Duration) {
	t.cost.Add(int64(cost))
	t.computed.Add(int64(cost))
}

// Answered notes how long the cluster took over a small call, not counting waits for other runs.
func (t *Ticket) Answered(latency time.Duration) {
	if int64(latency) > t.slowest.Load() {
		t.slowest.Store(int64(latency))
	}
}

// Asking says that the run waits for the leader to accept it, until Heard.
func (t *Ticket) Asking() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.controller.window.asking += t.seats
}

// Heard takes how long the leader's answer took. A full leader makes new runs wait first, so that is the earliest sign of it.
func (t *Ticket) Heard(latency time.Duration) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	w := &t.controller.window
	if w.asking -= t.seats; latency > slowCall {
		w.observe(latency, false)
	}
}

// Enter reports whether the run has a place for an attempt. If not, it calls placed once it has, unless Leave comes
// first. That must not block, or call the Controller. An urgent attempt holds reservations, so others wait for it.
func (t *Ticket) Enter(urgent bool, placed func()) bool {
	c, q := t.controller, t.queue
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case t.hasPlace:
	case urgent && c.used[q.pool] < c.limit[q.pool], len(q.attempts) == 0 && c.hasRoom(q.line, q.pool):
		t.place()
	case urgent:
		q.attempts = slices.Insert(q.attempts, 0, t)
	default:
		q.attempts = append(q.attempts, t)
	}
	if !t.hasPlace {
		t.arrived, t.placed, c.queued = c.progress, placed, c.queued+1
	}
	return t.hasPlace
}

// Leave gives up the run's place, or its turn for one. It may be repeated.
func (t *Ticket) Leave() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.leave()
	t.controller.dispatch()
}

// Lost settles an attempt that a conflict aborted. One that lost to another tenant is free.
func (t *Ticket) Lost(toOthers bool) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.leave()
	if cost := t.settle(); toOthers {
		t.charge(-cost)
		t.queue.line.work.Add(int64(-cost))
	}
}

// Heavy reports whether the tenant's runs usually use much CPU.
func (t *Ticket) Heavy() bool {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return t.queue.heavy()
}

func (q *queue) heavy() bool { return q.cost >= heavyCost }

// Computing says that the run computes for this long at least. Runs that share the cores all end late, so their
// tenant's usual cost cannot wait for one to end.
func (t *Ticket) Computing(length time.Duration) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.queue.cost = max(t.queue.cost, min(length, heavyCost))
}

// Done ends the run and settles its cost. Later calls do nothing.
func (t *Ticket) Done() {
	c, q := t.controller, t.queue
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.done {
		return
	}
	t.leave()
	t.settle()
	if t.done = true; t.busy > 0 {
		t.rise()
	}
	q.sleeping += gain * (float64(min(t.slept/longTicks, 1)) - q.sleeping)
	q.line.runs, q.line.bytes = q.line.runs-1, q.line.bytes-t.bytes
	c.window.ended++
	if latency := time.Duration(t.slowest.Load()); latency > 0 {
		c.window.observe(latency, t.prompt && !c.backlogged(q.line))
	}
	c.dispatch()
}

// place pays in advance for an attempt's usual cost, here and in the leader's accounts. Runs that think do their work
// seconds after they start, and weights that were corrected so late would swing.
func (t *Ticket) place() {
	c, q := t.controller, t.queue
	l := q.line
	l.tag = max(l.tag, c.now-float64(burst))
	c.now, c.lastStart = max(c.now, l.tag), c.ticks
	if t.paid == 0 {
		t.paid = q.cost
		t.charge(t.paid)
		c.window.time -= float64(t.paid)
	}
	l.work.Add(int64(t.paid))
	t.hasPlace, q.rate, q.rated = true, q.usualRate(c.progress)+1.0/usualTicks, c.progress
	l.held[q.pool]++
	c.used[q.pool]++
	t.arrive()
}

func (t *Ticket) arrive() {
	if t.unplaced {
		t.unplaced = false
		t.queue.unplaced--
	}
}

func (t *Ticket) leave() {
	c, q := t.controller, t.queue
	t.arrive()
	if t.hasPlace {
		t.hasPlace = false
		q.line.work.Add(int64(-t.paid))
		q.line.held[q.pool]--
		c.used[q.pool]--
	} else if i := slices.Index(q.attempts, t); i >= 0 {
		q.attempts, c.queued = slices.Delete(q.attempts, i, i+1), c.queued-1
	}
}

// settle ends an attempt, and returns what it cost.
func (t *Ticket) settle() time.Duration {
	cost := min(time.Duration(t.cost.Swap(0)), maxCharge)
	t.charge(cost - t.paid)
	if cost > 0 { // or else it was killed before it started
		t.queue.settled++
		t.queue.cost += time.Duration(max(gain, 1/(1+t.queue.settled)) * float64(cost-t.queue.cost))
	}
	// Other nodes did the rest of the work.
	t.controller.window.time += float64(max(t.paid-time.Duration(t.computed.Swap(0)), 0))
	t.paid = 0
	return cost
}

func (t *Ticket) charge(cost time.Duration) {
	l := t.queue.line
	l.tag += float64(cost) / (l.weight * l.boost)
}

func (t *Ticket) change(by int) {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	was := t.busy > 0
	switch t.busy += by; {
	case t.done || was == (t.busy > 0):
	case was:
		t.rise()
		c.dispatch()
	default:
		t.slept += c.ticks - t.since
		t.woken = t.seats
		t.sit()
	}
}

func (t *Ticket) sit() {
	t.since = t.controller.ticks
	t.occupy(1)
}

func (t *Ticket) rise() {
	t.occupy(-1)
	t.since = t.controller.ticks
}

func (t *Ticket) occupy(runs int) {
	c, w, seats := t.controller, &t.controller.window, runs*t.seats
	t.queue.busy += runs
	t.queue.line.held[busySeats] += seats
	c.used[busySeats] += seats
	w.woken += runs * t.woken
	if c.ticks-t.since < longTicks {
		w.seated += seats
		w.seatedAt[t.since%longTicks] += seats
	}
}
