package admission

// The worker's own memory
//
// Places and claims bound only what is in sandboxes. A run also takes memory inside the worker, and keeps it while it has
// no place, as when its commit is parked. Under a slow cluster such runs would pile up without end. So a worker that is
// short of memory aims at half the runs that it has. A tenant below its part of those still starts more, and runs that
// have started go on, since others may wait for them. See journal/an-overloaded-worker.md.

// SetShort says whether the worker itself is short of memory.
func (c *Controller) SetShort(short bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.short = short
}

// SetWaitingRoom bounds the memory of runs that have finished, and wait for their checks.
func (c *Controller) SetWaitingRoom(bytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.waitingRoom = bytes
}

// Keeps says how much of the worker's memory the run holds while it waits for its checks.
func (t *Ticket) Keeps(bytes int64) { t.update(func() { t.keeps = bytes }) }

// mayAddRun reports whether the worker's own memory lets a tenant start another run.
func (c *Controller) mayAddRun(l *line) bool {
	return !c.fillsWaitingRoom(l) && (!c.memory.short || l.tickets == 0 || float64(l.tickets) < float64(c.tickets)/2*l.weight/c.weight)
}

// fillsWaitingRoom reports whether that is full, and a tenant has more than its part. Its runs there wait for no new one.
func (c *Controller) fillsWaitingRoom(l *line) bool {
	room := c.memory.waitingRoom
	return room > 0 && c.memory.waiting > room && float64(l.memory.waiting) > float64(room)*l.weight/c.weight
}
