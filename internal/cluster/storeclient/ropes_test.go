package storeclient

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	merging "github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func lockLine(key int, value uint64) []byte {
	return fmt.Appendf(nil, "package-%08d=%032d\n", key, value)
}

// BenchmarkCatchingUp sets one key of a 10 MB lockfile, after each of so many other workers has set one.
func BenchmarkCatchingUp(b *testing.B) {
	const keys = 200_000
	var content []byte
	for key := range keys {
		content = append(content, lockLine(key, 0)...)
	}
	size, width := uint64(len(content)), uint64(len(content)/keys)
	for _, workers := range []uint64{10, 100, 1000} {
		b.Run(fmt.Sprint(workers), func(b *testing.B) {
			trails := make([][]byte, 64)
			for i := range trails {
				for range workers {
					key := rand.IntN(keys)
					splice := &pb.Splice{Offset: uint64(key) * width, Remove: width, Insert: lockLine(key, rand.Uint64())}
					encoded, _ := (&pb.Edit{BaseSize: size, Splices: []*pb.Splice{splice}}).MarshalVT()
					trails[i] = protowire.AppendBytes(trails[i], encoded)
				}
			}
			versions := []version{{content: rope.New(content)}}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				last := versions[len(versions)-1]
				fresh, err := replay(last, trails[i%len(trails)], []*reader{{file: &pb.Entry{Edits: last.edits + workers, Size: size}}})
				if err != nil {
					b.Fatal(err)
				}
				versions = thin(append(versions, fresh...))
				draft := merging.NewDraft(merging.Rule{Kind: merging.Keys, Format: merging.KeyValue}, fresh[len(fresh)-1].content)
				if err := draft.SetEntry("package-00001234", []byte("1")); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(liveMegabytes(), "MB-live")
			runtime.KeepAlive(versions)
		})
	}
}

func liveMegabytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

func TestOneCallServesAllWhoWaitForAMergedFile(t *testing.T) {
	const readers, editsApart = 40, 10
	start := bytes.Repeat([]byte("x"), 1<<20)
	var calls atomic.Int32
	client := clientOf(t, func(server *rpc.Server) {
		storeapi.Edits.HandleAsync(server, func(request *pb.EditsRequest, reply func(*pb.EditsReply, error)) {
			calls.Add(1)
			answer := &pb.EditsReply{}
			for number := request.After; number < request.Through; number++ {
				splice := &pb.Splice{Offset: number, Remove: 1, Insert: []byte("y")}
				encoded := must((&pb.Edit{BaseSize: request.Size, Splices: []*pb.Splice{splice}}).MarshalVT())
				answer.Edits = protowire.AppendBytes(answer.Edits, encoded)
			}
			reply(answer, nil)
		})
	})
	known := client.ropesOf("f", &pb.Entry{Size: uint64(len(start))})
	known.turn <- struct{}{}
	known.keep(version{content: rope.New(start)})
	var all sync.WaitGroup
	for _, i := range rand.Perm(readers) {
		all.Go(func() {
			edits := (i + 1) * editsApart
			content, err := client.At("", 1).Rope(t.Context(), "f", &pb.Entry{Size: uint64(len(start)), Edits: uint64(edits)})
			if want := append(bytes.Repeat([]byte("y"), edits), start[edits:]...); err != nil || !bytes.Equal(content.Bytes(), want) {
				t.Errorf("the file after %d edits is wrong: %v", edits, err)
			}
		})
	}
	for len(known.following(version{})) < readers {
		runtime.Gosched()
	}
	<-known.turn
	all.Wait()
	if calls.Load() != 1 {
		t.Errorf("%d readers made %d calls", readers, calls.Load())
	}
}
