package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type metrics struct {
	callSeconds                            *prometheus.HistogramVec
	stageSeconds, applySeconds             prometheus.Histogram
	stagedBytes, stageSyncs, fetchedPieces prometheus.Counter
	repairedPieces, rebuilds               prometheus.Counter
	scrubs, setAside, pulls, hedgedPulls   prometheus.Counter
	damagedPieces, freeBytes               prometheus.Gauge
}

func newMetrics(s *server) *metrics {
	const prefix = "branchyard_store_"
	factory := promauto.With(s.node.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	buckets := prometheus.ExponentialBuckets(0.0001, 4, 8)
	seconds := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	lowest := func(name, help string, of func(*pb.ShardProgress) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (value float64) {
			_ = s.with(func(r *replica.Replica) error {
				for i, shard := range r.Progress() {
					if next := float64(of(shard)); i == 0 || next < value {
						value = next
					}
				}
				return nil
			})
			return value
		})
	}
	lowest("applied_version", "The version of the shard that is furthest behind.", (*pb.ShardProgress).GetAppliedVersion)
	lowest("applied_index", "The log index of the shard that is furthest behind.", (*pb.ShardProgress).GetAppliedIndex)
	lowest("durable_index", "The log index up to which every shard would survive power loss.", (*pb.ShardProgress).GetDurableIndex)
	return &metrics{
		callSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "call_seconds", Help: "How long reads take, waiting included.", Buckets: buckets,
		}, []string{"call"}),
		stageSeconds:   seconds("stage_seconds", "How long a group of pieces takes from arrival until it is synced."),
		applySeconds:   seconds("apply_seconds", "How long a stretch of the log takes to apply, waiting for bodies included."),
		stagedBytes:    counter("staged_bytes_total", "Bytes staged, with a fixed charge for each piece."),
		pulls:          counter("pulls_total", "Stretches of the log received."),
		hedgedPulls:    counter("hedged_pulls_total", "Requests for the log that were repeated to another sequencer."),
		stageSyncs:     counter("stage_syncs_total", "Groups of pieces synced."),
		fetchedPieces:  counter("fetched_pieces_total", "Pieces fetched from peers."),
		repairedPieces: counter("repaired_pieces_total", "Damaged pieces replaced from peers."),
		rebuilds:       counter("rebuilds_total", "Shards copied from peers."),
		scrubs:         counter("scrubs_total", "Finished passes that read all data."),
		setAside:       counter("set_aside_total", "Times that damaged rows made the store start afresh."),
		damagedPieces:  gauge("damaged_pieces", "Damaged pieces of which no peer has given a sound copy."),
		freeBytes:      gauge("free_bytes", "Free space on the store's disk."),
	}
}
