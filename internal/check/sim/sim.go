package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// Options choose one simulation.
type Options struct {
	Seed uint64
	// Bug is planted, to show that the checks would catch it.
	Bug Bug
	// RetainOne keeps a single version, and adds work that needs older ones.
	RetainOne bool
	// ByAge goes with RetainOne, and keeps the versions of two seconds too.
	ByAge bool
	// Story, if not nil, is told what happens.
	Story io.Writer
}

// Event is something that a simulation counts, to show that the code for it was reached.
type Event string

// The events, besides each fault by its name.
const (
	Committed     Event = "run committed"
	Refused       Event = "run refused"
	Merged        Event = "edit merged"
	Rewritten     Event = "rewrite sent as a delta"
	Conflicted    Event = "attempt conflicted"
	Reserved      Event = "new path reserved"
	Parked        Event = "commit parked"
	Repaired      Event = "run repaired"
	SixthAttempt  Event = "sixth attempt"
	Imported      Event = "import published"
	Collected     Event = "read below the horizon refused"
	WorkerLost    Event = "run lost with its worker"
	RestartBegan  Event = "attempt began after a lost one"
	Restarted     Event = "run started again on another worker"
	WideCommitted Event = "800 files committed"
	SnapshotSent  Event = "sequencer sent a snapshot"
	GroupChanged  Event = "sequencer added or removed"
	BodyFetched   Event = "body fetched from a peer"
	BodyRepaired  Event = "damaged body repaired"
	ShardRebuilt  Event = "shard rebuilt from a peer"
	CurrentCopied Event = "shard had only its current state"
	HistoryCopied Event = "such a shard got its history"
	ShardMoved    Event = "shard moved"
	StoreSetAside Event = "damaged store set aside"
	LateCopy      Event = "call delivered late"
	StagedAgain   Event = "stale proof refused"
	LostInTurn    Event = "second store lost its disk once the first had healed"
	ShardReturned Event = "shard moved away and back"
	CopyOutlived  Event = "copy ended by a drop of its shard"
	ZoneLost      Event = "zone lost"
	NodeExcluded  Event = "stalled node excluded"
	GroupShrank   Event = "leader lost its disk after a removal"

	Queued           Event = "run waited for admission"
	Shed             Event = "run refused by admission"
	Paced            Event = "commit paced"
	PacedAndStale    Event = "paced commit went stale"
	PacedAcrossTerms Event = "paced commit landed under another leader"
	Yielded          Event = "holder yielded to another tenant"

	SnapshotLanded   Event = "run landed from a snapshot"
	SnapshotWasStale Event = "run ended for its snapshot's stale read"
	FamilyHadLanded  Event = "run ended since another had landed its snapshot"
	BranchMoved      Event = "open branch left its worker"
	MovedOnSignal    Event = "open branch left a worker that was stopping"
	Preempted        Event = "run lost with a worker that was stopping"
	Interrupted      Event = "attempt interrupted for a shard out of reach"

	QueuedRunLanded    Event = "queued run committed"
	QueuedRunWasLive   Event = "queued run found to be live"
	QueuedRunCancelled Event = "queued run cancelled"
	QueuedRunRetried   Event = "queued run retried"
	PredecessorFailed  Event = "queued run ended for its predecessor"
	SchedulerReplaced  Event = "queue moved from a paused gateway"
	QueueBackedUp      Event = "queue backed up"

	ToolLanded Event = "tool committed"
	ToolMoved  Event = "tool's open branch left its worker"
	ToolClosed Event = "tool's open branch was closed"
	Checked    Event = "check ran"

	GotItsTurn     Event = "run waited for its turn to be checked"
	CheckedAhead   Event = "check ran on top of changes that had yet to land"
	MissedAhead    Event = "such a check's result did not hold"
	KilledInLine   Event = "run was killed while it waited for that turn"
	CheckedTooSoon Event = "check turned out to meet an earlier one"

	LandedInBatch   Event = "run landed on another's check"
	Probed          Event = "part of a failed batch was checked"
	NamedByCheck    Event = "failed batch named some runs"
	BatchTurnedBack Event = "batch passed, and could no longer land"

	CheckHandedBack Event = "failed check went back to its run"
	MendedAndLanded Event = "such a run landed"
)

// Events returns all that a simulation can count.
func Events() []Event {
	events := []Event{
		Committed, Refused, Merged, Conflicted, Reserved, Parked, Repaired, SixthAttempt, Imported, Collected, WorkerLost, RestartBegan, Restarted, WideCommitted,
		SnapshotSent, GroupChanged, BodyFetched, BodyRepaired, ShardRebuilt, CurrentCopied, HistoryCopied, ShardMoved, StoreSetAside,
		Rewritten, LateCopy, StagedAgain, LostInTurn, ShardReturned, CopyOutlived, GroupShrank, ZoneLost, NodeExcluded,
		Queued, Shed, Paced, PacedAndStale, PacedAcrossTerms, Yielded,
		SnapshotLanded, SnapshotWasStale, FamilyHadLanded, BranchMoved, MovedOnSignal, Preempted, Interrupted,
		QueuedRunLanded, QueuedRunWasLive, QueuedRunCancelled, QueuedRunRetried, PredecessorFailed, SchedulerReplaced,
		QueueBackedUp, ToolLanded, ToolMoved, ToolClosed, Checked, GotItsTurn, CheckedAhead, MissedAhead, KilledInLine, CheckedTooSoon,
		LandedInBatch, Probed, NamedByCheck, BatchTurnedBack, CheckHandedBack, MendedAndLanded,
	}
	for _, kind := range faultKinds {
		events = append(events, kind.name)
	}
	for _, step := range commitSteps {
		events = append(events, step.crash())
	}
	return events
}

// Result describes a simulation that has ended.
type Result struct {
	// Digest is the same whenever the seed is.
	Digest  uint64
	Elapsed time.Duration
	Events  map[Event]int
}

// shape is what a seed decides at the start.
type shape struct {
	sequencers, stores, workers, shards int
	inlineBytes, snapshotBytes          int
	keptLogBytes, cacheBytes            int64
	keptVersions                        uint64
	copyBytes, sandboxes                int
	lateCopies                          float64
	layout                              layout
	lateReservations                    bool
	runs                                int
	faultyFor                           time.Duration
	ledger                              ledger.Options
	pipeline                            sequencer.Pipeline
	threadDelay                         time.Duration // the longest for which a sequencer's other threads usually take
}

// policy sometimes puts reserving off to the last attempt, which the default policy almost never needs.
func (s shape) policy() *reservation.Policy {
	policy := reservation.DefaultPolicy()
	if s.lateReservations {
		policy.ReserveAfter, policy.Turns = limits.Attempts, false
	}
	return &policy
}

type simulation struct {
	// gitless says that checks ask for no history, and so can be made ahead.
	gitless bool
	// checkBatch is how many runs of the checked tenant may share a check at first.
	checkBatch uint32
	*world.World
	Options
	Events map[Event]int
	shape  shape

	machines   []*world.Machine // all but the client's
	sequencers []*sequencerNode
	stores     []*storeNode
	workers    []*workerNode
	gateways   []*gatewayNode
	client     *world.Machine
	link       *link // the client's

	workload    workload
	families    map[string]*family // by run
	tools       map[string]*tool   // likewise
	queues      queues
	faults      faults
	auditor     auditor
	ledgerAudit ledgerAudit
	indexes     []*ledger.Index // of every term
	operator    operator
	shares      shareWatch
	history     checker.History
	pending     int // runs without a receipt
	failure     error
}

// Run simulates one seed. An error is a broken promise, a panic or a stall.
func Run(options Options) (result Result, err error) {
	s := &simulation{World: world.New(options.Seed, options.Story), Options: options, Events: map[Event]int{}, auditor: newAuditor()}
	s.ledgerAudit, s.families = newLedgerAudit(), map[string]*family{}
	s.tools = map[string]*tool{}
	s.queues.serving, s.queues.stop = context.WithCancel(forever)
	s.shares = shareWatch{map[string]uint64{}, map[string]began{}, func() {}}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
		result = Result{s.Digest(), s.Elapsed(), s.Events}
		s.Close()
	}()
	s.build()
	for _, phase := range []func(){s.setUp, s.offerRunsAndFaults, s.heal, s.judge} {
		if phase(); s.failure != nil {
			break
		}
	}
	if s.failure == nil {
		s.failure = s.ledgerAudit.judge(s.shape.shards, s.auditor.index, &retentionAudit{staged: s.auditor.staged})
	}
	return result, s.failure
}

func (s *simulation) build() {
	w := s.World
	s.shape = shape{
		sequencers: world.Pick(w, 3, 3, 5), stores: world.Pick(w, 3, 3, 4, 5), workers: world.Pick(w, 2, 3), shards: world.Pick(w, 1, 4, 12, 12),
		inlineBytes: world.Pick(w, 0, 0, 100, 4096), snapshotBytes: world.Pick(w, 8<<10, 64<<10, 1<<20), keptLogBytes: world.Pick[int64](w, 0, 0, 64<<10),
		keptVersions: world.Pick[uint64](w, 0, 0, 5), lateReservations: w.Chance(0.25), runs: 20 + w.IntN(80), faultyFor: w.Between(3*time.Second, world.Pick(w, 15*time.Second, 15*time.Second, 60*time.Second)),
	}
	s.shape.copyBytes, s.shape.lateCopies = world.Pick(w, 256, 4096, 0), world.Pick(w, 0, 0, 0.005, 0.05)
	if s.shape.sandboxes = world.Pick(w, 4, 16, 256, 256); storyOf(s.Seed).floods() {
		s.shape.sandboxes = floodSandboxes
	}
	s.shape.layout = layoutOf(s.Seed)
	s.shape.stores += 2 * (s.shape.layout.storesPerHost - 1)
	s.shapePipeline()
	if storyOf(s.Seed) == zoneIsLost {
		s.shape.stores = 2 * zoneCount
	}
	s.shape.cacheBytes = world.Pick[int64](w, 32<<10, 4<<20)
	switch storyOf(s.Seed) {
	case shardIsCutOff:
		s.shape.stores, s.shape.shards, s.shape.sandboxes = max(s.shape.stores, 5), 12, 2
		fallthrough
	case toolsRace, trainRuns:
		s.shape.keptVersions = 0 // each tool is run again at the version before its commit
	}
	if s.RetainOne {
		s.shape.keptVersions = 1
	}
	s.Note("%+v", s.shape)
	for range s.shape.sequencers {
		s.addSequencer(true)
	}
	for range s.shape.stores {
		s.addStore()
	}
	for range s.shape.workers {
		s.addWorker()
	}
	s.addGateway()
	s.addGateway()
	s.client = w.NewMachine("client", s.bootClient)
	s.workload.header = newHeader(s.Seed)
	for _, machine := range s.machines {
		machine.Start()
	}
	s.client.Start()
}

func (s *simulation) addMachine(role string, number int, boot func() error) *world.Machine {
	machine := s.NewMachine(fmt.Sprintf("%s-%d", role, number+1), boot)
	s.machines = append(s.machines, machine)
	return machine
}

func (s *simulation) failf(format string, values ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf(format, values...)
		s.Note("FAILED: %v", s.failure)
	}
}

// await lets time pass until a condition holds, and fails the simulation if it does not in time.
func (s *simulation) await(what string, limit time.Duration, condition func() bool) {
	if !s.RunUntil(limit, func() bool { return s.failure != nil || condition() }) {
		s.failf("stalled: waited %v for %s\n%s", limit, what, s.describe())
	}
}

// do runs a task on the client to its end.
func (s *simulation) do(what string, task func() error) {
	done := false
	s.client.Spawn(func() {
		if err := task(); err != nil {
			s.failf("%s: %w", what, err)
		}
		done = true
	})
	s.await(what, 2*time.Minute, func() bool { return done })
}

func (s *simulation) offerRunsAndFaults() {
	mix := s.randomMix()
	for range s.shape.runs {
		s.After(s.Between(0, s.shape.faultyFor), world.Pick(s.World, mix...))
	}
	s.startFaults()
	if s.RetainOne {
		s.meddle(s.outlastTheHistory)
	}
	if storyOf(s.Seed) != campaignsRun && s.Chance(0.1) {
		s.startCampaigns()
	}
	s.RunUntil(s.shape.faultyFor, func() bool { return s.failure != nil })
	// A story takes longer, and has a little work beside it.
	for end := s.Elapsed() + longestStory; s.faults.inStory && s.failure == nil && s.Elapsed() < end; {
		world.Pick(s.World, mix...)()
		s.RunUntil(s.Between(0, 5*time.Second), func() bool { return s.failure != nil })
	}
}

// heal ends the faults, and checks progress: every run ends, a new one commits, and every replica catches up.
func (s *simulation) heal() {
	s.endFaults()
	s.await("every run to end", 5*time.Minute, func() bool { return s.pending == 0 && s.faults.meddling == 0 })
	s.await("the workers to register", time.Minute, s.workersServe)
	last := s.offer(s.hotRun())
	s.await("a new run to end", time.Minute, func() bool { return s.pending == 0 })
	if s.failure == nil && last.Version == 0 {
		s.failf("stalled: a run on the healed cluster was %s: %s", last.Outcome, last.Detail)
	}
	s.await("admission to have every place back", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(s.workers, func(n *workerNode) bool { return !n.idle() })
	})
	if s.Events[ZoneLost] > 0 {
		s.await("the lost zone's shards to be copied", 3*time.Minute, s.shardsAreWhole)
	}
	s.closeQueues()
	s.history.Head = s.auditor.head
	index := s.auditor.index
	s.await("every node to catch up", 3*time.Minute, func() bool { return s.caughtUp(index) })
}

// judge has the checker replay the history, and compare the result with each replica in turn.
func (s *simulation) judge() {
	s.judgeOrders()
	for rank := range 3 {
		s.do("checking the history", func() error {
			verdict, err := checker.Check(&s.workload, &s.history, finalState{s, rank})
			if err != nil {
				return err
			}
			var violations []error
			for _, v := range verdict.Violations {
				violations = append(violations, fmt.Errorf("%s %s: %s", v.Kind, v.Run, v.Detail))
			}
			return errors.Join(violations...)
		})
	}
}
