package ledger

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var liveRuns = flag.Int("live", 1_000_000, "live runs for BenchmarkStalls")

const stallWorkers = 1000

// BenchmarkStalls gives the CPU time of the deciding thread's longest steps, in a ledger with 1,000 workers,
// the directories of 20M files, and 16M changed keys. It needs about 5 GB.
//
//	go test ./internal/sequencer/ledger -run none -bench Stalls -benchtime 1x
func BenchmarkStalls(b *testing.B) {
	goruntime.CollectLess()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := &stallWatch{B: b, now: time.Unix(1e9, 0), state: NewState(80)}
	w.leader = NewLeader(w.state, w.now, Options{RememberedKeys: 1 << 30})
	w.beat(0)
	w.state.tenants[api.DefaultTenant].MaxLiveRuns = 1 << 30
	for i := range *liveRuns * 11 / 10 {
		w.accept(i)
		if i%100 == 99 {
			w.flush()
		}
	}
	w.report("accepting")
	w.fill()
	w.pass(2, 0)
	w.report("sweeping")

	var snapshot io.WriterTo
	w.time(func() { snapshot = w.state.Snapshot() })
	w.report("capturing")
	for i := range 50_000 {
		paths := []*pb.Mutation{put(fmt.Sprint(rand.Uint64())), put(fmt.Sprint(rand.Uint64())), put(fmt.Sprint(rand.Uint64()))}
		w.submit(w.attempt(i), &pb.Commit{Fork: w.state.head, Mutations: paths})
		if i%1000 == 999 {
			w.flush()
		}
	}
	w.report("after-capture")
	if _, err := snapshot.WriteTo(io.Discard); err != nil {
		b.Fatal(err)
	}

	w.importFiles(w.attempt(50_000), w.attempt(50_001), w.attempt(50_002))
	w.pass(12, 30)
	w.report("losing-30")
	w.pass(12, stallWorkers/3)
	w.report("losing-333")
}

// A stallWatch drives a leader, and keeps its longest step.
type stallWatch struct {
	*testing.B
	now     time.Time
	state   *State
	leader  *Leader
	last    *pb.Response
	longest time.Duration
}

func threadCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // that clock always exists
	return time.Duration(t.Nano())
}

func (w *stallWatch) time(step func()) {
	began := threadCPU()
	step()
	w.longest = max(w.longest, threadCPU()-began)
}

func (w *stallWatch) report(name string) {
	w.ReportMetric(w.longest.Seconds()*1000, name+"-ms")
	w.longest = 0
}

func (w *stallWatch) send(request *pb.Request) {
	w.leader.Handle(w.now, request, func(response *pb.Response) { w.last = response })
}

func (w *stallWatch) flush() {
	for w.leader.Pending() {
		var decided *Decided
		w.time(func() { decided = w.leader.Decide(w.state.index + 1) })
		w.leader.Sealer().Seal(decided)
		w.state.HandOver()
		w.state.KeyIndex().CatchUp()
		for _, reply := range decided.Replies {
			reply.To(reply.Response)
		}
	}
}

func stallWorker(number int) string { return fmt.Sprint("worker-", number%stallWorkers) }

func stallRun(number int) string { return fmt.Sprintf("run-%022d", number) }

// beat leaves out the first so many workers.
func (w *stallWatch) beat(silent int) {
	for i := silent; i < stallWorkers; i++ {
		beat := &pb.Heartbeat{Node: &pb.Node{Release: upgrade.This, Name: stallWorker(i), Role: roleWorker, Incarnation: 1}, First: true, ConfigEpoch: 1 << 62}
		w.send(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}})
	}
	w.flush()
}

func (w *stallWatch) pass(seconds, silent int) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		w.beat(silent)
	}
}

func (w *stallWatch) accept(number int) {
	accept := &pb.Accept{
		Run: stallRun(number), Node: stallWorker(number), Incarnation: 1, AbsentAtIndex: w.state.index,
		Summary: fmt.Sprint("agent --task ", number), Digest: 1,
	}
	w.send(&pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}})
}

func (w *stallWatch) attempt(number int) *pb.Attempt {
	return &pb.Attempt{Run: stallRun(number), Serial: uint64(number + 1), Number: 1, Incarnation: 1}
}

func (w *stallWatch) submit(attempt *pb.Attempt, commit *pb.Commit) {
	w.send(&pb.Request{Tenant: api.DefaultTenant, Attempt: attempt, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}})
}

func (w *stallWatch) fill() {
	s := w.state
	for i := range 1_000_000 {
		s.dirs.add(fmt.Sprintf("src/%d/%d", i/100, i), 20)
	}
	for i := range 16_000_000 {
		s.changed.table.set(rand.Uint64(), uint64(1+i/6))
	}
	for range 1_200_000 {
		s.ended.table.set(rand.Uint64(), 1)
	}
	s.head = 3_000_000
}

// importFiles imports 2M while one run holds a key and another commits.
func (w *stallWatch) importFiles(importer, holder, rival *pb.Attempt) {
	retry := &pb.Retry{Footprint: &pb.Footprint{Reads: files("held")}}
	w.send(&pb.Request{Tenant: api.DefaultTenant, Attempt: holder, Call: &pb.Request_Retry{Retry: retry}})
	const chunks, chunkFiles = 500, 4000
	fork := w.state.head
	for number := range chunks {
		add := &pb.AddChunk{Number: uint32(number), Fork: fork}
		for i := number * chunkFiles; i < (number+1)*chunkFiles; i++ {
			add.Mutations = append(add.Mutations, create(fmt.Sprintf("new/%d/%d/%d.txt", i/2000, i/20, i)))
		}
		w.send(&pb.Request{Tenant: api.DefaultTenant, Attempt: importer, Call: &pb.Request_AddChunk{AddChunk: add}})
		w.flush()
	}
	w.report("chunk")
	w.submit(rival, &pb.Commit{Fork: fork, Mutations: []*pb.Mutation{put("other")}})
	w.submit(importer, &pb.Commit{Fork: fork, Chunks: chunks})
	w.flush()
	same(w, w.last.GetReceipt().GetVersion(), fork+2)
	w.report("publishing")
}
