package replica_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/branchyard/branchyard/internal/pb"
)

// BenchmarkBodies syncs only bodies: in segments, in Pebble, and in Pebble with its values kept apart.
func BenchmarkBodies(b *testing.B) {
	b.Run("segments", func(b *testing.B) {
		l, start := newLoad(b), cpuTime()
		for b.Loop() {
			var pieces []*pb.Piece
			for range group * writes {
				l.version++
				pieces = append(pieces, &pb.Piece{Shard: rand.Uint32N(benchShards), Serial: l.version, Data: l.bytes(bodySize)})
			}
			ok(l.Stage(pieces))
		}
		reportCPU(b, start, group)
	})
	for _, name := range []string{"pebble", "pebble-separated"} {
		b.Run(name, func(b *testing.B) {
			options := &pebble.Options{
				FormatMajorVersion: pebble.FormatNewest, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 6, L0CompactionThreshold: 8,
				L0StopWritesThreshold: 200, LBaseMaxBytes: 512 << 20, CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
			}
			options.TargetFileSizes[0] = 16 << 20
			options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
			options.Experimental.EnableColumnarBlocks = func() bool { return true }
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: name != "pebble", MinimumSize: 1024, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
			}
			l, db := newLoad(b), must(pebble.Open(b.TempDir(), options))
			start := cpuTime()
			for b.Loop() {
				batch := db.NewBatch()
				for range group * writes {
					l.version++
					ok(batch.Set(binary.BigEndian.AppendUint64([]byte{byte(rand.IntN(benchShards))}, l.version), l.bytes(bodySize), nil))
				}
				ok(batch.Commit(pebble.Sync))
				ok(batch.Close())
			}
			ok(db.Flush())
			reportCPU(b, start, group)
			b.ReportMetric(func() float64 { total := db.Metrics().Total(); return total.WriteAmp() }(), "write-amp")
			ok(db.Close())
		})
	}
}
