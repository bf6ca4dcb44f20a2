package worker

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type metrics struct {
	runs    *prometheus.CounterVec
	aborts  prometheus.Counter
	refused prometheus.Counter
	commits prometheus.Histogram
	recent  recentLatencies
}

func newMetrics(w *worker) *metrics {
	factory := promauto.With(w.node.Metrics)
	for kind, places := range map[string]func() admission.Places{
		"sandbox": func() admission.Places { return w.admission.Load().Sandboxes }, "inline": func() admission.Places { return w.admission.Load().Inline },
	} {
		labels := prometheus.Labels{"kind": kind}
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_running_attempts", Help: "Attempts that hold a slot.", ConstLabels: labels},
			func() float64 { return float64(places().Running) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_waiting_attempts", Help: "Attempts that wait for a slot.", ConstLabels: labels},
			func() float64 { return float64(places().Waiting) })
	}
	gauge := func(name, help string, value func(admission.Load) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return value(w.admission.Load()) })
	}
	gauge("branchyard_worker_window_seats", "How many runs may be starting, and how many committing. It shrinks while the cluster answers slowly.",
		func(load admission.Load) float64 { return float64(load.Window) })
	gauge("branchyard_worker_seats_taken_ratio", "How much of that window is in use. At 1 or more, runs wait to start or to commit.",
		func(load admission.Load) float64 { return float64(load.InWindow) / float64(load.Window) })
	gauge("branchyard_worker_unadmitted_runs", "New runs that wait for their turn to start.",
		func(load admission.Load) float64 { return float64(load.Queued) })
	gauge("branchyard_worker_queued_commits", "Finished attempts that wait for their turn to commit.",
		func(load admission.Load) float64 { return float64(load.Commits) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "branchyard_worker_borrowed_bytes", Help: "Memory that branches and sockets hold beyond their first MiB."},
		func() float64 { return float64(w.branchMemory.Used()) })
	tenantCPU := prometheus.NewDesc("branchyard_worker_tenant_cpu_seconds_total",
		"CPU time of a tenant's agents, set-up steps and checks here, with those that still run.", []string{"tenant"}, nil)
	w.node.Metrics.MustRegister(prometheus.CollectorFunc(func(to chan<- prometheus.Metric) {
		for _, use := range w.cpu.use() {
			to <- prometheus.MustNewConstMetric(tenantCPU, prometheus.CounterValue, float64(use.CpuUs)/1e6, use.Tenant)
		}
	}))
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
		m.recent.add(time.Now(), receipt.Tenant, result.CommitUs)
	}
}
