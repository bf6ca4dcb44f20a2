package main

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/ledger"
	"github.com/branchyard/branchyard/internal/pb"
)

const (
	step        = 4 * time.Millisecond
	wheelSlots  = 1 << 14 // enough for the longest think
	workerName  = "worker"
	incarnation = 1
	chunkFiles  = 10_000
	// collapse is how many seconds' worth of arrivals may be live before the experiment is given up.
	collapse = 60
)

// A world is a leader, the agents that call it, and a clock.
type world struct {
	*mix
	admission
	state   *ledger.State
	leader  *ledger.Leader
	now     time.Duration
	index   uint64
	wheel   [wheelSlots][]func()
	replies []ledger.Reply // delivered in the next step

	live         map[string]*agent
	lockVersions []uint64
	token        uint64 // the serial of its holder
	report       *report
	// observe, if set, sees every batch.
	observe func(index uint64, batch *pb.Batch)
}

func newWorld(s settings) *world {
	w := &world{mix: newMix(s), state: ledger.NewState(12), live: map[string]*agent{}, lockVersions: []uint64{1}, report: &report{}}
	w.admission = admission{queue: fair.NewQueue[*agent](fair.Options{})}
	w.leader = ledger.NewLeader(w.state, w.time(), ledger.Options{Policy: &w.policy})
	return w
}

func (w *world) time() time.Time { return time.Unix(1e9, int64(w.now)) }

func (w *world) after(delay time.Duration, do func()) {
	slot := &w.wheel[(w.now+max(delay, step))/step%wheelSlots]
	*slot = append(*slot, do)
}

func (w *world) send(request *pb.Request, reply func(*pb.Response)) {
	w.leader.Handle(w.time(), request, reply)
}

// advance plays one step.
func (w *world) advance() {
	w.now += step
	replies := w.replies
	w.replies = nil
	for _, reply := range replies {
		reply.To(reply.Response)
	}
	slot := &w.wheel[w.now/step%wheelSlots]
	due := *slot
	*slot = nil
	for _, do := range due {
		do()
	}
	for w.leader.Tick(w.time()); w.leader.Pending(); {
		batch, replies := w.leader.Flush(w.index + 1)
		w.replies = append(w.replies, replies...)
		if batch != nil {
			w.index++
			w.logged(batch)
		}
	}
}

func (w *world) logged(batch *pb.Batch) {
	if w.observe != nil {
		w.observe(w.index, batch)
	}
	for _, record := range batch.Records {
		if began := record.GetBegan(); began.GetToken() {
			w.token = began.Serial
		}
		if record.GetBreached() != nil {
			w.report.breaches++
		}
		end := record.GetEnd()
		a := w.live[end.GetReceipt().GetId()]
		if a == nil {
			continue
		}
		delete(w.live, a.id)
		w.report.count(a, end.Receipt)
		if end.Serial == w.token {
			w.token = 0
		}
		if end.Commit != nil && a.class == locking {
			w.lockVersions = append(w.lockVersions, end.Commit.Version)
		}
	}
}

func (w *world) lockVersionAt(fork uint64) uint64 {
	after, _ := slices.BinarySearch(w.lockVersions, fork+1)
	return w.lockVersions[after-1]
}

// ask makes one call and waits for its answer.
func (w *world) ask(request *pb.Request) (response *pb.Response) {
	w.send(request, func(r *pb.Response) { response = r })
	for response == nil {
		w.advance()
	}
	return response
}

func (w *world) heartbeat() {
	beat := &pb.Heartbeat{Node: &pb.Node{Name: workerName, Role: "worker", Incarnation: incarnation}, First: true, Demands: w.demands()}
	w.send(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}}, func(*pb.Response) {})
	w.after(time.Second, w.heartbeat)
}

// load makes the tenants, and imports the workspace as version 1.
func (w *world) load() {
	w.heartbeat()
	for _, t := range w.tenants {
		w.queue.SetWeight(t.ID, uint32(t.Weight))
		w.ask(&pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{SetTenant: &api.Tenant{Name: t.ID, Weight: uint32(t.Weight)}}}})
	}
	accepted := w.ask(&pb.Request{Call: &pb.Request_Accept{Accept: &pb.Accept{Run: "import", Node: workerName, Incarnation: incarnation}}})
	attempt, commit := &pb.Attempt{Run: "import", Serial: accepted.Start.Serial, Number: 1, Incarnation: incarnation}, &pb.Commit{}
	for paths := range slices.Chunk(slices.Concat(w.paths, []string{changelog, lockfile}), chunkFiles) {
		chunk := &pb.AddChunk{Number: commit.Chunks}
		for _, path := range paths {
			chunk.Mutations = append(chunk.Mutations, &pb.Mutation{Key: path, Creates: true, Body: emptyBody})
		}
		w.ask(&pb.Request{Attempt: attempt, Call: &pb.Request_AddChunk{AddChunk: chunk}})
		commit.Chunks++
	}
	if response := w.ask(&pb.Request{Attempt: attempt, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}}); response.Head != 1 {
		panic("the import failed: " + response.String())
	}
}

// failOver replaces the leader with one that has only a snapshot. The last step's replies are lost.
func (w *world) failOver() {
	var saved bytes.Buffer
	_, err := w.state.Snapshot().WriteTo(&saved)
	if err == nil {
		w.state, err = ledger.Restore(&saved)
	}
	if err != nil {
		panic(err)
	}
	for i := range w.replies {
		w.replies[i].Response = &pb.Response{Status: pb.Response_NOT_LEADER}
	}
	w.replies = append(w.replies, w.leader.Depose()...)
	w.leader = ledger.NewLeader(w.state, w.time(), ledger.Options{Policy: &w.policy})
}

func (w *world) play() *report {
	w.load()
	rate, began, report := w.rate(), w.now, w.report
	arrival, end, floods := began, began+w.duration, 0
	report.began = began
	for runs := 0; w.now < end || len(w.live) > 0 && w.now < end+w.drain && !w.memory; {
		for ; arrival <= w.now && arrival < end; runs++ {
			id := "r" + strconv.Itoa(runs)
			w.offer(&agent{world: w, script: w.next(w.random, id), id: id, born: w.now})
			arrival += time.Duration(w.random.ExpFloat64() / rate * float64(time.Second))
		}
		for ; float64(floods) < w.flood*rate*(min(w.now, end)-began-w.floodFrom).Seconds(); floods++ {
			id := "f" + strconv.Itoa(floods)
			w.offer(&agent{world: w, script: w.flooding(id), id: id, born: w.now})
		}
		w.admit()
		w.advance()
		if w.failover > 0 && w.now%w.failover < step {
			w.failOver()
		}
		if w.now%time.Second < step && w.now < end {
			report.sample(w, int(quarters*(w.now-began)/w.duration))
		}
		if float64(len(w.live)) > max(collapse*rate, 10_000) {
			report.collapsedAt = w.now
			break
		}
	}
	if w.memory {
		with := heapSize()
		w.leader, w.state = nil, nil
		report.leaderBytes = with - heapSize()
	}
	for _, a := range w.live {
		report.count(a, nil)
	}
	if w.shares {
		report.judge(w)
	}
	return report
}

func heapSize() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
