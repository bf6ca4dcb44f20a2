package admit

import (
	"sync/atomic"
	"time"
)

// A Ticket follows one started run, which is busy at first. It is safe for concurrent use.
type Ticket struct {
	controller *Controller
	line       *line
	sandbox    bool
	seats      int
	waited     time.Duration
	cost       atomic.Int64

	// Guarded by the controller's mutex.
	paid  time.Duration
	again int // attempts after the first
	busy  int // reasons to be busy, less reasons to be idle
	since int // the tick at which it became busy or idle
	slept int // in ticks
	woken int // its part of Controller.woken
	done  bool
}

// Busy says that the run has something to do, until a matching Idle. The two nest in either order.
func (t *Ticket) Busy() { t.change(1) }

// Idle says that the run sleeps or waits for another, until a matching Busy.
func (t *Ticket) Idle() { t.change(-1) }

// Charge adds to what the run has cost, in CPU time of all nodes together.
func (t *Ticket) Charge(cost time.Duration) { t.cost.Add(int64(cost)) }

// Again pays in advance for another attempt, as the start paid for the first.
func (t *Ticket) Again() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.again++
	t.pay(time.Duration(t.cost.Load()) + *t.line.usualCost(t.sandbox))
}

// Waited returns how long the run waited for its turn, stalls left out.
func (t *Ticket) Waited() time.Duration { return t.waited }

// OverShare reports whether the tenant has lately had a backlog.
func (t *Ticket) OverShare() bool {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.fifo && c.overShare(t.line)
}

// Heavy reports whether the tenant's sandboxes usually use much CPU, or are too new to tell.
func (t *Ticket) Heavy() bool {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return t.controller.heavy(t.line)
}

// Computing says that the run has computed for long, which makes its tenant's runs heavy before any has ended.
func (t *Ticket) Computing() {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.line.heavyUntil = t.controller.progress + computedTicks
}

// Done ends the run and settles its cost. Later calls do nothing.
func (t *Ticket) Done() {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.done {
		return
	}
	cost := min(time.Duration(t.cost.Load()), maxCharge)
	t.pay(cost)
	c.turns.Refund(t.line.tenant, uint64(t.paid-cost))
	woke := float64(min(t.slept/longSleepTicks, 1))
	c.pacing.ended++
	t.line.waking += (woke - t.line.waking) / 16
	c.pacing.lastEnd = c.ticks
	usual := t.line.usualCost(t.sandbox)
	if cost > 0 { // or else it was killed before it started
		*usual += (cost/time.Duration(1+t.again) - *usual) / 16
	}
	if t.done = true; t.busy > 0 {
		t.rise()
	}
}

// pay brings what the tenant has paid for the run up to cost. A charge that waited for the run's end would
// slow the tenant in other seconds than those in which it took the cluster's time.
func (t *Ticket) pay(cost time.Duration) {
	if cost = min(cost, maxCharge); cost > t.paid {
		t.controller.turns.Charge(t.line.tenant, uint64(cost-t.paid))
		t.paid = cost
	}
}

func (t *Ticket) change(by int) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	was := t.busy > 0
	switch t.busy += by; {
	case t.done || was == (t.busy > 0):
	case was:
		t.pay(time.Duration(t.cost.Load()))
		t.rise()
	default:
		t.slept += t.controller.ticks - t.since
		t.woken = t.seats
		t.controller.woken += t.woken
		t.sit()
	}
}

func (t *Ticket) sit() {
	c := t.controller
	t.since = c.ticks
	t.line.busy += t.seats
	c.seated += t.seats
	c.seatedAt[t.since%seatTicks] += t.seats
}

func (t *Ticket) rise() {
	c := t.controller
	t.line.busy -= t.seats
	c.woken -= t.woken
	if c.ticks-t.since < seatTicks {
		c.seated -= t.seats
		c.seatedAt[t.since%seatTicks] -= t.seats
	}
	t.since = c.ticks
	c.dispatch(t.line)
}
