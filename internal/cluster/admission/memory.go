package admission

import "math"

// Memory
//
// A run does not say how much memory it will need. So each claims what its tenant's runs have lately needed, or what it
// holds if that is more, and a run starts only if its claim fits. As in a pool, the last part is kept for tenants that
// claim less than their parts. A wrong estimate ends in an eviction: see package cgroup.

const (
	// Claims may come to these parts of the memory: anyone's, and those of tenants below their parts. Evictions begin at 8/9.
	memoryCapacity, memoryLimit = 0.7, 0.85
	// What ended runs needed is forgotten over this many ticks, in case later ones are smaller and do not end.
	memoryTicks = 1200
)

type memory struct {
	// total is what runs hold and could take. It is zero until it has been measured.
	total   float64
	claimed float64
}

// A memoryAccount is about one tenant's sandboxes.
type memoryAccount struct {
	held     float64 // by those that have been measured
	measured int
	claimed  float64
	// usual is the mean peak of those that have ended, as of a tick.
	usual       float64
	asOf, ended int
}

// SetFreeMemory takes how many more bytes sandboxes could take now.
func (c *Controller) SetFreeMemory(bytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.total = float64(max(bytes, 1))
	for _, l := range c.active {
		c.memory.total += l.memory.held
	}
}

// Holds says how much memory the run's sandbox has now.
func (t *Ticket) Holds(bytes int64) {
	c, m := t.controller, &t.queue.line.memory
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !t.hasPlace {
		return
	}
	if t.peakBytes == 0 {
		m.measured++
	}
	m.held += float64(bytes) - t.heldBytes
	t.heldBytes, t.peakBytes = float64(bytes), max(t.peakBytes, float64(bytes), 1)
	c.claim(t.queue.line)
}

// releaseMemory is called as a run leaves its sandbox. One that was too brief to be measured needed none.
func (t *Ticket) releaseMemory() {
	c, m := t.controller, &t.queue.line.memory
	if t.peakBytes > 0 {
		m.held, m.measured = m.held-t.heldBytes, m.measured-1
	}
	m.ended++
	m.fade(c.ticks)
	average(&m.usual, t.peakBytes, m.ended)
	t.heldBytes, t.peakBytes = 0, 0
	c.claim(t.queue.line)
}

func (m *memoryAccount) fade(now int) {
	if now != m.asOf {
		m.usual, m.asOf = m.usual*math.Exp(float64(m.asOf-now)/memoryTicks), now
	}
}

func (c *Controller) expectedBytes(l *line) float64 {
	l.memory.fade(c.ticks)
	return max(l.memory.usual, l.memory.held/float64(max(l.memory.measured, 1)))
}

// claim brings a tenant's claim up to date.
func (c *Controller) claim(l *line) {
	claimed := float64(l.queues[sandboxes].placed) * c.expectedBytes(l)
	c.memory.claimed += claimed - l.memory.claimed
	l.memory.claimed = claimed
}

func (c *Controller) countMemory() {
	for _, l := range c.active {
		c.claim(l)
	}
}

// hasMemory is always true for a tenant's first sandbox, which others' long runs would otherwise keep out for good.
func (c *Controller) hasMemory(q *queue) bool {
	if q.kind == inline || q.placed == 0 || c.memory.total == 0 {
		return true
	}
	needed := c.memory.claimed + c.expectedBytes(q.line)
	return needed <= memoryCapacity*c.memory.total ||
		needed <= memoryLimit*c.memory.total && q.line.memory.claimed < c.memoryPart(q.line)
}

func (c *Controller) memoryPart(l *line) float64 {
	return memoryCapacity * c.memory.total * l.weight / c.weight
}
