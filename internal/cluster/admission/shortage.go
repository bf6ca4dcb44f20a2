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

// mayAddRun reports whether the worker's own memory lets a tenant start another run.
func (c *Controller) mayAddRun(l *line) bool {
	return !c.memory.short || l.tickets == 0 || float64(l.tickets) < float64(c.tickets)/2*l.weight/c.weight
}
