package main

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
)

const (
	// storeGap is the time between two commits of a backlog, and refusalRest the wait after a stored run is refused.
	storeGap, refusalRest = time.Second, 250 * time.Millisecond
	// A scheduler keeps this many runs at each worker, and one more for each core.
	windowPerWorker = 4
)

// A durableQueue is one tenant's stored runs, and the real window through which they go back to the workers.
type durableQueue struct {
	*world
	stored, sent []*run
	window       schedule.Window
	restsUntil   time.Duration
}

// turnAway moves a run to the durable queue, or refuses it if the mix has none.
func (w *world) turnAway(r *run) {
	switch q := &w.queues[r.Tenant]; {
	case !w.spills:
		r.end(fairness.Refused)
	case r.stored:
		r.worker, q.restsUntil = nil, w.now+refusalRest
		q.stored = append([]*run{r}, q.stored...)
	default:
		r.worker, r.stored = nil, true
		w.after(storeGap-w.now%storeGap, func() { q.stored = append(q.stored, r) })
	}
}

func (q *durableQueue) tick() {
	q.window.Tick()
	q.sent = slices.DeleteFunc(q.sent, func(r *run) bool {
		left := r.ticket != nil || r.worker == nil
		if left {
			q.window.Left(r.ticket != nil)
		}
		return left
	})
	for len(q.stored) > 0 && q.now >= q.restsUntil && q.window.HasRoom(q.workers*(windowPerWorker+q.cores)) {
		r := q.stored[0]
		q.stored, q.sent = q.stored[1:], append(q.sent, r)
		q.window.Sent()
		q.place(r, &admission.Throttle{})
	}
	q.after(schedule.TickInterval, q.tick)
}
