package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls         *prometheus.CounterVec
	runs          *prometheus.CounterVec
	waiting       prometheus.Gauge
	kept          prometheus.Gauge
	commitSeconds prometheus.Histogram
	importedFiles prometheus.Counter
	relayed       prometheus.Counter
	invalidations prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("branchyard_gateway_", registry))
	return &metrics{
		calls: with.NewCounterVec(prometheus.CounterOpts{Name: "calls_total", Help: "Calls of the public API."}, []string{"method", "code"}),
		runs: with.NewCounterVec(prometheus.CounterOpts{
			Name: "runs_total", Help: "Requests for runs, by what they were told: an outcome, detached, refused or error.",
		}, []string{"tenant", "result"}),
		waiting: with.NewGauge(prometheus.GaugeOpts{Name: "runs_waiting", Help: "Requests for runs that have no answer yet."}),
		kept: with.NewGauge(prometheus.GaugeOpts{
			Name: "runs_kept", Help: "Requests whose callers have gone, kept so that their runs can start again.",
		}),
		commitSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "From an agent's exit to its commit's acknowledgement.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
		importedFiles: with.NewCounter(prometheus.CounterOpts{Name: "imported_files_total", Help: "Paths changed by imports that committed."}),
		invalidations: with.NewCounter(prometheus.CounterOpts{Name: "invalidations_total", Help: "Attempts that were told of a change under them."}),
		relayed:       with.NewCounter(prometheus.CounterOpts{Name: "relayed_total", Help: "Workers' calls that were passed on to the leader."}),
	}
}
