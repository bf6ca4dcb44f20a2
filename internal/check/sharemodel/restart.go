package main

import (
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// restart puts a copy in the place of a run that has lost its worker, so that the lost attempt's stages come to nothing.
// Like a gateway, it sends that to another worker once the leader has given the first one up.
func (w *world) restart(lost *run) {
	r := newRun(w, lost.Tenant, lost.script)
	r.id, r.number, r.Arrived, r.Started, r.stored, r.Conflicted = lost.id, lost.number, lost.Arrived, lost.Started, lost.stored, lost.Conflicted
	w.runs[r.number] = r
	var ask func()
	ask = func() {
		w.send(&pb.Request{Tenant: r.tenant, Call: &pb.Request_AwaitLoss{AwaitLoss: &pb.AwaitLoss{Run: r.id, Digest: r.digest()}}}, func(response *pb.Response) {
			switch status := response.Status; {
			case status == pb.Response_WAITING:
				ask()
			case status == pb.Response_OK:
				r.restarted, r.Unowed = true, true
				w.place(r, &admission.Throttle{})
			case w.receipts[r.id] != nil:
				r.Work, r.Size, r.attempt = lost.Work, lost.Size, lost.attempt
				r.Outcome, r.Ended, r.ended = r.outcome(w.receipts[r.id]), w.now, true
			case status == pb.Response_ENDED: // it was never accepted
				w.arrive(r)
			default:
				r.Outcome, r.Ended, r.ended = fairness.Failed, w.now, true
			}
		})
	}
	ask()
}

// digest is zero for a run that does not start again.
func (r *run) digest() uint64 {
	if r.restarts {
		return 1
	}
	return 0
}

// loseWorkers kills some workers, and brings them back after a while.
func (w *world) loseWorkers(from, to int, absence time.Duration) {
	for i := from; i < to; i++ {
		w.machines[i].kill()
		w.after(absence, func() { w.machines[i] = newWorker(w, i) })
	}
}
