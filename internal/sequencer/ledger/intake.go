package ledger

import (
	"github.com/branchyard/branchyard/internal/base/fairqueue"
)

// Overload
//
// Tenants take turns at the thread by weight. In its turn, a tenant's calls for runs that are under way go before
// its new runs. Accepting is a small part of a run's work, so in order of arrival a leader would take on more than it can
// finish. This way it accepts only with the time that is left over, and the rest wait at their workers, holding nothing.

const (
	// turnWork is how much a tenant may have decided in one turn, unless one call is larger.
	turnWork = 8 * callWork
	// laneCalls bounds each of a tenant's two queues.
	laneCalls = 1 << 17
	// A new run is refused once it has waited for this many rounds of the timers, which stand still in a stall.
	acceptTimeoutRounds = 100
)

// An intake holds the calls that have yet to be decided.
type intake struct {
	lanes  map[string]*lane
	turns  *fairqueue.Queue[*lane] // those with calls
	count  int
	rounds int
}

// A lane is one tenant's calls, or the cluster's own.
type lane struct {
	name           string
	underWay, news callQueue
}

func (n *lane) len() int { return n.underWay.len() + n.news.len() }

func newIntake() intake {
	return intake{lanes: map[string]*lane{fairqueue.Cluster: {}}, turns: fairqueue.NewQueue[*lane](fairqueue.Options{})}
}

// laneOf returns nil if there is no such tenant.
func (t *term) laneOf(name string) *lane {
	lanes := t.intake.lanes
	if n := lanes[name]; n != nil || t.state.tenants[name] == nil {
		return n
	}
	shared := name
	if t.options.FirstComeFirstServed {
		shared = "all tenants"
	}
	if lanes[shared] == nil {
		lanes[shared] = &lane{name: shared}
	}
	lanes[name] = lanes[shared]
	return lanes[name]
}

// push reports whether there was room.
func (in *intake) push(n *lane, c Call) bool {
	queue := &n.underWay
	if c.startsRun {
		queue = &n.news
	}
	if queue.len() >= laneCalls && n.name != fairqueue.Cluster {
		return false
	}
	if n.len() == 0 {
		in.line(n)
	}
	queue.push(queuedCall{c.call, c.work, in.rounds})
	in.count++
	return true
}

func (in *intake) line(n *lane) {
	_ = in.turns.Push(n.name, 0, n) // a lane is there once at most
}

// popGroup takes the next calls in turn: as many as the processor's cache has room for, or one large one.
func (in *intake) popGroup(group []*call) (_ []*call, work uint64) {
	more := func() bool { return len(group) < groupCalls && work < groupWork }
	for in.count > 0 && more() {
		_, n, _ := in.turns.Pop()
		before := work
		for n.len() > 0 && work-before < turnWork && more() {
			queue := &n.underWay
			if queue.len() == 0 {
				queue = &n.news
			}
			next := queue.pop()
			group, work, in.count = append(group, next.call), work+next.work, in.count-1
		}
		if in.turns.Charge(n.name, work-before); n.len() > 0 {
			in.line(n)
		}
	}
	return group, work
}

// expire brings forward the new runs that have waited too long, to be refused. Their tenant has had its share all that time.
func (in *intake) expire() {
	in.rounds++
	for _, n := range in.lanes {
		for n.news.len() > 0 && in.rounds-n.news.first().round > acceptTimeoutRounds {
			c := n.news.pop()
			c.overdue = true
			n.underWay.push(c)
		}
	}
}

// A callQueue is first in, first out. It allocates nothing while it keeps running empty.
type callQueue struct {
	calls []queuedCall
	taken int
}

type queuedCall struct {
	*call
	work  uint64
	round int // of the timers, when it came
}

func (q *callQueue) len() int { return len(q.calls) - q.taken }

func (q *callQueue) first() queuedCall { return q.calls[q.taken] }

func (q *callQueue) push(c queuedCall) {
	if len(q.calls) == cap(q.calls) {
		q.calls, q.taken = q.calls[q.taken:], 0
	}
	q.calls = append(q.calls, c)
}

func (q *callQueue) pop() queuedCall {
	next := q.calls[q.taken]
	if q.calls[q.taken], q.taken = (queuedCall{}), q.taken+1; q.len() == 0 {
		q.calls, q.taken = q.calls[:0], 0
	}
	return next
}
