package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func listingOf(dir string, version uint64) *pb.ListRequest {
	return &pb.ListRequest{Prefix: dir, Shard: uint32(keys.ShardOfName(dir, storetest.Shards)), Version: version}
}

func TestAPatchedListingIsTheOneInTheRows(t *testing.T) {
	type listed struct {
		dir     string
		removed bool
	}
	patches, changes := 0, 0
	for seed := range uint64(6) {
		log, random := storetest.NewLog(seed), rand.New(rand.NewPCG(seed, 4))
		d, known, knownAt := newDisk(t, log), map[listed][]*pb.Entry{}, map[listed]uint64{}
		for step := range 250 {
			switch d.take(log.Add()); step % 60 {
			case 20:
				log.Horizon = log.Head() - min(log.Head(), 3)
			case 22:
				d.tidy()
			case 50:
				ok(d.Sync())
				d.losePower(random)
				d.apply()
			}
			for _, dir := range []string{"", "a", "b", "b/c", "in", "in/deep", "odd\x01\xff", "none"} {
				request := listingOf(dir, log.Head()-random.Uint64N(min(log.Head()-log.Horizon+1, 8)))
				request.Removed = random.IntN(2) == 0
				key := listed{dir, request.Removed}
				if random.IntN(3) > 0 {
					request.Known = knownAt[key]
				}
				reply := must(d.List(request))
				if reply.Patch != nil {
					reply.Entries = storeapi.Patched(known[key], reply.Patch)
					patches, changes = patches+1, changes+len(reply.Patch.Names)
				}
				known[key], knownAt[key], request.Page = reply.Entries, request.Version, fromRows
				if want := must(d.List(request)).Entries; !slices.EqualFunc(reply.Entries, want, (*pb.Entry).EqualVT) {
					t.Fatalf("seed %d: %v gives %v and not %v", seed, request, reply.Entries, want)
				}
			}
		}
	}
	if patches < 3000 || changes < 1000 {
		t.Errorf("only %d listings were patched, in %d names", patches, changes)
	}
}

// A busyReplica takes commits that no model follows, so they can be many and large.
type busyReplica struct {
	*replica.Replica
	head uint64
}

func newBusyReplica(t testing.TB) *busyReplica {
	r := must(replica.Open(vfs.NewMem(), "/store", replica.Options{Shards: storetest.Shards}))
	t.Cleanup(func() { ok(r.Close()) })
	for shard := range uint32(storetest.Shards) {
		ok(r.Hold(shard))
	}
	return &busyReplica{Replica: r}
}

func (r *busyReplica) commit(mutations ...*pb.Mutation) {
	r.head++
	commit := &pb.Commit{Version: r.head, Mutations: mutations}
	end := &pb.End{Serial: r.head, Head: r.head, Commit: commit, Receipt: &api.Receipt{Id: fmt.Sprint(r.head)}}
	batch := &pb.Batch{Head: r.head, OldestLiveSerial: r.head, Records: []*pb.Record{{Kind: &pb.Record_End{End: end}}}}
	reply := &pb.FeedReply{ThroughIndex: r.head, Entries: []*pb.FeedEntry{{Index: r.head, Batch: must(batch.MarshalVT())}}}
	must(r.Apply(must(replica.NewFeed(&pb.FeedRequest{FromIndex: r.head, Shards: []uint32{0, 1, 2, 3}}, reply))))
}

func putInline(path string, content []byte) *pb.Mutation {
	body := &pb.Body{Size: uint64(len(content)), Sha256: storeapi.Sum(content), Inline: content}
	return &pb.Mutation{Key: path, Creates: true, Mode: 0o100644, MtimeNs: 1 << 60, Body: body}
}

// fill writes so many files of a directory in one commit.
func (r *busyReplica) fill(dir string, names int) {
	mutations := make([]*pb.Mutation, names)
	for i := range mutations {
		mutations[i] = putInline(fmt.Sprintf("%s/file-%05d.go", dir, i), []byte(fmt.Sprint(r.head)))
	}
	r.commit(mutations...)
}

func TestAPatchOutlastsTheTrimmingOfTheChangeLog(t *testing.T) {
	r := newBusyReplica(t)
	r.fill("big", 300)
	known := must(r.List(listingOf("big", 1))).Entries
	for range 40 { // 20,000 changes
		r.fill("big", 500)
		request := listingOf("big", r.head)
		request.Known = r.head - 1
		known, request.Page = storeapi.Patched(known, must(r.List(request)).Patch), fromRows
		if !slices.EqualFunc(known, must(r.List(request)).Entries, (*pb.Entry).EqualVT) {
			t.Fatalf("the listing is wrong at version %d", r.head)
		}
	}
	request := listingOf("big", r.head)
	request.Known = 1
	if reply := must(r.List(request)); reply.Patch != nil || !slices.EqualFunc(known, reply.Entries, (*pb.Entry).EqualVT) {
		t.Errorf("a listing from before the change log got %d entries, and the patch %v", len(reply.Entries), reply.Patch)
	}
}

// BenchmarkListingALargeDirectory gives the CPU that a store and a worker spend on 5,000 names, after each commit.
func BenchmarkListingALargeDirectory(b *testing.B) {
	for _, changed := range []string{"elsewhere", "big"} {
		for _, from := range []string{"rows", "kept", "known"} {
			b.Run(fmt.Sprintf("commits-in-%s/%s", changed, from), func(b *testing.B) {
				r := newBusyReplica(b)
				r.fill("big", 5000)
				known := must(r.List(listingOf("big", 1))).Entries
				var store, worker float64
				for b.Loop() {
					r.fill(changed, 1)
					request, received := listingOf("big", r.head), &pb.ListReply{}
					switch from {
					case "rows":
						request.Page = fromRows
					case "known":
						request.Known = r.head - 1
					}
					start := goruntime.CPU()
					encoded := must(must(r.List(request)).MarshalVT())
					sent := goruntime.CPU()
					if ok(received.UnmarshalVT(encoded)); received.Patch != nil {
						known = storeapi.Patched(known, received.Patch)
					}
					store, worker = store+float64(sent-start), worker+float64(goruntime.CPU()-sent)
				}
				b.ReportMetric(store/1e3/float64(b.N), "store-µs")
				b.ReportMetric(worker/1e3/float64(b.N), "worker-µs")
			})
		}
	}
}
