package worker

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Absence
//
// The kernel divides CPU among the tenants that have something to run. A fault blocks a tenant's agents or keeps its
// next ones away, and the others would take its part for as long as theirs last. Often the worker cannot see that
// demand, which waits at a client, a gateway or another worker. So when a tenant that has been computing stops, the
// others that compute are throttled until it is back.
//
// It may have left for good, so that wait is paid for from credit, which it earns by computing. Only an outage, which
// no tenant can cause, makes it longer. At other times, waiting takes less than a tenth of the worker's CPU.
//
// A newcomer has no credit, and the first windows of its share hold little but its wait to be accepted and to get
// a sandbox. So the worker keeps a small credit of its own, for a heavy tenant whose runs are all late to begin.

const (
	// An agent computes once it has been runnable for computingAfter, and its tenant for computingMemory after it.
	computingAfter, computingMemory = 500 * time.Millisecond, 10 * time.Second
	// A tenant that uses less in a tick is absent.
	leastUse = time.Millisecond
	// A tenant earns creditRate of the time for which it has the whole worker, and less for a part of it.
	creditRate, mostCredit = 0.1, 3 * time.Second
	// Runs are late once none has begun for longer than this. The worker earns lateRate of all time for those, up to mostCredit.
	lateAfter, lateRate = 50 * time.Millisecond, 0.025
	// After a restart nobody is known to compute yet, so an agent that has been runnable for workingAfter waits for late runs too.
	workingAfter = 150 * time.Millisecond
	// After an outage, runs need this long to come back.
	returnTime = 2 * time.Second
	// No agent is throttled for longer in all, which is well within what the sequencer allows past a time limit.
	longestThrottle = time.Minute
)

// cpuGroups is the part of cgroup.Tree that absences needs.
type cpuGroups interface {
	Used(tenant string) (time.Duration, error)
	Throttle(tenant string, throttled bool) error
}

// absences throttles tenants while another is absent. It has no clock, and is safe for concurrent use.
type absences struct {
	cores  int
	groups cpuGroups

	mutex   sync.Mutex
	tenants map[string]*presence // those that have or expect agents, or have lately computed
	outage  time.Duration        // how long it has lasted
	credit  time.Duration        // for tenants that are late
	// A restart loses every credit. For this much longer, not counting time in which nobody computes, a tenant starts with the most.
	lending time.Duration
}

type presence struct {
	agents map[*presentAgent]struct{}
	memory time.Duration // for how much longer it counts as computing
	used   time.Duration // of CPU, as of the last tick at which it counted
	credit time.Duration

	expected atomic.Int64  // runs that have yet to begin
	waited   time.Duration // for those, with no agent that has begun

	absent, working, exempt, throttled bool
}

// A presentAgent is a program in a sandbox.
type presentAgent struct {
	working, computing func() bool
	// pause stops its time limit.
	pause func() (resume func())
	// Others wait for an urgent one, so its tenant is not throttled.
	urgent bool

	begun     bool   // it has its sandbox
	resume    func() // set while it is throttled
	throttled time.Duration
}

func newAbsences(cores int, groups cpuGroups) *absences {
	return &absences{cores: cores, groups: groups, credit: mostCredit, tenants: map[string]*presence{}}
}

func (a *presentAgent) setThrottled(throttled bool) {
	switch {
	case throttled && a.resume == nil:
		a.resume = a.pause()
	case !throttled && a.resume != nil:
		a.resume()
		a.resume = nil
	}
}

// restarted is called before the first tick.
func (s *absences) restarted() { s.lending = computingMemory }

func (s *absences) presence(tenant string) *presence {
	p := s.tenants[tenant]
	if p == nil {
		p = &presence{agents: map[*presentAgent]struct{}{}}
		s.tenants[tenant] = p
	}
	return p
}

// expect notes that a heavy run waits to begin, until over is called. That may be repeated, and never blocks.
func (s *absences) expect(tenant string) (over func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.presence(tenant)
	p.expected.Add(1)
	return sync.OnceFunc(func() { p.expected.Add(-1) })
}

// begin notes that an agent which has arrived has its sandbox.
func (s *absences) begin(tenant string, agent *presentAgent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	agent.begun, s.tenants[tenant].waited = true, 0
}

// arrive notes that an agent runs, until leave is called.
func (s *absences) arrive(tenant string, agent *presentAgent) (leave func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.presence(tenant)
	p.agents[agent] = struct{}{}
	agent.setThrottled(p.throttled)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		agent.setThrottled(false)
		delete(p.agents, agent)
	}
}

// tick passes time. Nobody is throttled unless the worker is saturated, or late runs are about to saturate it.
func (s *absences) tick(elapsed time.Duration, saturated, outage bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outage += elapsed; !outage {
		s.outage = 0
	}
	outage = outage && s.outage < longestThrottle
	var awaited, computing bool
	for name, p := range s.tenants {
		err = errors.Join(err, s.observe(name, p, elapsed, outage))
		computing = computing || p.memory > 0
		switch {
		case !p.absent:
		case outage:
			awaited, p.credit = true, max(p.credit, returnTime)
		case p.credit >= elapsed:
			awaited, p.credit = true, p.credit-elapsed
		}
	}
	if computing {
		s.lending = max(s.lending-elapsed, 0)
	}
	awaited = awaited && saturated
	late := s.awaitLate(elapsed, outage, awaited)
	for name, p := range s.tenants {
		if throttled := (awaited && p.memory > 0 && !p.absent || late && p.waitsForLate()) && !p.exempt; throttled != p.throttled {
			p.throttled, err = throttled, errors.Join(err, s.groups.Throttle(name, throttled))
			for agent := range p.agents {
				agent.setThrottled(throttled)
			}
		}
		if p.memory <= 0 && len(p.agents) == 0 && p.expected.Load() == 0 {
			delete(s.tenants, name)
		}
	}
	return err
}

func (p *presence) waitsForLate() bool { return (p.memory > 0 || p.working) && !p.absent }

// awaitLate reports whether agents that compute should wait for runs that are late, and pays for that unless it is paid for.
func (s *absences) awaitLate(elapsed time.Duration, outage, paid bool) bool {
	s.credit = min(s.credit+time.Duration(lateRate*float64(elapsed)), mostCredit)
	var late, computing int
	for _, p := range s.tenants {
		if p.waited > lateAfter {
			late += int(p.expected.Load())
		} else if p.waitsForLate() && !p.exempt {
			computing += len(p.agents)
		}
	}
	switch {
	case late == 0 || computing == 0 || late+computing <= s.cores:
		return false
	case outage:
		s.credit = max(s.credit, returnTime)
	case paid:
	case s.credit < elapsed:
		return false
	default:
		s.credit -= elapsed
	}
	return true
}

// observe brings a tenant up to date with what it did in a tick.
func (s *absences) observe(name string, p *presence, elapsed time.Duration, outage bool) error {
	known := p.memory > 0
	if !outage {
		p.memory -= elapsed
	}
	p.absent, p.working, p.exempt = false, false, false
	waiting := p.expected.Load() > 0
	for agent := range p.agents {
		waiting = waiting && !agent.begun
		if p.throttled {
			agent.throttled += elapsed
		}
		p.working = p.working || agent.working()
		if agent.computing() {
			p.memory = computingMemory
		}
		p.exempt = p.exempt || agent.urgent || agent.throttled >= longestThrottle
	}
	if p.waited += elapsed; !waiting {
		p.waited = 0
	}
	if p.memory <= 0 {
		return nil
	}
	used, err := s.groups.Used(name)
	if err != nil {
		p.memory = 0
		return err
	}
	if known {
		p.absent = len(p.agents) == 0 || p.waited > lateAfter || used-p.used < leastUse && !p.throttled
		p.credit = min(p.credit+time.Duration(creditRate*float64(used-p.used)/float64(s.cores)), mostCredit)
	} else if s.lending > 0 {
		p.credit = mostCredit
	}
	p.used = used
	return nil
}
