package admission

import "math"

// Memory
//
// A run does not say how much memory it will need. So each claims what its tenant's runs have lately needed, and a run
// starts only if its claim fits. As in a pool, the last part is kept for tenants that claim less than their parts.
// A run that has far outlasted those that ended is not like them, and claims what it holds.
// A wrong estimate ends in an eviction: see package cgroup.

const (
	// Claims may come to these parts of the memory: anyone's, and those of tenants below their parts.
	memoryCapacity, memoryLimit = 0.7, 0.85
	// evictionPart is where package cgroup begins to evict.
	evictionPart = 8.0 / 9
	// What ended runs needed is forgotten over this many ticks, in case later ones are smaller and do not end.
	memoryTicks = 1200
	// A burst may be unlike the runs before it. So until they stop growing, runs claim at least unknownBytes,
	// except for as many as their tenant usually ends in usualTicks.
	unknownBytes = 256 << 20
	// A tenant's only sandbox never waits if it is known to need no more than smallBytes.
	smallBytes = 32 << 20
	// It is taken to be like the last one for this long.
	knownTicks = 5 * memoryTicks
	// A run that has stopped growing is settled once it has lasted this many times as long as those that ended.
	settledRatio = 2
)

type memory struct {
	// total is what runs hold and could take. It is zero until it has been measured.
	total float64
	// most, unless zero, bounds the total, in which a run's last sample may stand for memory that is free again.
	most    float64
	claimed float64
	guessed float64 // of that, what runs which have stopped growing do not hold
	// kept is for the tenant that has waited longest for its only sandbox. Those above their parts leave it free.
	kept   float64
	scarce bool
	short  bool // see SetShort
	// waiting is what runs have said that they keep, and waitingRoom its bound. Zero means none.
	waiting, waitingRoom int64
	survey               survey
}

// A memoryAccount is about one tenant's sandboxes.
type memoryAccount struct {
	all, grown, settled sizes
	claimed, guessed    float64
	// usual is the mean peak of those that have ended, as of a tick. byteTicks is their mean of peak times length.
	usual, byteTicks float64
	asOf, ended      int
	// last is the peak of the latest that has ended, at a tick.
	last        float64
	lastAt      int
	lastCommand uint64
	// waiting is its part of the worker's.
	waiting int64
}

// sizes sums up some sandboxes that have been measured.
type sizes struct{ count, bytes float64 }

func (s sizes) mean() float64 { return s.bytes / max(s.count, 1) }

// lack returns by how much they fall short of some size each.
func (s sizes) lack(each float64) float64 { return max(s.count*each-s.bytes, 0) }

// A footprint is one sandbox's memory.
type footprint struct {
	measured, grown, settled bool
	bytes, peak              float64
}

func (m *memoryAccount) add(f footprint, sign float64) {
	if f.measured {
		m.all = sizes{m.all.count + sign, m.all.bytes + sign*f.bytes}
	}
	if f.grown {
		m.grown = sizes{m.grown.count + sign, m.grown.bytes + sign*f.bytes}
	}
	if f.settled {
		m.settled = sizes{m.settled.count + sign, m.settled.bytes + sign*f.bytes}
	}
}

// SetFreeMemory takes how many more bytes sandboxes could take now.
func (c *Controller) SetFreeMemory(bytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.total = float64(max(bytes, 1))
	for _, l := range c.active {
		c.memory.total += l.memory.all.bytes
	}
	if c.memory.most > 0 {
		c.memory.total = min(c.memory.total, c.memory.most)
	}
}

// SetMostMemory takes what sandboxes hold and could take, as measured at one moment. It comes before SetFreeMemory.
func (c *Controller) SetMostMemory(bytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.most = float64(bytes)
}

// SetScarce says whether sandboxes hold enough of the memory for each to be worth measuring.
func (c *Controller) SetScarce(scarce bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.scarce = scarce
}

// Holds says how much memory the run's sandbox has now, and whether it seems to have stopped growing.
func (t *Ticket) Holds(bytes int64, grown bool) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.hold(float64(bytes), grown)
}

func (t *Ticket) hold(bytes float64, grown bool) {
	c, f := t.controller, &t.footprint
	if !t.hasPlace || t.queue.kind != sandboxes || t.room > 0 {
		return
	}
	t.line.memory.add(*f, -1)
	*f = footprint{measured: true, grown: f.grown || grown, settled: f.settled, bytes: bytes, peak: max(f.peak, bytes)}
	t.line.memory.add(*f, 1)
	c.updateClaim(t.line)
}

// releaseMemory is called as a run leaves its sandbox. One that was too brief to be measured needed none.
func (t *Ticket) releaseMemory() {
	c, m := t.controller, &t.line.memory
	m.add(t.footprint, -1)
	m.ended++
	m.fade(c.ticks)
	average(&m.usual, t.footprint.peak, m.ended)
	average(&m.byteTicks, t.footprint.peak*float64(c.ticks-t.placedAt), m.ended)
	m.last, m.lastAt, m.lastCommand, t.footprint = t.footprint.peak, c.ticks, t.command, footprint{}
	c.updateClaim(t.line)
}

func (m *memoryAccount) fade(now int) {
	if now != m.asOf {
		kept := math.Exp(float64(m.asOf-now) / memoryTicks)
		m.usual, m.byteTicks, m.asOf = m.usual*kept, m.byteTicks*kept, now
	}
}

// settle finds the runs that have outlasted those that ended, of which the larger count for more. It is called at each tick.
func (c *Controller) settle(l *line) {
	m := &l.memory
	if m.usual <= m.grown.mean() || m.settled.count == m.grown.count {
		return
	}
	for e := l.queues[sandboxes].running.Front(); e != nil; e = e.Next() {
		t := e.Value.(*Ticket)
		if float64(c.ticks-t.placedAt)*m.usual <= settledRatio*m.byteTicks {
			return
		}
		if f := &t.footprint; f.grown && !f.settled {
			m.add(*f, -1)
			f.settled = true
			m.add(*f, 1)
		}
	}
}

// expected returns what so many of a tenant's sandboxes would hold, if those that are not settled came to some size each.
func (m *memoryAccount) expected(runs, each float64) float64 { return runs*each - m.settled.lack(each) }

func (c *Controller) expectedBytes(l *line) float64 {
	l.memory.fade(c.ticks)
	return max(l.memory.usual, l.memory.grown.mean(), l.memory.all.mean())
}

// claim returns what a tenant would claim with some more sandboxes.
func (c *Controller) claim(l *line, more int) float64 {
	q, each := &l.queues[sandboxes], c.expectedBytes(l)
	runs := float64(q.claiming() + more)
	if runs == 1 && l.memory.grown.count == 0 {
		each = max(each, l.memory.last)
	}
	unknown := max(runs-l.memory.grown.count-q.ends.at(c.ticks)*usualTicks, 0)
	return max(l.memory.expected(runs, each), runs*max(l.memory.grown.mean(), l.memory.all.mean())) + unknown*max(unknownBytes-each, 0)
}

func (c *Controller) updateClaim(l *line) {
	m, each := &l.memory, c.expectedBytes(l)
	claimed, guessed := c.claim(l, 0), max(m.grown.lack(each)-m.settled.lack(each), 0)
	c.memory.claimed += claimed - m.claimed
	c.memory.guessed += guessed - m.guessed
	m.claimed, m.guessed = claimed, guessed
}

// claimedByOthers returns what counts against a tenant. An estimate may rise far past the memory after its runs have started,
// so guesses take none of the part that is kept for tenants below theirs.
func (c *Controller) claimedByOthers(l *line) float64 {
	claimed, guessed := c.memory.claimed-l.memory.claimed, c.memory.guessed-l.memory.guessed
	return max(claimed-guessed, min(claimed, memoryCapacity*c.memory.total))
}

func (c *Controller) hasMemory(q *queue) bool {
	if q.kind == inline || c.memory.total == 0 {
		return true
	}
	l := q.line
	needed := c.claimedByOthers(l) + c.claim(l, 1)
	if q.placed == 0 {
		return needed <= memoryLimit*c.memory.total || c.firstMayOverdraw(q)
	}
	return needed+c.memory.kept <= memoryCapacity*c.memory.total ||
		needed <= memoryLimit*c.memory.total && l.memory.claimed < c.memoryPart(l)
}

// firstMayOverdraw reports whether a tenant's only sandbox starts though its claim does not fit.
func (c *Controller) firstMayOverdraw(q *queue) bool {
	l := q.line
	size := max(c.expectedBytes(l), l.memory.last)
	switch {
	case c.pools[sandboxes].used == 0, c.memory.claimed < size/4: // to wait would gain it little
		return true
	case len(q.attempts) > 0 && q.attempts[0].urgent: // the others may be waiting for it
		return true
	case l.memory.ended > 0 && size <= smallBytes, !c.knowsSize(l) && c.hasRoomForATrial():
		return true
	case q.waited(c.progress) <= usualWait:
		return false
	case !c.knowsSize(l):
		size = c.unknownSize()
	case q.nextCommand() != l.memory.lastCommand && !c.latelyFreed(size/4): // it may be small, and the wait may be long
		size = min(size, c.unknownSize())
	}
	// Others' long runs must not keep it from its part for good. Any eviction falls on one that has more.
	return size <= c.memoryPart(l) || c.claimedByOthers(l)+size <= memoryLimit*c.memory.total
}

// unknownSize is no more than is kept for tenants below their parts, or a small worker would have no room for it.
func (c *Controller) unknownSize() float64 {
	return min(unknownBytes, (memoryLimit-memoryCapacity)*c.memory.total)
}

// nextCommand returns that of the run whose turn is next. The queue must not be empty.
func (q *queue) nextCommand() uint64 {
	if len(q.attempts) > 0 {
		return q.attempts[0].command
	}
	return q.nextLane().offers[0].Command
}

// latelyFreed reports whether some tenant's last sandbox held so much, and has just ended.
func (c *Controller) latelyFreed(bytes float64) bool {
	return bytes <= recall(&c.memory.survey, &c.memory.survey.mostFreed, func() float64 {
		most := -1.0
		for _, l := range c.lines {
			if c.ticks-l.memory.lastAt <= usualWait {
				most = max(most, l.memory.last)
			}
		}
		return most
	})
}

func (c *Controller) knowsSize(l *line) bool {
	return l.memory.ended > 0 && c.ticks-l.memory.lastAt < knownTicks
}

// hasRoomForATrial reports whether a tenant of which nothing is known may start a sandbox. Such go one at a time, and
// each is taken to be like the others of its kind, once there are several.
func (c *Controller) hasRoomForATrial() bool {
	return recall(&c.memory.survey, &c.memory.survey.trialFits, c.weighTrials)
}

func (c *Controller) weighTrials() bool {
	var trials sizes
	for _, l := range c.active {
		if m := &l.memory; !c.knowsSize(l) && l.queues[sandboxes].placed == 1 {
			if m.grown.count == 0 {
				return false
			}
			trials = sizes{trials.count + 1, trials.bytes + m.grown.bytes}
		}
	}
	return trials.count < 2 || trials.mean() <= smallBytes || c.memory.claimed+trials.mean() <= memoryLimit*c.memory.total
}

// keepMemory is called at each tick.
func (c *Controller) keepMemory() {
	c.memory.kept = 0
	oldest := math.MaxInt
	c.memory.survey.begin()
	defer c.memory.survey.end()
	for _, l := range c.active {
		if q := &l.queues[sandboxes]; q.placed == 0 && q.arrived() < oldest && !c.hasMemory(q) {
			oldest, c.memory.kept = q.arrived(), c.claim(l, 1)
		}
	}
}

// fitsBesideSleepers reports whether all of a tenant's runs sleep and have stopped growing, and memory is free for one
// more. That one is taken to be as large as those that have ended. It is taken to be as large as the sleepers only up to
// the part between capacity and limit. last reports whether that part is all that is left.
func (c *Controller) fitsBesideSleepers(q *queue) (fits, last bool) {
	m, total := &q.line.memory, c.memory.total
	if q.computing > 0 || m.grown.count < float64(q.claiming()) {
		return false, false
	}
	next := max(min(c.expectedBytes(q.line), (memoryLimit-memoryCapacity)*total), m.usual)
	taken := c.claimedByOthers(q.line) + max(m.all.bytes, m.expected(float64(q.claiming()), m.usual))
	return taken+next <= memoryLimit*total, taken > memoryCapacity*total
}

// newestMayBeTheSender reports whether all of a tenant's runs wait for messages, and its newest arrival has another
// command than any of them. Their sizes then say nothing of its own, and to wait for their memory might never end.
// It is taken to be as large as the runs that have ended, so an eviction is not soon repeated.
func (c *Controller) newestMayBeTheSender(q *queue) bool {
	m := &q.line.memory
	if !q.extras.untried || c.claimedByOthers(q.line)+m.all.bytes+m.usual > evictionPart*c.memory.total {
		return false
	}
	command, repeatable := q.newest()
	if repeatable { // it needs no guess: see tentative.go
		return false
	}
	for e := q.running.Front(); e != nil; e = e.Next() {
		if t := e.Value.(*Ticket); t.receiving == 0 || t.command == command {
			return false
		}
	}
	return true
}

// fitsBesideWaiters reports whether all of a tenant's runs have stepped aside, and leave room for one like those that have ended.
// They may be waiting for that one, and so free nothing until it has run.
func (c *Controller) fitsBesideWaiters(q *queue) bool {
	m := &q.line.memory
	return q.aside > 0 && q.aside == q.placed && c.claimedByOthers(q.line)+m.all.bytes+m.usual <= memoryLimit*c.memory.total
}

func (c *Controller) memoryPart(l *line) float64 {
	return memoryCapacity * c.memory.total * l.weight / c.weight
}
