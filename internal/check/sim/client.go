package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// The client never fails, since it keeps the history, but its messages may be lost. It gives up on a gateway readily, and
// then sends the run again under the same id. For its reads and imports it is a gateway itself.

// forever is the context of the client's calls. They end only by being answered, so they cannot fail.
var forever = context.Background()

func (s *simulation) bootClient() error {
	s.link = s.startLink(s.client, identity.Gateway, func(beat *pb.Heartbeat) { beat.Ready = true })
	return nil
}

func (s *simulation) sequence(request *pb.Request) *pb.Response {
	response, _ := s.link.Call(forever, request)
	return response
}

// setUp sets the configuration and the merge policy, makes the first files, and starts reading snapshots.
func (s *simulation) setUp() {
	s.await("the nodes to register", time.Minute, func() bool { return s.link.serves() && s.workersServe() })
	s.do("setting the policy", func() error {
		s.setPaused(otherTenant, false)
		s.retain(s.shape.keptVersions)
		accept := &pb.Accept{Run: "policy", Node: s.client.Name, Incarnation: s.link.incarnation, Nonce: 1}
		start := s.sequence(&pb.Request{Call: &pb.Request_Accept{Accept: accept}}).Start
		response := s.sequence(&pb.Request{
			Attempt: &pb.Attempt{Run: accept.Run, Serial: start.GetSerial(), Number: 1, Incarnation: accept.Incarnation},
			Call:    &pb.Request_Submit{Submit: &pb.Submit{Commit: &pb.Commit{Policy: new(policyText())}}},
		})
		if s.history.Base = response.Head; response.Head != 1 {
			return fmt.Errorf("got %v", response)
		}
		return nil
	})
	s.offer(s.firstRun())
	s.await("the first run", time.Minute, func() bool { return s.pending == 0 })
	s.client.Spawn(s.sample)
}

// expect adds a run to the history, and returns the record that its receipt will fill.
func (s *simulation) expect(run *trace.Run) *checker.Record {
	record := &checker.Record{ID: run.ID, Ref: run.Ref, Tenant: run.Tenant, Outcome: checker.Unknown, SentUs: s.Elapsed().Microseconds()}
	s.history.Records = append(s.history.Records, record)
	s.pending++
	s.Note("%s is offered", run.ID)
	return record
}

func (s *simulation) specOf(run *trace.Run) *api.RunSpec {
	agent := &script.Script{Seed: s.workload.header.Seed, RunID: run.ID, Steps: run.Steps, Repair: s.Chance(0.25), RepairPerMillion: 100_000}
	if !agent.Repair && s.Chance(0.3) {
		agent.Refresh, agent.TimeLimit = true, timeoutMs*time.Millisecond
	}
	return &api.RunSpec{Id: run.ID, Tenant: run.Tenant, InlineScript: agent.Encode(), TimeoutMs: timeoutMs}
}

// conclude records the receipt of a scripted run that was expected.
func (s *simulation) conclude(record *checker.Record, receipt *api.Receipt) {
	s.record(record, receipt)
	if receipt.Outcome == api.Committed || receipt.Reason == api.ReasonExit {
		s.fetchWitness(record)
	}
	s.pending--
}

// offer starts a run.
func (s *simulation) offer(run *trace.Run) *checker.Record {
	record, spec := s.expect(run), s.specOf(run)
	s.client.Spawn(func() {
		result := s.land(spec)
		if result.Receipt != nil {
			s.conclude(record, result.Receipt)
			return
		}
		s.recordRefusal(record, result.Refusal)
		s.pending--
	})
	if run.Label == "mixed" && s.Chance(0.05) {
		s.client.Spawn(func() {
			s.Sleep(s.Between(0, time.Second))
			s.killRuns(&pb.Kill{Run: run.ID})
		})
	}
	return record
}

// land sends a run to gateways until it has a receipt. If the client gives up after a refusal, it returns that instead.
func (s *simulation) land(spec *api.RunSpec) *api.RunResult {
	for uncertain := false; ; s.Sleep(s.Between(retryDelay, 10*retryDelay)) {
		gateway := world.Pick(s.World, s.gateways...)
		result, err := callOnce(s.link, gateway.Machine, &api.RunRequest{Spec: spec, Resent: uncertain}, gateway.run)
		if uncertain = uncertain || err != nil; err != nil {
			continue
		}
		if result.Receipt = s.unabridged(result.Receipt); result.Receipt != nil || !uncertain && s.Chance(0.3) {
			return result
		}
		s.Sleep(s.Between(0, time.Second))
	}
}

func (s *simulation) recordRefusal(record *checker.Record, refusal *api.Refusal) {
	s.Note("%s is refused", record.ID)
	s.Events[Refused]++
	record.EndedUs, record.Outcome, record.Reason = s.Elapsed().Microseconds(), checker.Refused, refusal.Quota
	record.RetryAfterUs = 1000 * int64(refusal.RetryAfterMs)
}

func (s *simulation) record(record *checker.Record, r *api.Receipt) {
	s.Note("%s is %s %s at %d, from %d, after %d attempts", r.Id, r.Outcome, r.Reason, r.Version, r.Fork, r.Attempts)
	record.EndedUs, record.Outcome, record.Reason, record.Detail, record.ExitCode = s.Elapsed().Microseconds(), r.Outcome, r.Reason, r.Detail, r.ExitCode
	record.Attempts, record.ConflictAborts, record.Fork, record.Version, record.ReceiptHash = r.Attempts, r.ConflictAborts, r.Fork, r.Version, hashReceipt(r)
	record.Interruptions, record.LostWorker = r.Interruptions, r.LostWorker
	killedAtOnce := r.Reason == api.ReasonWorkerLost && !strings.Contains(r.Detail, "no worker started the run again")
	if r.LostWorkers > 0 && r.LostWorker == "" && !killedAtOnce { // it ended before it could start again
		record.LostWorker = r.Worker
	}
	// Campaigns and tools judge the reasons that only they can have.
	if r.Outcome == api.Aborted && r.Reason != api.ReasonExit && r.Reason != api.ReasonPredecessorFailed && s.tools[r.Id] == nil {
		s.failf("%s was aborted, for the reason %s: %s", r.Id, r.Reason, r.Detail)
	}
	s.Events[Conflicted] += int(r.ConflictAborts)
	wide := r.Version > 0 && strings.HasPrefix(r.Id, "wide")
	for event, happened := range map[Event]bool{
		Committed: r.Version > 0, Merged: len(r.Merged) > 0, Parked: r.ParkedUs > r.LevelledUs, Paced: r.LevelledUs > 0, Repaired: r.Repairs > 0, SixthAttempt: r.ConflictAborts == 5, Restarted: r.LostWorker != "",
		Interrupted: r.Interruptions > r.LostWorkers, Preempted: r.Interruptions > 0 && s.tools[r.Id] == nil,
		WorkerLost: r.Reason == api.ReasonWorkerLost, WideCommitted: wide, Imported: r.Version > 0 && strings.HasPrefix(r.Id, "import"),
	} {
		if happened {
			s.Events[event]++
		}
	}
	if wide {
		s.reached(Acknowledged, s.leader().Machine, wideBytes)
	}
}

func hashReceipt(receipt *api.Receipt) uint64 {
	encoded, _ := receipt.MarshalVT() // never fails
	return xxhash.Sum64(encoded) | 1
}

// fetchWitness reads the last line of a run's stored output, in which the agent sums up all that it saw.
func (s *simulation) fetchWitness(record *checker.Record) {
	output, err := s.fetchOutput(record)
	if last := lastWord(output); last != "" {
		record.Witness, err = strconv.ParseUint(last, 16, 64)
		record.Witnessed = true
	}
	if err != nil {
		s.failf("the output of %s: %w", record.ID, err)
	}
}

// lastWord returns that of a run's standard output, or "".
func lastWord(output *pb.Output) (last string) {
	for _, frame := range output.GetFrames() {
		if words := strings.Fields(string(frame.Data)); !frame.Stderr && len(words) > 0 {
			last = words[len(words)-1]
		}
	}
	return last
}

// fetchOutput takes the output that the log committed only if the stores have rightly collected theirs.
func (s *simulation) fetchOutput(record *checker.Record) (*pb.Output, error) {
	for stores := s.link.at(0); ; {
		stored, _ := stores.receipt(forever, record.ID, s.sequence(getHead()).Index)
		switch end := stored.End; {
		case end == nil:
			return nil, fmt.Errorf("it was acknowledged as %s, and now it has no receipt", record.Outcome)
		case end.Collected && (s.shape.keptVersions == 0 || end.Head+s.shape.keptVersions >= s.auditor.head):
			return nil, errors.New("it was collected, though it is not under the horizon")
		case end.Collected && len(s.auditor.outputs[record.ID]) == 0:
			return nil, errors.New("it was collected, and the log never had it")
		case end.Collected:
			output := new(pb.Output)
			return output, output.UnmarshalVT(s.auditor.outputs[record.ID])
		}
		ctx, cancel := context.WithCancel(forever)
		s.After(5*time.Second, cancel) // it may be collected meanwhile
		if output, err := stores.output(ctx, stored.End); !errors.Is(err, context.Canceled) && !errors.Is(err, storeapi.ErrCollected) {
			return output, err
		}
		s.Sleep(retryDelay)
	}
}

func getHead() *pb.Request { return &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}} }

// sample reads bits of the newest snapshot or of an older one, for the checker to compare with its replay.
func (s *simulation) sample() {
	for !s.faults.over {
		s.Sleep(s.Between(0, 200*time.Millisecond))
		var acknowledged uint64
		for _, record := range s.history.Records {
			acknowledged = max(acknowledged, record.Version)
		}
		head := s.sequence(getHead()).Head
		if s.Chance(0.2) {
			head, acknowledged = 1+s.Uint64N(max(head, 1)), 0
		}
		for _, path := range []string{world.Pick(s.World, "news", "table", "lock", "hot/0"), widePath(s.IntN(wideFiles)), widePath(s.IntN(wideFiles))} {
			s.sampleFile(&checker.Sample{Version: head, AtLeast: acknowledged, Path: path})
		}
	}
}

func (s *simulation) sampleFile(sample *checker.Sample) {
	var content []byte
	entries, err := s.link.at(sample.Version).Lookup(forever, []string{sample.Path}, true)
	if err == nil {
		content, err = s.link.at(sample.Version).ReadRange(forever, sample.Path, entries[0], 0, int(entries[0].Size))
	}
	switch {
	case err == nil:
		sample.Found, sample.Hash = entries[0].Kind == pb.Entry_FILE, xxhash.Sum64(content)
		s.history.Samples = append(s.history.Samples, sample)
	case errors.Is(err, storeapi.ErrCollected) && s.shape.keptVersions > 0 && sample.Version+s.shape.keptVersions < s.auditor.head:
		s.Events[Collected]++
	default:
		s.failf("reading %s at version %d: %w", sample.Path, sample.Version, err)
	}
}

func (s *simulation) workersServe() bool {
	return !slices.ContainsFunc(s.workers, func(w *workerNode) bool { return !w.Up() || !w.link.serves() })
}
