package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/branchyard/branchyard/internal/pb"
)

type metrics struct {
	runs    *prometheus.CounterVec
	aborts  prometheus.Counter
	refused prometheus.Counter
	commits prometheus.Histogram
}

func newMetrics(w *worker) *metrics {
	factory := promauto.With(w.node.Metrics)
	for kind, pool := range map[string]*slots{"sandbox": w.sandboxes, "inline": w.inline} {
		labels := prometheus.Labels{"kind": kind}
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_running_attempts", Help: "Attempts that hold a slot.", ConstLabels: labels},
			func() float64 { running, _ := pool.counts(); return float64(running) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_waiting_attempts", Help: "Attempts that wait for a slot.", ConstLabels: labels},
			func() float64 { _, waiting := pool.counts(); return float64(waiting) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_unadmitted_runs", Help: "New runs that wait for their turn to start."},
		func() float64 { waiting, _ := w.admission.Load(); return float64(waiting) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_seats_taken_ratio", Help: "How busy the worker is. At 1 or more, new runs wait."},
		func() float64 { _, seated := w.admission.Load(); return seated })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_borrowed_bytes", Help: "Memory that branches and sockets hold beyond their first MiB."},
		func() float64 { return float64(w.branchMemory.Used()) })
	return &metrics{
		runs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "branchyard_worker_runs_total", Help: "Runs that ended here."}, []string{"outcome", "reason"}),
		aborts: factory.NewCounter(prometheus.CounterOpts{
			Name: "branchyard_worker_conflict_aborts_total", Help: "Conflict aborts of the runs that ended here."}),
		refused: factory.NewCounter(prometheus.CounterOpts{
			Name: "branchyard_worker_refused_total", Help: "Runs refused for a quota or a share."}),
		commits: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "branchyard_worker_commit_seconds", Help: "From an agent's exit to its commit's acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16)}),
	}
}

func (m *metrics) ended(result *pb.Executed) {
	if result.Status == pb.Response_REFUSED {
		m.refused.Inc()
	}
	receipt := result.Receipt
	if receipt == nil {
		return
	}
	m.runs.WithLabelValues(receipt.Outcome, receipt.Reason).Inc()
	m.aborts.Add(float64(receipt.ConflictAborts))
	if receipt.Version != 0 {
		m.commits.Observe(float64(result.CommitUs) / 1e6)
	}
}
