package sequencer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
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

// BenchmarkDecidingThread times what the leader's one thread does for each commit, apart from Raft, and then a follower's. It replays the calls of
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
	go readTicks(b, file, ticks)

	p, start, state := &process{}, time.Unix(1e9, 0), ledger.NewState(12)
	leader, encoder := ledger.NewLeader(state, start, ledger.Options{}), &encoder{beside: p.Beside}
	leader.Logged = encoder.begin
	log, logged := make(chan []byte, 1<<10), make(chan *os.File)
	go func() { logged <- saveLog(b, log) }()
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
				log <- encoder.finish(batch)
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
	close(log)
	b.ReportMetric(float64(timeFollower(b, <-logged, first))/commits, "follower-ns/op")
}

func saveLog(b *testing.B, log <-chan []byte) *os.File {
	file, err := os.Create(filepath.Join(b.TempDir(), "log"))
	out := bufio.NewWriterSize(file, 1<<20)
	for data := range log {
		_, _ = out.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...)) // Flush returns the error
	}
	if err := errors.Join(err, out.Flush()); err != nil {
		b.Error(err)
	}
	return file
}

// timeFollower returns how long it takes to decode and apply the batches after a version.
func timeFollower(b *testing.B, log *os.File, after uint64) (busy time.Duration) {
	defer log.Close()
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("thread", "follower")))
	state := ledger.NewState(12)
	for data := range frames(b, io.NewSectionReader(log, 0, math.MaxInt64)) {
		began, batch := time.Now(), &pb.Batch{}
		if err := batch.UnmarshalVT(data); err != nil {
			b.Fatal(err)
		}
		if state.Apply(state.Index()+1, batch); state.Head() > after {
			busy += time.Since(began)
		}
	}
	return busy
}

// frames yields messages that each follow their length, in one buffer.
func frames(b *testing.B, file io.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		in, data := bufio.NewReaderSize(file, 1<<20), []byte(nil)
		for size, err := binary.ReadUvarint(in); err == nil; size, err = binary.ReadUvarint(in) {
			data = slices.Grow(data[:0], int(size))[:size]
			if _, err := io.ReadFull(in, data); err != nil {
				b.Error(err)
				return
			} else if !yield(data) {
				return
			}
		}
	}
}

type tickOfCalls struct {
	calls []ledger.Call
	head  uint64
}

func readTicks(b *testing.B, file io.Reader, ticks chan<- tickOfCalls) {
	defer close(ticks)
	var calls []ledger.Call
	for data := range frames(b, file) {
		request := &pb.Request{}
		if err := request.UnmarshalVT(data); err != nil {
			b.Error(err)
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
