package main

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	recordedWorkers = 1000
	beatEvery       = 500 * time.Millisecond
	// tenantsInBeat is how many tenants have had work on one worker between two of its heartbeats.
	tenantsInBeat = 16
)

// A recorder writes down every call for the sequencer's BenchmarkDecidingThread. A request with no call stands for the
// end of a tick, and has the head as its fence. It adds what costs a real leader time and decides nothing in the model:
// many workers and their heartbeats, the checks of doomed attempts, receipts, bodies and output.
type recorder struct {
	out   *bufio.Writer
	ticks int
	runs  uint64
	beats int
}

// record plays the scenario, and writes its calls to a file.
func (s settings) record(path string) (*report, error) {
	w, err := s.world()
	if err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w.recorder = &recorder{out: bufio.NewWriterSize(file, 1<<20)}
	for i := range recordedWorkers {
		w.recorder.send(w, heartbeatOf(i, nil))
	}
	r, err := w.play()
	return r, errors.Join(err, w.recorder.out.Flush(), file.Close())
}

func (r *recorder) write(request *pb.Request) {
	_, _ = protodelim.MarshalTo(r.out, request) // Flush returns the error
}

func (r *recorder) send(w *world, request *pb.Request) {
	r.write(request)
	w.leader.Handle(w.time(), request, func(*pb.Response) {})
}

// note completes and records one of the model's calls.
func (r *recorder) note(w *world, request *pb.Request) {
	check := func(since uint64, read []uint64) {
		r.send(w, &pb.Request{Tenant: request.Tenant, Attempt: request.Attempt, Call: &pb.Request_Check{Check: &pb.Check{Since: since, Keys: read}}})
	}
	if request.GetInspect() != nil { // the model's own look keeps its turn, and loses its cost
		request = request.CloneVT()
		request.GetInspect().UseOnly = true
	} else if accept := request.GetAccept(); accept != nil {
		r.runs++
		accept.Node, accept.Summary, accept.Nonce, accept.Digest = recordedWorker(int(r.runs)), "branchyard script", ^r.runs, ^r.runs
	} else if retry := request.GetRetry(); len(retry.GetConflicts()) > 0 && retry.Conflicts[0].Run == "" {
		retry.Conflicts[0].Run = "the winner's id"
		check(retry.Conflicts[0].Version-min(1, retry.Conflicts[0].Version), retry.Footprint.GetReads()) // it was invalidated
	} else if submit := request.GetSubmit(); submit != nil && submit.Output == nil {
		submit.Receipt, submit.Output = &api.Receipt{CpuUs: 9000, WaitedUs: 300}, &pb.Body{Size: 32, Inline: make([]byte, 32), Sha256: make([]byte, sha256.Size)}
		for _, m := range submit.Commit.Mutations {
			if m.Body != nil {
				m.Mode, m.MtimeNs, m.Body = 0o100644, w.time().UnixNano(), &pb.Body{Size: 48, Inline: make([]byte, 48), Sha256: make([]byte, sha256.Size)}
			}
		}
	}
	r.write(request)
}

// endTick is called once the leader has decided a tick's calls.
func (r *recorder) endTick(w *world) {
	r.write(&pb.Request{Fence: &pb.Fence{Position: w.state.Head()}})
	for r.ticks++; r.beats < r.ticks*recordedWorkers/int(beatEvery/tick); r.beats++ {
		r.send(w, heartbeatOf(r.beats, w.source.Header().Tenants))
	}
}

func recordedWorker(number int) string { return fmt.Sprint("worker-", number%recordedWorkers) }

func heartbeatOf(number int, tenants []trace.Tenant) *pb.Request {
	node := &pb.Node{Release: upgrade.This, Name: recordedWorker(number), Role: "worker", Incarnation: incarnation, Address: "host:7400", HttpAddress: "host:7401", Cores: 1}
	beat := &pb.Heartbeat{Node: node, First: tenants == nil, Ready: true, ConfigEpoch: math.MaxInt64}
	for i := range min(len(tenants), tenantsInBeat) {
		tenant := tenants[(number+number/recordedWorkers+i)%len(tenants)].ID
		beat.Use = append(beat.Use, &pb.TenantUse{Tenant: tenant, CpuUs: uint64(number)})
		beat.Demands = append(beat.Demands, &pb.Demand{Tenant: tenant, WorkUs: 5000})
	}
	return &pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}}
}
