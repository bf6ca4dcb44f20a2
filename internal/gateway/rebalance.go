package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving a backlog
//
// A run is placed among the workers that answer when it arrives. After an outage those are the first few to come up, and
// they get the whole backlog. So a worker that has much more than its part is asked to hand back runs that still wait there.
// A restart is accepted at once and cannot be moved. It waits at the gateway instead, if the first few workers have enough.

const (
	rebalanceInterval = 500 * time.Millisecond
	// A worker may have a quarter more than its part, and surplusRuns more, since runs differ in length.
	surplusRuns = 16
	// restartPatience is how long a restart waits for more workers to come back.
	restartPatience = 20 * time.Second
)

var errCrowded = unavailable("most workers are down, and the others have restarts for all their slots")

// errKilledInTransit has a run end as one does that is killed while its worker turns it away.
var errKilledInTransit = refused{&api.Refusal{Quota: api.QuotaShare, Detail: "it was killed on its way between two workers"}}

// surpluses returns by how many runs the workers that have much more than their part exceed it.
func (p *placer) surpluses(now time.Time) map[*rpc.Client]uint32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var all admission.Target
	available := p.available(now)
	for _, w := range available {
		all.Runs, all.Cores = all.Runs+w.load.Runs, all.Cores+w.load.Cores
	}
	surpluses := map[*rpc.Client]uint32{}
	for _, w := range available {
		if part := all.Runs * w.load.Cores / all.Cores; w.load.Runs > part+part/4+surplusRuns {
			surpluses[w.client] = uint32(w.load.Runs - part)
		}
	}
	return surpluses
}

func (p *placer) rebalance(ctx context.Context) {
	for sleep.For(ctx, sleep.ToBeat(rebalanceInterval)) {
		var calls sync.WaitGroup
		for client, surplus := range p.surpluses(time.Now()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, rebalanceInterval)
				defer cancel()
				_, _ = workerapi.Queued.Call(ctx, client, &pb.Queued{HandBack: surplus}) // the next round asks again
			})
		}
		calls.Wait()
	}
}

// enterRestart counts a restart at its worker until leaveRestart. A patient one is turned away if it would only wait
// there for other restarts, while most workers have yet to come back.
func (p *placer) enterRestart(now time.Time, w *worker, patient bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if patient && p.restarts[w.name] >= max(int(w.node.Slots), 1) && 2*len(p.available(now)) < p.known {
		return false
	}
	p.restarts[w.name]++
	return true
}

func (p *placer) leaveRestart(w *worker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.restarts[w.name]--; p.restarts[w.name] == 0 {
		delete(p.restarts, w.name)
	}
}

func (p *placer) available(now time.Time) []*worker {
	return slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool { return !w.client.Available(now) })
}
