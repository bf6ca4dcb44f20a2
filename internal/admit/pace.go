package admit

// Pacing
//
// A run that thinks for seconds does most of its work when it wakes, long after its seat let it in. Seats alone
// then start too many while few are awake, and none while those wake together: starts swing between nothing and
// three times what the cluster can finish. So once woken runs have crowded the seats, and for as long as a backlog
// lasts, runs start little faster than they have lately ended. Only runs that sleep for long spend the budget. Seats pace the
// others well enough, and their backlog after a fault would use it up while the worker stood idle.

const (
	// A run sleeps for long if it is idle for this many in all.
	longSleepTicks = 10
	// Pacing begins only once a run has waited for lastingTicks, and ends when no tenant has had a backlog for as long.
	lastingTicks = 15
	// The rate of ends is an average over usualTicks. Starts may pass it by quicker, and by boost more while seats are free.
	usualTicks, quicker, boost = 60, 1.05, 0.3
	// However few end, this many may start in a tick for each seat.
	slowestPace = 0.02
	// A budget that is not spent is kept for bucketTicks, and free seats are averaged over roomTicks.
	bucketTicks, roomTicks = 10, 20
	// Runs that woke during a stall crowd the seats for about this long after it, which says nothing of capacity.
	recoveryTicks = 40
	// While starts are paced, woken runs may take this many times the seats before they stop starts altogether.
	wokenSlack = 6
)

type pacing struct {
	on           bool
	ended, usual float64 // runs in this tick, and in the usual one
	budget       float64 // runs that may start
	room         float64 // the part of the seats that has lately been free
	// The last tick at which each was true.
	lastEnd, lastStall, lastBacklog int
}

// pace adds the next tick's budget.
func (c *Controller) pace() {
	p := &c.pacing
	longestWait := c.longestWait()
	if longestWait > backlogTicks {
		p.lastBacklog = c.ticks
	}
	if c.stalled() && c.ticks-p.lastEnd > stallTicks && c.seated >= c.open {
		p.lastStall = c.ticks
		return
	}
	crowded := c.woken > c.seats && c.seated > c.open+c.seats/2 && c.ticks-p.lastStall > recoveryTicks
	p.on = p.on && c.ticks-p.lastBacklog <= lastingTicks || crowded && longestWait > lastingTicks

	p.usual, p.ended = p.usual+(p.ended-p.usual)/usualTicks, 0
	p.room += (max(0, 1-float64(c.seated)/float64(c.open)) - p.room) / roomTicks
	allowed := max((quicker+boost*p.room)*p.usual, slowestPace*float64(c.seats))
	p.budget = min(max(p.budget, -1)+allowed, bucketTicks*allowed)
}
