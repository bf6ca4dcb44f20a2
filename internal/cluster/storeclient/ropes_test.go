package storeclient

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/base/rope"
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
				fresh, err := replay(last, trails[i%len(trails)], &pb.Entry{Edits: last.edits + workers, Size: size})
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
