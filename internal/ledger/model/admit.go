package main

import (
	"time"

	"github.com/branchyard/branchyard/internal/fair"
)

const (
	floodTenant = "flood"
	floodWeight = 4
	// longestQueue is how long a tenant's runs may wait to start before its new ones are refused.
	longestQueue = 10 * time.Second
	// Once a run has waited for backlogWait, its worker says for overShareMemory that its tenant is over its share.
	backlogWait, overShareMemory = 200 * time.Millisecond, 20 * time.Second
)

// An admission stands for all the workers: it starts runs in fair order, at the cluster's capacity.
type admission struct {
	queue          *fair.Queue[*agent]
	budget         float64 // runs that may start
	overShareUntil map[string]time.Duration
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
		if w.now-a.born > backlogWait {
			w.overShareUntil[a.tenant] = w.now + overShareMemory
		}
		a.accept()
	}
}
