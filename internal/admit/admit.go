// Package admit decides when a worker starts each new run.
//
// Below this point a run passes through many queues that cannot tell tenants apart: Go's scheduler, the
// kernel's, sockets and disks. Rather than make each of them fair, the worker keeps all of them short. A run is
// busy while it computes or waits for the cluster, and idle while its agent sleeps or waits for another run.
// New runs start only while the busy ones leave a seat free. So whichever resource saturates, busy runs stay
// busy for longer, starts slow to the pace of that resource, and the excess waits here: in fair order, not
// yet accepted, and holding nothing that could go stale. No capacity has to be known or measured.
//
// A run that has started is never held back. It may be busy for minutes, so after half a second it gives up its
// seat and counts only against a limit for its own tenant.
//
// The package has no clock or goroutine. Its caller calls Tick.
package admit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/pb"
)

// TickInterval is how often Tick must be called.
const TickInterval = 50 * time.Millisecond

const (
	seatsPerCore = 12
	// A run takes a seat for each seatCost that its tenant's runs have lately cost. One run can use about one
	// core, so even the costliest take no more than leaves two for each.
	seatCost = 1500 * time.Microsecond
	maxSeats = seatsPerCore / 2
	// Few seats keep the runs of modest tenants quick. With no such tenant present, this many times more make better batches.
	unhurriedSeats = 2
	// Batches need as many runs on a small worker as on a large one, so a tenant that is alone may have this many seats.
	loneSeats = 192
	// seatTicks is how long a busy run keeps its seats.
	seatTicks = 10
	// A tenant's busy runs, seated or not, may come to this many times all the seats.
	tenantOverrun = 4

	// The charge for one run is bounded, since a long one is paid for in CPU shares as it goes.
	maxCharge = time.Second
	// Runs arrive in clumps. A tenant within its share need not wait a whole round for the second of two.
	burst = 7 * time.Millisecond
	// What a tenant's first runs are taken to cost.
	inlineGuess, sandboxGuess = time.Millisecond, 10 * time.Millisecond

	// A tenant is refused when this much waits, or when a run has waited this long while others started and its
	// backlog is not shrinking. A burst that is being worked off, as after an outage, may wait much longer.
	waitingPerCore              = 512
	maxWaitTicks, maxBurstTicks = 200, 1200
	// Whether a backlog shrinks is judged over about this long.
	trendTicks = 40
	// A tenant is over its share for this long after it has had a backlog, which spans the lulls in which
	// gateways turn its flood away.
	overShareMemory = 400
	// A run's input counts as one more run for each of these.
	bytesPerRun = 16 << 10
	// When nothing has started for stallTicks, a backlog is the cluster's doing, and up to stallBacklog more may wait.
	stallTicks   = 5
	stallBacklog = 1 << 16

	retryAfterMs = 250
)

// An Offer asks to start a run. Exactly one of its functions is called. They must not block, or call the Controller.
type Offer struct {
	Tenant  string
	Sandbox bool
	Bytes   int
	Start   func(*Ticket)
	Refuse  func(*pb.Refusal)

	arrived int // on the controller's progress
}

func (o *Offer) size() int { return 1 + o.Bytes/bytesPerRun }

// A Controller admits runs to one worker. It is safe for concurrent use.
type Controller struct {
	seats, maxWaiting int
	coreSeats         int // those of the real cores
	fifo              bool

	mutex sync.Mutex
	lines map[string]*line
	order []*line // the same, in a fixed order
	// turns holds each line that has a run to start, once.
	turns   *fair.Queue[*line]
	waiting int
	held    bool
	present float64 // the weight of the tenants that have lately asked for runs

	ticks     int
	lastStart int // in ticks
	progress  int // ticks that were not part of a stall
	open      int // seats that new runs may fill
	woken     int // seats of runs that are busy again after being idle, also those given up
	seated    int
	seatedAt  [seatTicks]int // by the tick at which they became busy
	restraint restraint
	pacing    pacing
}

// A line is one tenant's waiting runs, and what it has going.
type line struct {
	tenant         string
	weight         float64
	lastStart      int // in ticks
	offers         []*Offer
	size           int     // of the offers
	trend          float64 // runs offered less runs started, lately
	slack          int     // added to the limit by a stall
	busy           int     // seats, also those given up
	limit          int     // on busy
	overShareUntil int     // in ticks
	heavyUntil     int     // on the controller's progress
	hasTurn        bool
	waking         float64 // the part of its runs that have lately slept for long
	// What its attempts have lately cost, with and without a sandbox.
	inlineCost, sandboxCost time.Duration
	refusal                 *pb.Refusal
}

// New returns a controller for a worker with this many cores. With fifo, all tenants wait in one line.
func New(cores int, fifo bool) *Controller {
	return &Controller{
		seats: seatsPerCore * cores, open: seatsPerCore * cores, maxWaiting: waitingPerCore * max(cores, 4), fifo: fifo,
		coreSeats: seatsPerCore * cores,
		lines:     map[string]*line{}, turns: fair.NewQueue[*line](fair.Options{Burst: float64(burst)}), restraint: restraint{allowance: 1},
	}
}

// SetRealCores limits runs that compute to what fewer cores than New was given can do. Call it before any Offer.
func (c *Controller) SetRealCores(cores int) { c.coreSeats = seatsPerCore * cores }

// SetWeight sets a tenant's weight.
func (c *Controller) SetWeight(tenant string, weight uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.turns.SetWeight(tenant, weight)
	c.line(tenant).weight = float64(max(weight, 1))
}

// Offer starts a run now or in its turn, or refuses it.
func (c *Controller) Offer(offer *Offer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l := c.line(offer.Tenant)
	if c.stalled() {
		l.slack = min(l.slack+offer.size(), stallBacklog)
	}
	if l.size >= c.maxWaiting+l.slack {
		offer.Refuse(l.refusal)
		return
	}
	if c.waiting == 0 {
		c.lastStart = c.ticks
	}
	if offer.Sandbox && l.heavyUntil == 0 {
		l.heavyUntil = c.progress + trialTicks
	}
	offer.arrived = c.progress
	l.trend++
	l.offers, l.size, c.waiting = append(l.offers, offer), l.size+offer.size(), c.waiting+1
	c.dispatch(l)
}

func (c *Controller) line(tenant string) *line {
	if c.fifo {
		tenant = "everyone"
	}
	l := c.lines[tenant]
	if l == nil {
		l = &line{tenant: tenant, weight: 1, waking: 1, lastStart: -presentTicks, limit: tenantOverrun * c.seats, inlineCost: inlineGuess, sandboxCost: sandboxGuess, refusal: &pb.Refusal{
			Quota: api.QuotaShare, RetryAfterMs: retryAfterMs,
			Detail: fmt.Sprintf("the cluster is saturated, and tenant %s asks for more than its share", tenant),
		}}
		c.lines[tenant], c.order = l, append(c.order, l)
	}
	return l
}

func (l *line) usualCost(sandbox bool) *time.Duration {
	if sandbox {
		return &l.sandboxCost
	}
	return &l.inlineCost
}

func (c *Controller) stalled() bool { return c.waiting > 0 && c.ticks-c.lastStart > stallTicks }

// waited returns for how many ticks a line's first run has waited, stalls left out.
func (c *Controller) waited(l *line) int {
	if len(l.offers) == 0 {
		return 0
	}
	return c.progress - l.offers[0].arrived
}

func (c *Controller) take(l *line) *Offer {
	offer := l.offers[0]
	l.offers[0] = nil
	l.offers, l.size, c.waiting = l.offers[1:], l.size-offer.size(), c.waiting-1
	return offer
}

// dispatch starts runs while there is room. Since the last call, only this line can have become ready.
func (c *Controller) dispatch(changed *line) {
	c.requeue(changed)
	for {
		_, l, ok := c.turns.Peek()
		if !ok || !c.hasRoom(l) {
			return
		}
		c.turns.Pop()
		if l.hasTurn = false; len(l.offers) == 0 {
			continue
		}
		// The usual cost is paid in advance, so that runs which end late do not start for nothing.
		offer := c.take(l)
		l.trend--
		cost := *l.usualCost(offer.Sandbox)
		c.turns.Charge(l.tenant, uint64(cost))
		ticket := &Ticket{controller: c, line: l, sandbox: offer.Sandbox, paid: cost, seats: min(max(int(cost/seatCost), 1), maxSeats), busy: 1}
		ticket.waited = time.Duration(c.progress-offer.arrived) * TickInterval
		ticket.sit()
		c.pacing.budget -= l.waking
		c.lastStart, l.lastStart = c.ticks, c.ticks
		c.requeue(l)
		offer.Start(ticket)
	}
}

// hasRoom reports whether a line may start a run now.
func (c *Controller) hasRoom(l *line) bool {
	// Nothing stops a flood's runs from waking, so a modest tenant does not wait for the seats that those take.
	if !c.fifo && !c.overShare(l) && l.weight < c.present && float64(l.busy)*c.present < float64(c.seats)*l.weight {
		open := c.open + c.woken
		if c.ticks-l.lastStart >= presentTicks {
			open += c.openToOne() - c.seats // until its first run starts, the others have its CPU
		}
		return !c.held && c.seated < open
	}
	if c.pacing.on {
		return !c.held && c.pacing.budget > 0 && c.seated < c.open+min(c.woken, wokenSlack*c.seats)
	}
	return !c.held && c.seated < c.open
}

// openToOne returns the seats of a tenant that is alone.
func (c *Controller) openToOne() int {
	return max(unhurriedSeats*c.seats, min(loneSeats, tenantOverrun*c.seats))
}

func (c *Controller) overShare(l *line) bool { return c.ticks < l.overShareUntil }

// Hold stops runs from starting, or lets them again. The time between counts as a stall.
func (c *Controller) Hold(held bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = held
	c.dispatch(nil)
}

func (c *Controller) requeue(l *line) {
	if l != nil && !l.hasTurn && len(l.offers) > 0 && l.busy < l.limit {
		l.hasTurn = c.turns.Push(l.tenant, 0, l) == nil
	}
}

// Tick frees the seats of runs that have been busy for long, and refuses the runs that have waited too long.
func (c *Controller) Tick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ticks++
	c.seated -= c.seatedAt[c.ticks%seatTicks]
	c.seatedAt[c.ticks%seatTicks] = 0
	c.restrain()
	c.pace()
	c.dispatch(nil)
	if c.stalled() {
		return
	}
	c.progress++
	for _, l := range c.order {
		l.slack = min(l.slack-l.slack/maxWaitTicks, l.size)
		if c.waited(l) > backlogTicks {
			l.overShareUntil = c.ticks + overShareMemory
		}
		l.trend -= l.trend / trendTicks
		for c.waited(l) > maxBurstTicks || c.waited(l) > maxWaitTicks && l.trend > 0 {
			c.take(l).Refuse(l.refusal)
		}
	}
}

// Behind reports whether some run has waited through a whole tick.
func (c *Controller) Behind() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.longestWait() > 1
}

// Saturated reports whether some tenant has, or has lately had, a backlog.
func (c *Controller) Saturated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stalled() || slices.ContainsFunc(c.order, c.overShare)
}

// longestWait is in ticks.
func (c *Controller) longestWait() (longest int) {
	for _, l := range c.order {
		longest = max(longest, c.waited(l))
	}
	return longest
}

// Load returns how many runs wait, and what part of the seats is taken. That can be more than all.
func (c *Controller) Load() (waiting int, seated float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.waiting, float64(c.seated) / float64(c.seats)
}
