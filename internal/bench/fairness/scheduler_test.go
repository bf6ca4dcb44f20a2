package fairness

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// flaw is one way for the toy cluster to be unfair. The first tenant is the victim.
type flaw int

const (
	sound flaw = iota
	firstCome
	weightsIgnored
	victimParked
	victimNotStarted
	cpuByCount
	largeStarved
	idleCredit
	longTurns
	stalled
	trickling
)

// customer is a tenant of the toy cluster.
type customer struct {
	weight, rate float64
	// since is the tick of its first arrivals, and cpu the milliseconds that an attempt takes, if not 1.
	since int
	cpu   float64
	// large gives it one commit of 122 units, and oneFile makes all its runs rewrite the same file.
	large, oneFile bool
}

// toy is a cluster that moves in ticks. An attempt takes its CPU as it starts, thinks, travels for a tick and
// queues to commit. Both queues are start-time fair queues, unless it has a flaw.
type toy struct {
	customers []customer
	flaw      flaw
	// The capacities are for a second. Zero means 400 commits, 4,000 ms, and no limit of sandboxes.
	commits, cpu float64
	sandboxes    int
	thinks       bool
	// fault stops everything from tick 200, or only the victim if onVictim. It, or a passing flaw, lasts so many ticks, or 60.
	fault    FaultKind
	onVictim bool
	lasts    int
	// ticks is the length of the trial, or 400.
	ticks int
	// losses is how often each of the victim's runs loses to another tenant.
	losses int
	// unmeasured keeps its capacities from the judge.
	unmeasured bool
}

const troubleBegins = 200

type toyRun struct {
	customer, arrives, thinks, ends int
	size                            float64
	starts                          []int
}

// station is the queue for one resource.
type station struct {
	waiting       [][]*toyRun
	incoming      map[int][]*toyRun
	tags          []float64
	clock, budget float64
}

func (c *toy) arrivals(seed uint64) (runs []*toyRun) {
	random := rand.New(rand.NewPCG(seed, 0))
	for i, x := range c.customers {
		for at := float64(x.since); ; {
			if at += random.ExpFloat64() * 10 / x.rate; at >= float64(c.ticks) {
				break
			}
			r := &toyRun{customer: i, arrives: int(at), size: 1}
			if c.thinks {
				r.thinks = int(math.Round(33 * math.Exp(0.8*random.NormFloat64())))
			} else if x.oneFile {
				r.thinks = 5
			}
			runs = append(runs, r)
		}
		if x.large {
			runs = append(runs, &toyRun{customer: i, arrives: 150, size: 122})
		}
	}
	return runs
}

// toyTrial is a toy in motion.
type toyTrial struct {
	*toy
	starting, committing *station
	live                 []int
	allLive, now         int
}

func (c toy) play(seed uint64) *Trial {
	c.commits, c.cpu, c.lasts, c.ticks = cmp.Or(c.commits, 400), cmp.Or(c.cpu, 4000), cmp.Or(c.lasts, 60), cmp.Or(c.ticks, 400)
	n := len(c.customers)
	newStation := func() *station {
		return &station{waiting: make([][]*toyRun, n), incoming: map[int][]*toyRun{}, tags: make([]float64, n)}
	}
	t, runs := &toyTrial{toy: &c, starting: newStation(), committing: newStation(), live: make([]int, n)}, c.arrivals(seed)
	for _, r := range runs {
		r.ends, t.starting.incoming[r.arrives] = 2*c.ticks, append(t.starting.incoming[r.arrives], r)
	}
	for ; t.now < c.ticks; t.now++ {
		t.work(t.starting, c.cpu, victimNotStarted, t.start)
		t.work(t.committing, c.commits, victimParked, t.commit)
	}
	return c.describe(runs)
}

func (t *toyTrial) work(s *station, capacity float64, barring flaw, serve func(*toyRun) (used, charged float64)) {
	for _, r := range s.incoming[t.now] {
		if len(s.waiting[r.customer]) == 0 && t.flaw != idleCredit {
			s.tags[r.customer] = max(s.tags[r.customer], s.clock)
		}
		s.waiting[r.customer] = append(s.waiting[r.customer], r)
	}
	trouble := t.now >= troubleBegins && t.now < troubleBegins+t.lasts
	if trouble && (t.fault != "" && !t.onVictim || t.flaw == stalled) {
		return
	}
	if trouble && t.flaw == trickling {
		capacity /= 20
	}
	if trouble && t.onVictim {
		s.tags[0] = max(s.tags[0], s.clock)
	}
	for s.budget = min(s.budget, 0) + capacity/10; s.budget > 0; {
		i := t.next(s, trouble && (t.onVictim || t.flaw == barring))
		if i < 0 {
			return
		}
		r, weight := s.waiting[i][0], t.customers[i].weight
		if s.waiting[i] = s.waiting[i][1:]; t.flaw == weightsIgnored {
			weight = 1
		}
		used, charged := serve(r)
		s.budget, s.clock = s.budget-used, max(s.clock, s.tags[i])
		s.tags[i] += charged / weight
	}
}

// next returns the customer to serve, or -1.
func (t *toyTrial) next(s *station, victimBarred bool) int {
	best, least := -1, math.Inf(1)
	for i, waiting := range s.waiting {
		blocked := s == t.starting && (t.customers[i].oneFile && t.live[i] > 0 || t.sandboxes > 0 && t.allLive >= t.sandboxes)
		if len(waiting) == 0 || blocked || i == 0 && victimBarred {
			continue
		}
		rank := s.tags[i]
		switch {
		case t.flaw == firstCome:
			rank = float64(waiting[0].arrives)
		case t.flaw == longTurns && s == t.committing && i == t.now/40%len(s.waiting):
			return i
		case t.sandboxes > 0 && s == t.starting:
			rank = float64(t.live[i]) / t.customers[i].weight
		}
		if rank < least {
			best, least = i, rank
		}
	}
	return best
}

func (t *toyTrial) start(r *toyRun) (used, charged float64) {
	t.live[r.customer]++
	t.allLive++
	done := t.now + r.thinks + 1
	r.starts, t.committing.incoming[done] = append(r.starts, t.now), append(t.committing.incoming[done], r)
	if used = cmp.Or(t.customers[r.customer].cpu, 1); t.flaw == cpuByCount {
		return used, 1
	}
	return used, used
}

func (t *toyTrial) commit(r *toyRun) (used, charged float64) {
	if until := r.arrives + t.lasts; t.flaw == largeStarved && r.size > 1 && t.now < until {
		t.committing.incoming[until] = append(t.committing.incoming[until], r)
		return 0, 0
	}
	t.live[r.customer]--
	t.allLive--
	if r.customer == 0 && len(r.starts) <= t.losses {
		t.starting.incoming[t.now+1] = append(t.starting.incoming[t.now+1], r)
	} else {
		r.ends = t.now + int(10*(r.size-1)/t.commits)
	}
	return r.size, r.size
}

func ticks(n int) time.Duration { return time.Duration(n) * tick }

func (c *toy) describe(played []*toyRun) *Trial {
	trial := &Trial{Duration: ticks(c.ticks), Capacity: Capacity{Cores: c.cpu / 1000, Commits: c.commits}}
	for i, x := range c.customers {
		trial.Tenants = append(trial.Tenants, Tenant{strconv.Itoa(i), x.weight})
	}
	if c.unmeasured {
		trial.Capacity = Capacity{}
	}
	if c.fault != "" {
		trial.Faults = []Fault{{Kind: c.fault, From: ticks(troubleBegins), To: ticks(troubleBegins + c.lasts)}}
	}
	if c.onVictim {
		trial.Faults[0].Tenants = []string{"0"}
	}
	var runs []*Run
	for _, p := range played {
		x := c.customers[p.customer]
		r := &Run{
			Tenant: p.customer, Arrived: ticks(p.arrives), Started: ticks(p.ends), Ended: ticks(p.ends), Own: ticks(p.thinks),
			Size: p.size, Conflicted: len(p.starts) > 1, Needs: time.Duration(cmp.Or(x.cpu, 1) * float64(time.Millisecond)),
		}
		for i, start := range p.starts {
			r.Started, r.Work = min(r.Started, ticks(start)), append(r.Work, Work{From: ticks(start), To: ticks(start), CPU: r.Needs})
			if i < len(p.starts)-1 {
				r.Work[i].Lost = ToOthers
			}
		}
		if x.oneFile {
			r.File = 1
		}
		runs = append(runs, r)
	}
	trial.Runs = slices.Values(runs)
	return trial
}
