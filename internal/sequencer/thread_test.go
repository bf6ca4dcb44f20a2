package sequencer

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var (
	recordedCalls = flag.String("calls", "", "a file from `loadmodel -record`, for BenchmarkDecidingThread")
	ownCore       = flag.Int("core", -1, "a core for the deciding thread, which taskset should keep from the rest")
	warmUp        = flag.Duration("warm-up", 25*time.Second, "how much of that is not timed")
	stages        = flag.String("stages", "screen,index,seal,decode", "the stages that have other threads")
)

const recordedTick = 4 * time.Millisecond

// BenchmarkDecidingThread gives the CPU time of the leader's one thread for each commit, apart from Raft, and then a
// follower's. It replays the calls of the load model, with the other stages and the collector running beside it.
// It logs digests of the log, the replies and the last snapshot, which no choice of stages may change.
//
//	go run ./internal/check/loadmodel -scale 10 -duration 1m -drain 0s -record calls
//	go test ./internal/sequencer -run none -bench DecidingThread -benchtime 1x -calls $PWD/calls
func BenchmarkDecidingThread(b *testing.B) {
	file, err := os.Open(*recordedCalls)
	if err != nil {
		b.Skip("it needs -calls: ", err)
	}
	defer file.Close()
	goruntime.CollectLess()
	runtime.LockOSThread()
	takeOwnCore(b)
	defer runtime.UnlockOSThread()

	p, start, state := &process{}, time.Unix(1e9, 0), ledger.NewState(12)
	leader := ledger.NewLeader(state, start, ledger.Options{})
	ticks, replies := make(chan tickOfCalls), new(atomic.Uint64)
	go readTicks(b, file, state.KeyIndex(), ticks, replies)
	log, logged := make(chan []byte, 1<<10), make(chan *os.File)
	go func() { logged <- saveLog(b, log) }()
	sealing, indexing := newStage("seal"), newStage("index")

	var busy, longest, cpu time.Duration
	var now, calls, first = start, 0, uint64(0)
	for tick := range ticks {
		now = now.Add(recordedTick)
		if now.Sub(start) == *warmUp {
			busy, longest, calls, first, cpu = 0, 0, 0, state.Head(), goruntime.CPU()
			sealing.busy.Store(0)
			indexing.busy.Store(0)
			labelThread("timed")
		}
		began := threadCPU()
		for _, call := range tick.calls {
			leader.Take(now, call)
		}
		for leader.Tick(now); leader.Pending(); {
			decided := leader.Decide(state.Index() + 1)
			state.HandOver()
			indexing.do(state.KeyIndex().CatchUp)
			sealing.do(func() {
				if data := sealAndEncode(leader.Sealer(), decided); data != nil {
					log <- data
				}
				p.Reply([]*ledger.Decided{decided})
			})
		}
		took := threadCPU() - began
		busy, longest, calls = busy+took, max(longest, took), calls+len(tick.calls)
		if state.Head() != tick.head {
			b.Fatalf("at %v the head is %d and not %d: record the calls again", now.Sub(start), state.Head(), tick.head)
		}
	}
	labelThread("")
	sealing.stop()
	indexing.stop()
	p.work.Wait()
	close(log)
	commits := float64(state.Head() - first)
	b.ReportMetric(float64(busy)/commits, "ns/op")
	b.ReportMetric(float64(sealing.busy.Load())/commits, "sealing-ns/op")
	b.ReportMetric(float64(indexing.busy.Load())/commits, "indexing-ns/op")
	b.ReportMetric(float64(goruntime.CPU()-cpu)/commits, "process-ns/op")
	b.ReportMetric(float64(calls)/commits, "calls/op")
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.NextGC>>20), "heap-MiB")

	runtime.GC() // sweeps the garbage
	cpu = goruntime.CPU()
	runtime.GC()
	b.ReportMetric((goruntime.CPU()-cpu).Seconds()*1000, "collection-ms")
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapObjects), "live-objects")

	snapshot := digestOf(b, state)
	b.Logf("replies %x, snapshot %x", replies.Load(), snapshot)
	follower, busy := timeFollower(b, <-logged, first)
	b.ReportMetric(float64(busy)/commits, "follower-ns/op")
	if digestOf(b, follower) != snapshot {
		b.Error("the follower's state differs from the leader's")
	}
}

func hasStage(name string) bool { return slices.Contains(strings.Split(*stages, ","), name) }

func labelThread(name string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("thread", name)))
}

func threadCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // that clock always exists
	return time.Duration(t.Nano())
}

func digestOf(b *testing.B, state *ledger.State) [8]byte {
	digest := sha256.New()
	if _, err := state.SortedSnapshot().WriteTo(digest); err != nil {
		b.Fatal(err)
	}
	return [8]byte(digest.Sum(nil))
}

// A stage does jobs in order: on a thread of its own if -stages names it, and otherwise on its caller's.
type stage struct {
	jobs    chan func()
	stopped chan struct{}
	busy    atomic.Int64
}

func newStage(name string) *stage {
	if !hasStage(name) {
		return &stage{}
	}
	s := &stage{jobs: make(chan func(), maxFlights/2), stopped: make(chan struct{})}
	go func() {
		defer close(s.stopped)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		labelThread(name)
		for job := range s.jobs {
			began := threadCPU()
			job()
			s.busy.Add(int64(threadCPU() - began))
		}
	}()
	return s
}

func (s *stage) do(job func()) {
	if s.jobs == nil {
		job()
		return
	}
	s.jobs <- job
}

func (s *stage) stop() {
	if s.jobs != nil {
		close(s.jobs)
		<-s.stopped
	}
}

func saveLog(b *testing.B, log <-chan []byte) *os.File {
	file, err := os.Create(filepath.Join(b.TempDir(), "log"))
	digest := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(file, digest), 1<<20)
	for data := range log {
		_, _ = out.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...)) // Flush returns the error
	}
	if err := errors.Join(err, out.Flush()); err != nil {
		b.Error(err)
	}
	b.Logf("log %x", digest.Sum(nil)[:8])
	return file
}

// timeFollower returns the CPU time that the replaying thread takes for the batches after a version.
func timeFollower(b *testing.B, log *os.File, after uint64) (_ *ledger.State, busy time.Duration) {
	defer log.Close()
	p, r, pipeline := &process{}, &replica{state: ledger.NewState(12)}, defaultPipeline
	if !hasStage("decode") {
		pipeline.DecodeBytes = math.MaxInt
	}
	beside := func(work func()) func() {
		return p.Beside(func() {
			labelThread("beside")
			work()
		})
	}
	var entries []*raftpb.Entry
	replay := func() {
		began := threadCPU()
		if _, err := r.apply(entries, pipeline, beside); err != nil {
			b.Fatal(err)
		}
		if r.state.Head() > after {
			labelThread("follower")
			busy += threadCPU() - began
		}
		entries = nil
	}
	for data := range frames(b, io.NewSectionReader(log, 0, math.MaxInt64)) {
		entries = append(entries, &raftpb.Entry{Index: new(r.index + uint64(len(entries)) + 1), Data: slices.Clone(data)})
		if len(entries) == 3 { // about a tick's worth
			replay()
		}
	}
	replay()
	labelThread("")
	return r.state, busy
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

// readTicks sums a checksum of each reply and its call's number.
func readTicks(b *testing.B, file io.Reader, index *ledger.Index, ticks chan<- tickOfCalls, replies *atomic.Uint64) {
	defer close(ticks)
	var calls []ledger.Call
	screens, count := hasStage("screen"), uint32(0)
	for data := range frames(b, file) {
		request := &pb.Request{}
		if err := request.UnmarshalVT(data); err != nil {
			b.Error(err)
			return
		}
		if request.Call == nil {
			ticks <- tickOfCalls{calls, request.Fence.Position}
			calls = make([]ledger.Call, 0, len(calls))
			continue
		}
		count++
		number := count
		call := ledger.NewCall(request, func(response *pb.Response) {
			data, _ := response.MarshalVT()
			replies.Add(uint64(crc32.Update(number, crc32.IEEETable, data)))
		})
		if screens {
			call.Screen(index.Position())
		}
		calls = append(calls, call)
	}
}

// takeOwnCore keeps other threads out of this one's caches, as a busy leader with cores to spare would.
func takeOwnCore(b *testing.B) {
	if *ownCore < 0 {
		return
	}
	var cores unix.CPUSet
	cores.Set(*ownCore)
	if err := unix.SchedSetaffinity(0, &cores); err != nil {
		b.Fatal(err)
	}
}
