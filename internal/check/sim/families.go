package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// A family is a run that does some work and takes a snapshot, and the runs that start from its snapshots or from
// theirs. Those only pass the work on, with the first agent's account of what it saw. So whichever lands, the checker
// holds the inherited reads against the state at that commit.
type family struct {
	tenant   string
	steps    steps
	members  int
	landedBy string
	started  []string // the members whose agents have run
	// began is when the first member was offered, and takenBy has the head once each snapshot had been taken.
	began   time.Duration
	takenBy map[string]uint64
}

const largestFamily = 6

// raceFamilies starts families all through the faults. Some begin with an open branch that moves between workers.
func (s *simulation) raceFamilies() {
	for range 8 {
		f := &family{tenant: world.Pick(s.World, api.DefaultTenant, otherTenant)}
		f.began, f.takenBy = s.Elapsed(), map[string]uint64{}
		f.steps = steps{{Op: script.Incr, Name: s.some("counter%d", 3), Number: 1}}
		if s.Chance(0.4) { // so that some snapshots go stale in most seeds
			f.steps = append(f.steps, script.Step{Op: script.Add, Path: "hot/0", Number: 1})
		}
		for range s.IntN(3) {
			f.steps = append(f.steps, world.Pick(s.World,
				script.Step{Op: script.Add, Path: s.some("hot/%d", 4), Number: 1},
				script.Step{Op: script.List, Path: world.Pick(s.World, "hot", "tree", "queue")},
				script.Step{Op: script.Read, Path: s.treePath()},
				script.Step{Op: script.Get, Name: s.some("key%d", 3)},
				script.Step{Op: script.Append, Path: "news", Text: s.some("item %d", 1000)},
				script.Step{Op: script.EditLine, Path: "table", Number: s.Int64N(tableLines), Text: "{next}"},
			))
		}
		s.offerMember(f, "")
		s.After(s.Between(0, 3*time.Second), func() { s.offer(world.Pick(s.World, s.hotRun, s.mergingRun)()) })
		s.Sleep(s.Between(0, 2*time.Second))
	}
	s.Sleep(3 * time.Second)
}

func (s *simulation) offerMember(f *family, snapshot string) {
	run := s.newRun("family", f.steps)
	run.Tenant, s.families[run.ID] = f.tenant, f
	f.members++
	f.takenBy[snapshot] = s.auditor.head
	spec := &api.RunSpec{Id: run.ID, Tenant: f.tenant, Command: []string{run.ID}, TimeoutMs: timeoutMs}
	spec.FromSnapshot = snapshot
	if s.Chance(0.3) {
		spec.Open, spec.RepairCommand = true, spec.Command
	} else {
		spec.Resume = s.Chance(0.5)
	}
	s.pending++
	s.client.Spawn(func() {
		defer func() { s.pending-- }()
		s.Sleep(s.Between(0, world.Pick(s.World, time.Second, 10*time.Second))) // the leader may forget meanwhile
		record := &checker.Record{ID: run.ID, Ref: run.Ref, Tenant: f.tenant, SentUs: s.Elapsed().Microseconds()}
		if !spec.Open && s.Chance(0.3) {
			s.judgeMember(f, record, spec, s.landQueued(spec))
		} else {
			s.judgeMember(f, record, spec, s.land(spec).Receipt)
		}
	})
}

func (s *simulation) judgeMember(f *family, record *checker.Record, spec *api.RunSpec, receipt *api.Receipt) {
	inherits := spec.FromSnapshot != ""
	mayBeCollected := s.shape.keptVersions > 0 && !slices.Contains(f.started, spec.Id)
	switch reason := receipt.GetReason(); {
	case receipt == nil: // it was refused
		return
	case reason == api.ReasonAlreadyDone:
		s.Events[FamilyHadLanded]++
		return
	case inherits && reason == api.ReasonConflict:
		s.Events[SnapshotWasStale]++
		return
	case inherits && reason == api.ReasonCannotStart && (mayBeCollected || receipt.ConflictAborts == 5):
		return
	}
	if inherits && receipt.Fork <= f.takenBy[spec.FromSnapshot] { // it has stayed on the branch that it inherited
		record.SentUs = f.began.Microseconds()
	}
	s.history.Records = append(s.history.Records, record)
	s.record(record, receipt)
	if receipt.Outcome != api.Committed {
		return
	}
	if f.landedBy != "" {
		s.failf("a snapshot's effects landed twice, with %s and with %s", f.landedBy, record.ID)
	}
	f.landedBy = record.ID
	if receipt.FromSnapshot != "" {
		s.Events[SnapshotLanded]++
	}
	s.fetchWitness(record)
}

// runMember is the agent of a family's member. Its command is its id.
func (m runMachine) runMember(ctx context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	s, id := m.sim, command.Argv[0]
	f, socket, clock := s.families[id], command.Socket.(agent.Snapshotter), m.ScriptClock(ctx)
	f.started = append(f.started, id)
	if command.Open != nil && command.Open.Inherited() != nil {
		return lifecycle.Exit{Code: 1}, nil // it does not repair, and so starts again
	}
	witness, err := command.Socket.(interface{ ScratchPiece(int64) ([]byte, error) }).ScratchPiece(0)
	if command.Open != nil && command.Open.Arriving() {
		if err != nil || s.Chance(0.1) || command.Open.TakeOver() == nil { // a sandbox may fail to start
			return lifecycle.Exit{Code: 1}, err
		}
		command.Open.Furnished(nil)
	}
	if len(witness) == 0 {
		var output bytes.Buffer
		work := &script.Script{Seed: s.workload.header.Seed, RunID: id, Steps: f.steps}
		_, err = work.Run(command.Socket, clock, &output)
		witness = output.Bytes()
	}
	if err != nil {
		return lifecycle.Exit{}, err
	}
	for s.Chance(0.7) && f.members < largestFamily && !s.faults.over {
		snapshot, err := socket.SaveSnapshot(witness, nil)
		if err != nil {
			return lifecycle.Exit{}, err
		}
		s.offerMember(f, snapshot)
	}
	if command.Open != nil && s.Events[MovedOnSignal] == 0 && !s.faults.over && s.Chance(0.7) {
		s.preempt(m.workerNode)
	}
	mustMove := func() bool { return command.Open != nil && m.stopping }
	for left := s.Between(0, world.Pick(s.World, time.Second, 12*time.Second)); left > 0 && !mustMove(); left -= poll {
		if err := clock.Sleep(poll); err != nil {
			return lifecycle.Exit{}, err
		}
	}
	if command.Open != nil && (mustMove() || s.Chance(0.6)) && s.move(command.Open, witness) == nil {
		s.Events[BranchMoved]++
		if m.stopping {
			s.Events[MovedOnSignal]++
		}
		return lifecycle.Exit{Code: 1}, nil
	}
	_, err = command.Stdout.Write(witness)
	return lifecycle.Exit{}, err
}

// A witnessSandbox has no processes, and only a witness in its folders.
type witnessSandbox []byte

func (witnessSandbox) Pause() error { return nil }
func (witnessSandbox) Kill() error  { return nil }

func (w witnessSandbox) Pack(bool) (lifecycle.Pieces, error) { return lifecycle.PiecesOf(w), nil }

func (s *simulation) move(open *lifecycle.Open, witness []byte) error {
	open.SetSandbox(witnessSandbox(witness))
	return open.Move(nil, "", s.sendMove)
}

// A moveName is the same in each copy of a request to move a run.
type moveName struct {
	serial uint64
	number uint32
}

func nameOfMove(request *pb.Execute) moveName {
	return moveName{request.GetMove().GetAttempt().GetSerial(), request.GetMove().GetNumber()}
}

// sendMove offers a run to another worker, and gives up at any moment: the offer may take effect before that or after.
func (s *simulation) sendMove(request *pb.Execute, parcel *lifecycle.Parcel) error {
	i := slices.IndexFunc(s.workers, func(w *workerNode) bool { return w.Name == request.LostWorker })
	from, to := s.workers[i], s.workers[(i+1)%len(s.workers)]
	to.parcels[nameOfMove(request)] = s.Bug.tamperWithMove(parcel)
	from.Spawn(func() { _, _ = callOnce(from.link, to.Machine, request, to.execute) })
	s.Sleep(s.Between(0, world.Pick(s.World, 20*time.Millisecond, time.Second)))
	return errors.New("no answer")
}
