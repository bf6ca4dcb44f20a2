package admission

import (
	"sync"
	"time"
)

// Sampling
//
// A sample costs several system calls and a wake-up, and serves only to decide when more runs start. So a light
// tenant's sandbox is no longer sampled once it sleeps, until that tenant has a backlog, or the cores or the memory
// are scarce. See journal/cost-of-a-run.md.

const (
	// A sandbox is first sampled after firstSample. The wait then doubles, up to rarestSample.
	firstSample, rarestSample = 20 * time.Millisecond, time.Second
	// lightCPU is the most that the usual run of a light tenant computes. It is too little to fill much memory, too.
	lightCPU = 50 * time.Millisecond
	// Cores are scarce once agents use this part of them. Sleepers that woke unseen could then pile up.
	scarceCores = 0.75
)

// A Probe looks into a sandbox.
type Probe interface {
	// Runnable returns how many of its threads want a core.
	Runnable() int
	HeldBytes() int64
}

// A Sampler tells a ticket whether its sandbox computes or sleeps, and how much memory it holds.
type Sampler struct {
	Ticket *Ticket
	// AfterFunc is like time.AfterFunc. It must not call the Controller.
	AfterFunc func(time.Duration, func()) (stop func() bool)

	mutex         sync.Mutex
	probe         Probe
	used          func() time.Duration
	stop          func() bool
	wait          time.Duration
	bytes         int64
	asleep, ended bool
}

// Start is called once the sandbox runs its command.
func (s *Sampler) Start(probe Probe) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probe, s.wait = probe, firstSample
	s.stop = s.AfterFunc(s.wait, s.sample)
}

// Meter takes a function that returns what the command has computed so far.
func (s *Sampler) Meter(used func() time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used = used
}

// End is called once the command has ended, or failed to start.
func (s *Sampler) End() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ended = true
	if s.stop != nil {
		s.stop()
	}
	s.note(false, 0)
}

func (s *Sampler) sample() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return
	}
	threads := s.probe.Runnable()
	if threads > 0 || !s.Ticket.suspendSamples(s.resume) {
		bytes := s.probe.HeldBytes()
		// One that is runnable may have had no core, so it has longer to show that it grows.
		s.Ticket.Holds(bytes, bytes <= s.bytes+s.bytes/8 && (threads == 0 || s.wait >= rarestSample))
		s.bytes, s.wait = bytes, min(2*s.wait, rarestSample)
		s.stop = s.AfterFunc(s.wait, s.sample)
	}
	if threads == 0 && s.used != nil && s.Ticket.fallsAsleep(s.asleep) {
		s.Ticket.Slept(s.used())
	}
	s.note(threads == 0, threads) // last, since a run that sleeps lets another start
}

func (s *Sampler) resume() { s.AfterFunc(0, s.sample) }

func (s *Sampler) note(asleep bool, threads int) {
	if asleep && !s.asleep {
		s.Ticket.Idle()
	} else if s.asleep && !asleep {
		s.Ticket.Busy()
	}
	s.asleep = asleep
	s.Ticket.Computing(threads)
}

// fallsAsleep reports whether a sandbox with no thread to run sleeps for the first time, and not just in a call.
func (t *Ticket) fallsAsleep(noted bool) bool {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return !t.bill.slept && (t.busy <= 0 || !noted && t.busy == 1)
}

// suspendSamples reports whether a sandbox that sleeps needs no samples until resume is called. It counts as small.
func (t *Ticket) suspendSamples(resume func()) bool {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := t.queue
	light := q.ended > 0 && q.usualCPU < lightCPU
	if !light || !t.hasPlace || q.len() > 0 || c.isScarce() {
		return false
	}
	t.resume, q.suspended = resume, true
	t.hold(t.footprint.bytes, true)
	return true
}

func (c *Controller) isScarce() bool { return c.memory.scarce || c.coresAreScarce() }

func (c *Controller) coresAreScarce() bool { return c.books.busyCores > scarceCores*float64(c.cores) }

// resumeSamples is called at each tick.
func (c *Controller) resumeSamples(q *queue) {
	if !q.suspended || q.waited(c.progress) <= backlogTicks && !c.isScarce() {
		return
	}
	q.suspended = false
	for e := q.running.Front(); e != nil; e = e.Next() {
		if t := e.Value.(*Ticket); t.resume != nil {
			t.resume()
			t.resume = nil
		}
	}
}
