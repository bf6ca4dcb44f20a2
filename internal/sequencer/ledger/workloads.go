package ledger

import (
	"maps"
	"slices"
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
	recent   map[string]float64 // in microseconds, for its weight
	compared time.Duration
	summary  *pb.Workloads // nil until the first step
}

// hear counts a worker's report, and returns what to tell it.
func (w *workloads) hear(demands []*pb.Demand, tenants map[string]*tenant, clock time.Duration) *pb.Workloads {
	if w.recent == nil {
		w.recent, w.compared = map[string]float64{}, clock
	}
	for _, demand := range demands {
		if t := tenants[demand.GetTenant()]; t != nil {
			w.recent[t.Name] += float64(demand.WorkUs) / float64(max(t.Weight, 1))
		}
	}
	if clock-w.compared >= workloadStep {
		w.compared = clock
		w.compare()
	}
	return w.summary
}

func (w *workloads) compare() {
	maps.DeleteFunc(w.recent, func(_ string, work float64) bool { return work < 1 })
	var most float64
	for _, work := range w.recent {
		most = max(most, work)
	}
	w.summary = &pb.Workloads{}
	for _, name := range slices.Sorted(maps.Keys(w.recent)) {
		if ratio := w.recent[name] / most; ratio >= leastWorkload {
			w.summary.Tenants = append(w.summary.Tenants, name)
			w.summary.Ratios = append(w.summary.Ratios, float32(ratio))
		}
		w.recent[name] *= workloadKept
	}
}
