package main

import (
	"time"

	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/pb"
)

const (
	floodTenant = "flood"
	floodWeight = 4
	// longestQueue is how long a tenant's runs may wait to start before its new ones are refused.
	longestQueue = 10 * time.Second
	// A worker reports a queue once a run has waited this long.
	backlogWait = 200 * time.Millisecond
)

// An admission stands for all the workers: it starts runs in fair order, at the cluster's capacity.
type admission struct {
	queue  *fair.Queue[*agent]
	budget float64 // runs that may start
}

func (w *world) offer(a *agent) {
	if first, ok := w.queue.First(a.tenant); ok && w.now-first.born > longestQueue {
		w.report.refuse(a)
		return
	}
	w.live[a.id] = a
	_ = w.queue.Push(a.tenant, 1<<10, a) // it has no bound
}

func (w *world) admit() {
	perStep := w.capacity * w.rate() * step.Seconds()
	if w.spell > 0 && w.now%time.Minute > time.Minute-w.spell {
		perStep /= 4
	}
	for w.budget = min(w.budget, 1) + perStep; w.queue.Len() > 0 && (w.budget >= 1 || w.capacity == 0); w.budget-- {
		_, a, _ := w.queue.Pop()
		a.accept()
	}
}

// demands reports the tenants that have a backlog.
func (w *world) demands() (demands []*pb.Demand) {
	for _, t := range w.tenants {
		if first, ok := w.queue.First(t.ID); ok && w.now-first.born > backlogWait {
			waiting := w.queue.Waiting(t.ID)
			demands = append(demands, &pb.Demand{Tenant: t.ID, WaitingUs: int64(waiting), WaitingRuns: uint32(waiting)})
		}
	}
	return demands
}
