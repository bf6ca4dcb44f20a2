package rpc_test

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// BenchmarkCall makes round trips of 1 KiB each way, with 16 in flight for each processor.
func BenchmarkCall(b *testing.B) {
	f := serve(b)
	client, request := pool(b, f.authority, "worker").To(f.address), &pb.Stop{Run: strings.Repeat("x", 1024)}
	b.SetParallelism(16)
	b.RunParallel(func(calls *testing.PB) {
		for calls.Next() {
			if _, err := echo.Call(b.Context(), client, request); err != nil {
				b.Error(err)
			}
		}
	})
}
