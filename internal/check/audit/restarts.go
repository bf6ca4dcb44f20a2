package main

import (
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

// replicas is how many stores hold each shard. A read needs only one of them.
const replicas = 3

// partialFaults leave a node in reach of some others.
var partialFaults = []string{"half-cut", "loss"}

// checkRestart checks that a run started again once at most, and only after a fault of its own worker. A worker that
// is told to stop may give a run more restarts, but such a fault is gentle, and must cost no run of the audit's.
func (c *checker) checkRestart(r *run) {
	receipt := r.receipt
	restarted, outlived := receipt.LostWorker != "", lossesOutlived(receipt)
	switch {
	case outlived > 1:
		c.fail("3 restart", "%s outlived %d workers: %v", r.id, outlived, receipt)
	case restarted && outlived == 0:
		c.fail("3 restart", "%s started again, and counts no lost worker: %v", r.id, receipt)
	case !restarted && outlived > 0 && receipt.Outcome != api.Killed:
		c.fail("3 restart", "%s lost its worker, did not start again, and was not killed: %v", r.id, receipt)
	case restarted && r.job.Label == "open":
		c.fail("3 restart", "%s is an open branch, and started again: %v", r.id, receipt)
	}
	if restarted {
		c.counts["runs that started again"]++
		c.checkLoss(r, receipt.LostWorker)
	} else if outlived > 0 {
		c.checkLoss(r, receipt.Worker)
	}
}

// lossesOutlived counts the workers that a run lost and then waited to start again. It leaves out a loss that killed it at once.
func lossesOutlived(receipt *api.Receipt) uint32 {
	if receipt.Reason == api.ReasonWorkerLost && !strings.Contains(receipt.Detail, "no worker started the run again") {
		return max(receipt.LostWorkers, 1) - 1
	}
	return receipt.LostWorkers
}

// checkLoss looks for a fault that explains why a run lost a worker.
func (c *checker) checkLoss(r *run, worker string) {
	if !c.struck(r, worker) {
		c.fail("3 lost run", "%s to %s: %s (%s) was lost with %s, which had no fault that excuses it", clock(r.sent), clock(r.answered), r.id, r.job.Label, worker)
	}
}

// struck reports whether a worker had a fault in a run's life that may cost it an attempt.
func (c *checker) struck(r *run, worker string) bool {
	return slices.ContainsFunc(c.byKind[kindFault], func(fault *event) bool {
		overlaps := fault.Sent.Before(r.answered) && fault.Got.After(r.sent)
		return overlaps && !fault.Gentle && slices.Contains(fault.Nodes, worker)
	})
}

// checkInterruptions allows one for each whole second of a run's life in which a shard may have been out of its reach.
// A worker that is cut off may not lose all stores at once, so the run's one restart may be an interruption too.
func (c *checker) checkInterruptions(r *run) {
	c.counts["runs that were interrupted"]++
	var outage time.Duration
	for at := r.sent; at.Before(r.answered); at = at.Add(slide) {
		if c.mayLackShard(r.receipt.Worker, at) || c.mayLackShard(r.receipt.LostWorker, at) {
			outage += slide
		}
	}
	allowed := uint32(outage / time.Second)
	if lossesOutlived(r.receipt) == 0 && c.struck(r, r.receipt.Worker) {
		allowed++
	}
	if r.receipt.Interruptions > allowed || r.job.Label == "open" || r.job.Label == "hasty" {
		c.fail("3 restart", "%s (%s) was interrupted, and no fault excuses that: %v", r.id, r.job.Label, r.receipt)
	}
}

// mayLackShard reports whether, at some time, faults had struck as many stores as hold a shard, or may have parted a
// worker from only some of the stores.
func (c *checker) mayLackShard(worker string, at time.Time) bool {
	isStore := func(node string) bool { return strings.HasPrefix(node, "store-") }
	struck := map[string]bool{}
	for _, fault := range c.byKind[kindFault] {
		if fault.Gentle || at.Before(fault.Sent) || !at.Before(fault.Got) {
			continue
		}
		partial := slices.Contains(partialFaults, fault.Fault) || slices.ContainsFunc(fault.Nodes, isStore)
		if partial && slices.Contains(fault.Nodes, worker) {
			return true
		}
		for _, node := range fault.Nodes {
			if isStore(node) {
				struck[node] = true
			}
		}
	}
	return len(struck) >= replicas
}
