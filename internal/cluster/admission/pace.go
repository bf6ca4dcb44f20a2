package admission

// The pace of sleepers
//
// A run that sleeps comes back to the cores and the cluster seconds after it starts, so short queues say nothing of
// those under way. What each will compute then is booked as it starts, and the bookings drain as fast as the cores
// compute. Once the queue for the cluster has been full, a backlog of them also starts only about as fast as runs end.

const (
	// A run sleeps if that takes longer than this, and the cores may be booked as far ahead.
	sleepTicks = 2
	// While the queue for the cluster is short, starts may be overshoot times the ends. They also grow by themselves
	// over longestWait, for runs that are slow to end.
	overshoot = 1.25
)

// A pace is the whole worker's.
type pace struct {
	booked          float64 // in ticks of all the cores
	perTick, tokens float64 // in runs
}

func (q *queue) sleeps() bool { return q.usualSleep > sleepTicks }

// booking returns the ticks of all the cores that a queue's run takes when it wakes.
func (c *Controller) booking(q *queue) float64 {
	return float64(q.usualLate) / float64(c.cores) / float64(TickInterval)
}

// isOnPace lets a run start that is too large to fit, once less than a tick is booked. A tenant that is well
// behind does not wait for others' bookings, since the kernel will serve it first.
func (c *Controller) isOnPace(q *queue) bool {
	behind := q.line.account.tag+c.slack() < c.books.now
	return !q.sleeps() || (behind || c.pace.booked+min(c.booking(q), 1) < sleepTicks) && (c.pace.tokens > 0 || q.standing == 0)
}

// book is called as an attempt takes its place.
func (c *Controller) book(q *queue) {
	if q.sleeps() {
		c.pace.booked += c.booking(q)
		c.pace.tokens = max(c.pace.tokens-1, -1)
	}
}

// keepPace is called as each tick ends.
func (c *Controller) keepPace() {
	p, ends := &c.pace, c.ends.at(c.ticks)
	if c.currentTurns().congested {
		p.perTick = max(ends, float64(c.cores)/cpuPriority)
	} else {
		p.perTick = min(max(p.perTick+p.perTick/longestWait, overshoot*ends), inlinePlaces)
	}
	p.booked, p.tokens = max(p.booked-1, 0), min(p.tokens+p.perTick, 2*p.perTick)
}
