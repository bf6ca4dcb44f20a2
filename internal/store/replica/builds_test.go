package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const lockPath, lockLineSize = "deps.lock", 50

func lockKey(key int) string { return fmt.Sprintf("pkg%07d", key) }

func lockLine(key int, value uint64) []byte {
	return fmt.Appendf(nil, "%s=%038d\n", lockKey(key), value)
}

func lockfile(keys int) (content []byte) {
	for key := range keys {
		content = append(content, lockLine(key, 0)...)
	}
	return content
}

// setKey commits an edit of a lockfile, and returns its splice.
func (r *busyReplica) setKey(keys, key int) *pb.Splice {
	splice := &pb.Splice{Offset: uint64(key) * lockLineSize, Remove: lockLineSize, Insert: lockLine(key, r.head)}
	edit := &pb.Edit{BaseVersion: r.head, BaseSize: uint64(keys) * lockLineSize, Splices: []*pb.Splice{splice}}
	r.commit(&pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: lockPath, Edit: edit})
	return splice
}

// All versions have one size, so only their bytes can show an edit that was left out.
func TestAHotFileIsRightAtEveryVersionInBoundedMemory(t *testing.T) {
	const keys, limit = 600, 12 * 600 * lockLineSize
	r, random := newBusyReplica(t), rand.New(rand.NewPCG(5, 6))
	versions, edited := []rope.Rope{{}}, []uint64{}
	for step := range 3000 {
		if step%1200 == 0 {
			r.commit(putInline(lockPath, lockfile(keys)))
			versions = append(versions, rope.New(lockfile(keys)))
		}
		splice := r.setKey(keys, random.IntN(keys))
		versions = append(versions, versions[r.head-1].Splice(int64(splice.Offset), lockLineSize, splice.Insert))
		if edited = append(edited, r.head); random.IntN(300) == 0 {
			ok(r.Checkpoint())
		}
		if random.IntN(3) > 0 {
			continue
		}
		version := edited[len(edited)-1-random.IntN(min(len(edited), 1<<random.IntN(12)))]
		request := &pb.ReadRequest{Path: lockPath, Version: version, Length: storeapi.PageSize}
		if random.IntN(2) == 0 {
			request.Key = lockKey(random.IntN(keys + 10))
			if got, want := must(r.Read(request)).Excerpt, merge.ExcerptOf(versions[version], request.Key); got == nil || !got.EqualVT(want) {
				t.Fatalf("%v gives %v and not %v", request, got, want)
			}
		} else if !bytes.Equal(must(r.Read(request)).Data, versions[version].Bytes()) {
			t.Fatalf("version %d is wrong", version)
		}
		if held := r.BuiltBytes(lockPath); held > limit {
			t.Fatalf("the builds take %d bytes", held)
		}
	}
}

// BenchmarkAHotFile gives a store's CPU for reads of a lockfile of 10 MB, at forks within its last 12,000 edits.
func BenchmarkAHotFile(b *testing.B) {
	const keys, edits, forks = 200_000, 40_000, 12_000
	r := newBusyReplica(b)
	r.commit(putInline(lockPath, lockfile(keys)))
	for range edits {
		r.setKey(keys, rand.IntN(keys))
		ok(r.Checkpoint())
	}
	fork := func() uint64 { return r.head - rand.Uint64N(forks) }
	for _, readers := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("whole-among-", readers), func(b *testing.B) {
			start, versions := goruntime.CPU(), make([]uint64, readers)
			for b.Loop() {
				for i := range versions {
					versions[i] = fork()
				}
				for offset := uint64(0); offset < keys*lockLineSize; offset += storeapi.PageSize {
					for version := range slices.Values(versions) {
						must(r.Read(&pb.ReadRequest{Path: lockPath, Version: version, Offset: offset, Length: storeapi.PageSize}))
					}
				}
			}
			b.ReportMetric((goruntime.CPU()-start).Seconds()*1e6/float64(b.N*readers), "µs/read")
		})
	}
	b.Run("an-edit-and-an-excerpt", func(b *testing.B) {
		start := goruntime.CPU()
		for b.Loop() {
			for range 1000 {
				r.setKey(keys, rand.IntN(keys))
				must(r.Read(&pb.ReadRequest{Path: lockPath, Version: fork(), Key: lockKey(rand.IntN(keys))}))
			}
			ok(r.Checkpoint())
		}
		b.ReportMetric((goruntime.CPU()-start).Seconds()*1e3/float64(b.N), "µs/read")
	})
}
