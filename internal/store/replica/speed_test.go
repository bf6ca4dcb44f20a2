package replica_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The shape of `bench commit-path`.
const files, bodySize, writes, reads, benchShards, group = 200_000, 2048, 3, 23, 12, 32

func benchPath(n int) string { return fmt.Sprintf("src/package%05d/file%02d.txt", n/20, n%20) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	ok(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// reportCPU counts Pebble's background work too.
func reportCPU(b *testing.B, since time.Duration, perLoop int) {
	b.ReportMetric(float64((cpuTime()-since).Microseconds())/float64(b.N*perLoop), "cpu-us/commit")
}

// A load commits groups of runs to one replica on the real disk.
type load struct {
	*replica.Replica
	paths          []string
	shards         []uint32
	noise          []byte
	index, version uint64
}

func newLoad(b *testing.B) *load {
	l := &load{Replica: must(replica.Open(vfs.Default, b.TempDir()+"/store", replica.Options{Shards: benchShards})), noise: make([]byte, 16<<20)}
	b.Cleanup(func() { ok(l.Close()) })
	must(rand.NewChaCha8([32]byte{}).Read(l.noise))
	for shard := range uint32(benchShards) {
		ok(l.Hold(shard))
		l.shards = append(l.shards, shard)
	}
	for n := range files {
		l.paths = append(l.paths, benchPath(n))
	}
	for must(l.Warm()) {
		continue
	}
	return l
}

func (l *load) bytes(size int) []byte { return l.noise[rand.IntN(len(l.noise)-size):][:size] }

func (l *load) commitGroup(choose func() int) {
	batch := &pb.Batch{}
	var pieces []*pb.Piece
	for range group {
		l.version++
		commit := &pb.Commit{Version: l.version, Hash: l.bytes(32)}
		for range reads {
			commit.Reads = append(commit.Reads, rand.Uint64())
		}
		for ordinal := range uint32(writes) {
			path := l.paths[choose()]
			body := &pb.Body{Size: bodySize, Sha256: l.bytes(32), Serial: l.version, Ordinal: ordinal}
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Key: path, Mode: 0o100644, MtimeNs: time.Now().UnixNano(), Body: body})
			pieces = append(pieces, &pb.Piece{Shard: uint32(keys.ShardOfPath(path, benchShards)), Serial: l.version, Ordinal: ordinal, Data: l.bytes(bodySize)})
		}
		receipt := &api.Receipt{Id: fmt.Sprintf("%x", l.bytes(12)), Tenant: "default", Outcome: api.Committed, Version: l.version}
		batch.Records = append(batch.Records, &pb.Record{Kind: &pb.Record_End{End: &pb.End{Serial: l.version, Head: l.version, Commit: commit, Receipt: receipt}}})
	}
	batch.Head = l.version
	l.index++
	ok(l.Stage(pieces))
	reply := &pb.FeedReply{ThroughIndex: l.index, Entries: []*pb.FeedEntry{{Index: l.index, Batch: must(batch.MarshalVT())}}}
	must(l.Apply(must(replica.NewFeed(&pb.FeedRequest{FromIndex: l.index, Shards: l.shards}, reply))))
	ok(l.Settle())
	if l.index%128 == 0 { // about once a second, as a store does
		for must(l.Index()) {
			continue
		}
	}
}

func BenchmarkStageAndApply(b *testing.B) {
	l, start := newLoad(b), cpuTime()
	for b.Loop() {
		l.commitGroup(func() int { return rand.IntN(files) })
	}
	ok(l.Sync())
	reportCPU(b, start, group)
}

// BenchmarkLookup reads one commit's files, none of which the client has.
func BenchmarkLookup(b *testing.B) {
	l := newLoad(b)
	for next := 0; next < 2*files; {
		l.commitGroup(func() int { next++; return next % files })
	}
	ok(l.Sync())
	request, start := &pb.LookupRequest{Version: l.version, Content: true, Names: make([]string, reads)}, cpuTime()
	for b.Loop() {
		for i := range request.Names {
			request.Names[i] = l.paths[rand.IntN(files)]
		}
		must(l.Lookup(request))
	}
	reportCPU(b, start, 1)
}

// BenchmarkIndex indexes blocks in which many tenants take turns.
func BenchmarkIndex(b *testing.B) {
	for _, tenants := range []int{40, 1000} {
		b.Run(fmt.Sprint(tenants), func(b *testing.B) {
			log := storetest.NewLog(1)
			d := &disk{Replica: openOn(vfs.NewMem()), log: log}
			for range b.N + 1 {
				log.AddRuns(keys.HistoryBlock, func() *api.Receipt {
					return &api.Receipt{Tenant: fmt.Sprint("tenant-", rand.IntN(tenants)), Outcome: api.Committed}
				})
			}
			d.apply()
			ok(d.Sync())
			start := cpuTime()
			for must(d.Index()) {
				continue
			}
			ok(d.FlushMemtable())
			reportCPU(b, start, keys.HistoryBlock)
			b.ReportMetric(float64(d.IndexBytes())/float64(log.Head()), "bytes/commit")
			ok(d.Close())
		})
	}
}
