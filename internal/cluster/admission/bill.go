package admission

import "time"

// A bill is the guess that one attempt has in its tenant's tag. It makes tenants take turns, though CPU is measured only
// later. Once the attempt sleeps it is cut to what such runs compute afterwards, and the attempt's end takes it out.
type bill struct {
	guess float64 // in the tag's unit
	// If the attempt has slept, it first did so at a tick, and its run had then used early.
	slept   bool
	sleptAt int
	early   time.Duration
}

func (t *Ticket) expect(cpu time.Duration) {
	a, guess := &t.line.account, float64(cpu)*t.line.account.rate
	a.tag, t.bill.guess = a.tag+guess-t.bill.guess, guess
}

// openBill is called as an attempt takes its place. What it computes at once is measured within a tick.
func (t *Ticket) openBill() {
	c, q, a := t.controller, t.queue, &t.line.account
	c.books.latest = max(c.books.latest, a.tag)
	t.expect(max(q.usualLate+min(max(q.usualCPU-q.usualLate, 0), TickInterval), usualStart))
	t.bill.slept, a.step, a.startedAt, a.movedAt = false, t.bill.guess, c.ticks, c.ticks
}

// used returns what the run has been billed, as far as its ended commands tell.
func (t *Ticket) used() time.Duration { return time.Duration(t.computed.Load() + t.work.Load()) }

// Slept says that the attempt's command sleeps, and what that has computed. Only the first call counts.
func (t *Ticket) Slept(used time.Duration) { t.update(func() { t.sleep(used) }) }

func (t *Ticket) sleep(used time.Duration) {
	if b := &t.bill; t.hasPlace && !b.slept {
		b.slept, b.sleptAt, b.early = true, t.controller.ticks, t.used()+used
		t.expect(t.queue.usualLate)
	}
}

// settleBill is called after each change in what the run does.
func (t *Ticket) settleBill() {
	if t.controller.bill(t.line, 0); !t.hasPlace {
		t.expect(0)
	} else if t.queue.kind == inline && t.busy <= 0 {
		t.sleep(0)
	}
}

// closeBill is called as an attempt leaves its place. One that was stopped early counts too, as it was booked like any other.
func (t *Ticket) closeBill() {
	q, late, sleep := t.queue, time.Duration(0), 0
	if t.bill.slept {
		late, sleep = max(t.used()-t.bill.early, 0), t.controller.ticks-t.bill.sleptAt
	}
	q.left++
	average(&q.usualLate, min(late, maxCharge), q.left)
	average(&q.usualSleep, float64(sleep), q.left)
}
