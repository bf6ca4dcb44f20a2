package sequencer

import (
	"bufio"
	"context"
	"encoding/binary"
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var (
	recordedCalls = flag.String("calls", "", "a file from `loadmodel -record`, for BenchmarkDecidingThread")
	warmUp        = flag.Duration("warm-up", 25*time.Second, "how much of that is not timed")
)

const recordedTick = 4 * time.Millisecond

// BenchmarkDecidingThread times what the leader's one thread does for each commit, apart from Raft. It replays the calls of
// the load model. As in a sequencer, other threads decode them and encode the replies, and the collector runs beside it.
//
//	go run ./internal/check/loadmodel -scale 10 -duration 1m -drain 0s -record calls
//	go test ./internal/sequencer -run none -bench DecidingThread -benchtime 1x -calls $PWD/calls
func BenchmarkDecidingThread(b *testing.B) {
	file, err := os.Open(*recordedCalls)
	if err != nil {
		b.Skip("it needs -calls: ", err)
	}
	defer file.Close()
	goruntime.HugePages()
	goruntime.CollectLess()
	ticks := make(chan tickOfCalls, 1)
	go readTicks(b, bufio.NewReaderSize(file, 1<<20), ticks)

	p, start, state := &process{}, time.Unix(1e9, 0), ledger.NewState(12)
	leader, encoder := ledger.NewLeader(state, start, ledger.Options{}), &encoder{beside: p.Beside}
	leader.Logged = encoder.begin
	var busy, longest, cpu time.Duration
	var now, calls, first = start, 0, uint64(0)
	for tick := range ticks {
		if now = now.Add(recordedTick); now.Sub(start) == *warmUp {
			busy, longest, calls, first, cpu = 0, 0, 0, state.Head(), goruntime.CPU()
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("thread", "timed")))
		}
		began := time.Now()
		for _, call := range tick.calls {
			leader.Take(now, call)
		}
		for leader.Tick(now); leader.Pending(); {
			batch, replies := leader.Flush(state.Index() + 1)
			if batch != nil {
				runtime.KeepAlive(encoder.finish(batch))
			}
			p.Reply(replies)
		}
		took := time.Since(began)
		busy, longest, calls = busy+took, max(longest, took), calls+len(tick.calls)
		if state.Head() != tick.head {
			b.Fatalf("at %v the head is %d and not %d: record the calls again", now.Sub(start), state.Head(), tick.head)
		}
	}
	commits := float64(state.Head() - first)
	b.ReportMetric(float64(busy)/commits, "ns/op")
	b.ReportMetric(float64(goruntime.CPU()-cpu)/commits, "process-ns/op")
	b.ReportMetric(float64(calls)/commits, "calls/op")
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.NextGC>>20), "heap-MiB")
}

type tickOfCalls struct {
	calls []ledger.Call
	head  uint64
}

func readTicks(b *testing.B, in *bufio.Reader, ticks chan<- tickOfCalls) {
	defer close(ticks)
	var calls []ledger.Call
	var data []byte
	for size, err := binary.ReadUvarint(in); err == nil; size, err = binary.ReadUvarint(in) {
		request := &pb.Request{}
		data = append(data[:0], make([]byte, size)...)
		if _, err := io.ReadFull(in, data); err != nil || request.UnmarshalVT(data) != nil {
			b.Error("the file of calls is damaged")
			return
		}
		if request.Call == nil {
			ticks <- tickOfCalls{calls, request.Fence.Position}
			calls = make([]ledger.Call, 0, len(calls))
		} else {
			calls = append(calls, ledger.NewCall(request, func(response *pb.Response) { _, _ = response.MarshalVT() }))
		}
	}
}
