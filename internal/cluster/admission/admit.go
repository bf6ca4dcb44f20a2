// Package admission decides when each run starts, and refuses a flood.
//
// Below this point a run passes through many queues that cannot tell tenants apart: Go's scheduler, the kernel's,
// sockets and disks. Rather than make each of them fair, a worker keeps all of them short. A run is busy while it
// computes or waits for the cluster, and idle while its agent sleeps or waits for another run. A new run starts when
// the window of busy runs has a seat for it, the cores have time for it, and there is a place to run it in. The excess waits here: not yet
// accepted, holding nothing that could go stale, and in the order of start-time fair queuing by the work that
// each tenant has had. The leader's measure of lag corrects the weights, so that workers' shares add up.
//
// The package has no clock or goroutine. Its caller calls Tick.
package admission

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// TickInterval is how often Tick must be called.
const TickInterval = 50 * time.Millisecond

const (
	// A tenant's weight doubles for each doublingLag of its share that it lacks, up to mostBoost times, and halves likewise.
	doublingLag, mostBoost = 0.05, 4
	// A tenant within its share has this many times its weight for CPU. It cannot use much, so that costs the others little.
	withinBoost = 8
	// Runs arrive in clumps. A tenant within its share need not wait a whole round for the second of two.
	burst = 7 * time.Millisecond
	// A tenant has a backlog once a run has waited this long.
	backlogTicks = 4
	// inlinePlaces is how many runs that need no sandbox execute at once.
	inlinePlaces = 50_000
)

// Options describes a worker.
type Options struct {
	Cores, Sandboxes int
	// MostSandboxes is what no overdraft may pass, since runs would fail beyond it. Zero means no such limit.
	MostSandboxes int
	// FIFO has all tenants wait in one line, as a yardstick for benchmarks.
	FIFO bool
}

// An Offer asks to start a run. Exactly one of its functions is called. They must not block, or call the Controller.
type Offer struct {
	Tenant  string
	Sandbox bool
	// Detach says that the caller waits only until the run is accepted. A few such runs start before they have a place.
	Detach bool
	// Restart says that the run was accepted before, and lost its worker. It has had its turn, and the leader will not wait long,
	// so it starts at once. Its attempt waits for a place before its tenant's new runs.
	Restart bool
	Bytes   int
	Start   func(*Ticket)
	Refuse  func(*pb.Refusal)

	arrived int // on the controller's progress
}

// A Controller admits runs to one worker. It is safe for concurrent use.
type Controller struct {
	fifo     bool
	capacity [pools]int
	limit    [pools]int // of any overdraft
	// A run takes a seat for each seatCost that its tenant's runs usually cost, up to mostSeats.
	seatCost  time.Duration
	mostSeats int

	mutex  sync.Mutex
	lines  map[string]*line
	active []*line // those that have runs
	weight float64 // of those
	used   [pools]int
	// perWeight is the places that fall to each unit of weight among the tenants that wait, as of the last tick.
	perWeight [pools]float64
	queued    int     // offers, and attempts that wait for a place
	now       float64 // virtual time: the tag of the last start

	ticks     int
	lastStart int // in ticks
	progress  int // ticks that were not part of a stall
	stalled   int // ticks that lately were
	window    window
}

// New returns a controller with nothing going.
func New(options Options) *Controller {
	c := &Controller{fifo: options.FIFO, lines: map[string]*line{}, window: newWindow(options.Cores)}
	c.limit = [pools]int{inline: 3 * inlinePlaces, sandboxes: min(3*options.Sandboxes, cmp.Or(options.MostSandboxes, math.MaxInt)), busySeats: math.MaxInt}
	c.capacity = [pools]int{inline: inlinePlaces, sandboxes: min(options.Sandboxes, c.unreserved(sandboxes)), busySeats: overrun * int(c.window.most)}
	c.seatCost = windowWork * time.Duration(options.Cores) / time.Duration(c.window.most)
	c.mostSeats = c.capacity[busySeats] / (computingPerCore * options.Cores)
	return c
}

// WithinShare stands for the lag of a tenant that asks for less than its share.
const WithinShare = math.MaxFloat64

// Lags returns each tenant's lag, given the leader's list of those that ask for more than their shares.
func Lags(over []*pb.TenantUse) func(tenant string) float64 {
	lags := make(map[string]float64, len(over))
	for _, use := range over {
		lags[use.Tenant] = float64(use.WorkLag)
	}
	return func(tenant string) float64 {
		if lag, listed := lags[tenant]; listed {
			return lag
		}
		return WithinShare
	}
}

// SetShare takes a tenant's weight and its lag across the cluster, and returns its weight for CPU.
// Being ahead does not lower that. Lag counts a run as it starts, so a tenant is ahead just when its runs need the cores.
func (c *Controller) SetShare(tenant string, weight uint32, lag float64) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fifo {
		return 1
	}
	l := c.line(tenant)
	if l.active {
		c.weight += float64(max(weight, 1)) - l.weight
	}
	l.weight, l.boost = float64(max(weight, 1)), 1
	if lag != WithinShare {
		l.boost = min(max(math.Exp2(lag/doublingLag), 1.0/mostBoost), mostBoost)
	} else if !c.backlogged(l) { // the leader hears of a flood a second late
		return l.weight * withinBoost
	}
	return l.weight * max(l.boost, 1)
}

// Offer starts a run now or in its turn, or refuses it.
func (c *Controller) Offer(offer *Offer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l := c.line(offer.Tenant)
	if !l.active {
		l.active, c.active, c.weight = true, append(c.active, l), c.weight+l.weight
	}
	q := &l.queues[inline]
	if offer.Sandbox {
		q = &l.queues[sandboxes]
	}
	if refusal := c.refusal(q, offer); refusal != nil {
		offer.Refuse(refusal)
		return
	}
	offer.arrived = c.progress
	l.bytes, l.runs = l.bytes+offer.Bytes, l.runs+1
	if offer.Restart {
		offer.Start(c.seat(q, offer))
		return
	}
	q.offers, q.size, c.queued = append(q.offers, offer), q.size+offer.size(), c.queued+1
	c.dispatch()
	c.startDetached(q)
	c.shed(q)
}

// dispatch starts whatever may start, lowest tag first.
func (c *Controller) dispatch() {
	for c.queued > 0 {
		var next *queue
		for _, l := range c.active {
			for i := range l.queues {
				if q := &l.queues[i]; q.len() > 0 && (next == nil || q.before(next)) && c.mayStart(q) {
					next = q
				}
			}
		}
		switch {
		case next == nil:
			return
		case len(next.attempts) == 0 && !c.window.hasTime(next):
			return
		case len(next.attempts) > 0:
			t := next.attempts[0]
			next.attempts, c.queued = slices.Delete(next.attempts, 0, 1), c.queued-1
			t.place()
			t.placed()
		default:
			offer, t := c.start(next)
			t.place()
			offer.Start(t)
		}
	}
}

// mayStart reports whether a queue takes its turn. One that has no room is passed over, since it may have none for long.
func (c *Controller) mayStart(q *queue) bool {
	l := q.line
	return c.hasRoom(l, q.pool) && (len(q.attempts) > 0 || c.window.hasSeat(l.held[busySeats], c.surePart(l)) && c.hasRoom(l, busySeats))
}

// surePart returns the part of the window that a tenant may always hold. One with a backlog gets most of its seats in its turn.
func (c *Controller) surePart(l *line) float64 {
	if c.backlogged(l) {
		return l.weight / c.weight / mostBoost
	}
	return l.weight / c.weight
}

func (c *Controller) start(q *queue) (*Offer, *Ticket) {
	offer := c.take(q)
	return offer, c.seat(q, offer)
}

func (c *Controller) seat(q *queue, offer *Offer) *Ticket {
	t := &Ticket{controller: c, queue: q, bytes: offer.Bytes, busy: 1, prompt: c.progress-offer.arrived <= 1}
	t.seats = min(max(int(q.cost/c.seatCost), 1), c.mostSeats)
	t.sit()
	c.window.budget -= q.sleeping
	return t
}

func (c *Controller) take(q *queue) *Offer {
	offer := q.offers[0]
	q.offers[0] = nil
	q.offers, q.size, c.queued = q.offers[1:], q.size-offer.size(), c.queued-1
	return offer
}

// startDetached lets a few runs be accepted while they wait for a place, since their callers wait for that.
func (c *Controller) startDetached(q *queue) {
	for len(q.offers) > 0 && q.offers[0].Detach && !c.hasRoom(q.line, q.pool) && q.unplaced < c.placesAhead(q) {
		offer, t := c.start(q)
		t.unplaced = true
		q.unplaced++
		offer.Start(t)
	}
}

func (c *Controller) backlogged(l *line) bool {
	return max(l.queues[inline].waited(c.progress), l.queues[sandboxes].waited(c.progress)) > backlogTicks
}

// Tick moves the window, and refuses the runs that have waited too long.
func (c *Controller) Tick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ticks++
	c.active = slices.DeleteFunc(c.active, func(l *line) bool {
		if l.active = l.runs > 0; !l.active {
			c.weight -= l.weight
		}
		return !l.active
	})
	c.window.tick(c.ticks, c.used[busySeats], slices.ContainsFunc(c.active, c.backlogged), len(c.active) > 1)
	c.capacity[busySeats] = int(max(overrun*c.window.size, c.window.most))
	c.dividePlaces()
	c.dispatch()
	// While nothing starts, a backlog is the cluster's doing, and the time counts against nobody.
	stalled := c.ticks-c.lastStart > backlogTicks
	if stalled {
		c.stalled = min(c.stalled+1, longestWait)
	} else {
		c.progress, c.stalled = c.progress+1, max(c.stalled-1, 0)
	}
	for _, l := range c.active {
		for i := range l.queues {
			q := &l.queues[i]
			if q.excused = min(q.excused, q.size); stalled && c.hasRoom(l, q.pool) {
				q.excused = min(q.size, mostExcused)
			}
			c.startDetached(q)
			c.dropOlder(q, longestWait)
		}
	}
}

// Report returns what each tenant has had since the last report and what it has waiting, for the leader's accounts.
// It takes the totals of CPU time that their agents have used, which Ticket.Computed learns only at the end.
func (c *Controller) Report(use []*pb.TenantUse) (demands []*pb.Demand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fifo {
		return nil
	}
	for _, total := range use {
		if l, computed := c.line(total.Tenant), time.Duration(total.CpuUs)*time.Microsecond; computed > l.computed {
			l.work.Add(int64(computed - l.computed))
			l.computed = computed
		}
	}
	for _, l := range c.lines {
		var runs int
		var waiting time.Duration
		for i := range l.queues {
			q := &l.queues[i]
			if q.waited(c.progress) > backlogTicks {
				runs, waiting = runs+q.len(), waiting+time.Duration(q.len())*q.cost
			}
			if q.heavy() { // each of its busy runs would go on computing
				waiting += time.Duration(q.busy) * maxCharge
			}
		}
		if work := time.Duration(l.work.Swap(0)); work != 0 || waiting > 0 {
			demands = append(demands, &pb.Demand{Tenant: l.tenant, WorkUs: work.Microseconds(), WaitingUs: waiting.Microseconds(), WaitingRuns: uint32(runs)})
		}
	}
	return demands
}

// Load is how full a worker is.
type Load struct {
	// Queued counts the runs that have yet to be accepted, and Behind says that some run has waited through a whole tick.
	Queued int
	Behind bool
	// Window is in seats, and Seated can be more than it.
	Window, Seated    int
	Sandboxes, Inline Places
}

// Places counts the attempts that have a place of one kind, and those that wait for one.
type Places struct{ Running, Waiting int }

// Load describes the worker as it is now.
func (c *Controller) Load() Load {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := Load{Window: int(c.window.size), Seated: c.window.seated}
	for p, places := range [...]*Places{inline: &load.Inline, sandboxes: &load.Sandboxes} {
		places.Running = c.used[p]
		for _, l := range c.active {
			q := &l.queues[p]
			places.Waiting, load.Queued = places.Waiting+len(q.attempts), load.Queued+len(q.offers)
			load.Behind = load.Behind || q.len() > 0 && (q.waited(c.progress) > 1 || !c.hasRoom(l, q.pool))
		}
	}
	return load
}
