package ledger

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Workloads
//
// A worker sees only its own part of a tenant's work. So the leader adds up what all workers report, and tells each how
// the tenants compare. See journal/shares-across-workers.md.

const (
	// workloadStep is how often the sums are compared. It is the time between two heartbeats.
	workloadStep = 500 * time.Millisecond
	// workloadKept is the part of each sum that outlasts a step.
	workloadKept = 0.75
	// leastWorkload is the least ratio that workers are told of.
	leastWorkload = 0.1
)

// workloads has the work that workers have lately done for each tenant.
type workloads struct {
	byNumber []workload
	// next is when they are next compared. Until the first time, nothing is known.
	next  time.Duration
	known bool
}

type workload struct {
	recent float64 // in microseconds, for the tenant's weight
	weight float64
	ratio  float32 // of recent to the level at the last step, and 1 at most
}

// hear counts a worker's report, and returns how the tenants in it compare, or nil if that is not yet known.
func (w *workloads) hear(demands []*pb.Demand, tenants map[string]*tenant, clock time.Duration) *pb.Workloads {
	w.byNumber = append(w.byNumber, make([]workload, len(tenants)-len(w.byNumber))...)
	if clock >= w.next {
		w.known, w.next = w.next > 0, clock+workloadStep
		w.compare()
	}
	reply := &pb.Workloads{}
	for _, demand := range demands {
		t := tenants[demand.GetTenant()]
		if t == nil {
			continue
		}
		load := &w.byNumber[t.number]
		load.weight = float64(max(t.Weight, 1))
		load.recent = max(load.recent+float64(demand.WorkUs)/load.weight, 0)
		if load.ratio >= leastWorkload {
			reply.Tenants, reply.Ratios = append(reply.Tenants, t.Name), append(reply.Ratios, load.ratio)
		}
	}
	if !w.known {
		return nil
	}
	return reply
}

// compare takes the level to be the mean of the tenants' sums, where each counts by its work. The largest would be
// that of some light tenant that happened to have a burst.
func (w *workloads) compare() {
	var sum, work float64
	for _, load := range w.byNumber {
		sum += load.recent * load.recent * load.weight
		work += load.recent * load.weight
	}
	level := max(sum/max(work, 1), 1)
	for i := range w.byNumber {
		load := &w.byNumber[i]
		load.ratio = float32(min(load.recent/level, 1))
		load.recent *= workloadKept
	}
}
