package sandbox

import "time"

// A meteredProbe also tells its sandbox's CPU time, or zero if that is unknown.
type meteredProbe interface {
	Probe
	Used() time.Duration
}

// sleeperProbe answers from its last sample for a sandbox that was asleep and has had no CPU since, as most agents that
// wait for a model are. Counting threads and telling memory from caches cost several times as much as finding that out.
// A thread that has woken is therefore seen only once it has had a core. Each sample must ask Runnable first.
type sleeperProbe struct {
	group meteredProbe
	// asleep is set if the last sample found no thread runnable, and cpu was read before it. It is zero if none was.
	asleep bool
	cpu    time.Duration
	// held is current if hasHeld is set.
	held    int64
	hasHeld bool
}

func (p *sleeperProbe) Runnable() int {
	var cpu time.Duration
	if p.asleep {
		cpu = p.group.Used()
	}
	if cpu != 0 && cpu == p.cpu {
		return 0
	}
	threads := p.group.Runnable()
	p.asleep, p.cpu, p.hasHeld = threads == 0, cpu, false
	return threads
}

func (p *sleeperProbe) HeldBytes() int64 {
	if !p.hasHeld {
		p.held, p.hasHeld = p.group.HeldBytes(), true
	}
	return p.held
}
