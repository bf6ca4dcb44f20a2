package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/branchyard/branchyard/internal/sequencer/wal"
)

type metrics struct {
	busy, calls                     prometheus.Counter
	term, applied, leading, flights prometheus.Gauge
}

func newMetrics(registry *prometheus.Registry, log *wal.Log) metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("branchyard_sequencer_", registry))
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "log_bytes", Help: "Size of the log on disk."}, func() float64 { return float64(log.Bytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "save_seconds_total", Help: "Time spent writing and syncing the log."},
		func() float64 { return log.SaveTime().Seconds() })
	return metrics{
		busy:    factory.NewCounter(prometheus.CounterOpts{Name: "busy_seconds_total", Help: "Time that the one deciding thread spent working."}),
		calls:   factory.NewCounter(prometheus.CounterOpts{Name: "calls_total", Help: "Calls received."}),
		term:    gauge("term", "The Raft term. It rises with each election."),
		applied: gauge("committed_index", "The last committed entry on this disk."),
		leading: gauge("leading", "1 if this sequencer leads."),
		flights: gauge("batches_in_flight", "Batches decided and not yet committed."),
	}
}

func (m metrics) observe(c *Core) {
	var leading, flights float64
	if c.term != nil {
		leading, flights = 1, float64(len(c.term.flights))
	}
	m.term.Set(float64(c.log.State().Term))
	m.applied.Set(float64(c.group.Applied()))
	m.leading.Set(leading)
	m.flights.Set(flights)
}
