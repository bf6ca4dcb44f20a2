package main

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// An audit replays the log with a plain map, and counts reads that were not current.
type audit struct {
	changed map[keys.Key]uint64
	stale   int
}

func (a *audit) add(commit *pb.Commit) {
	if slices.ContainsFunc(commit.Reads, func(key keys.Key) bool { return a.changed[key] > commit.Fork }) {
		a.stale++
	}
	for _, m := range commit.Mutations {
		keys.Changed(m, func(key keys.Key, _ bool) { a.changed[key] = commit.Version })
	}
}

func TestTheAuditNoticesAStaleRead(t *testing.T) {
	a := &audit{changed: map[keys.Key]uint64{}}
	a.add(&pb.Commit{Version: 1, Mutations: []*pb.Mutation{{Key: "x"}}})
	if a.add(&pb.Commit{Version: 2, Reads: []keys.Key{keys.File("x")}}); a.stale != 1 {
		t.Fatal("the audit missed it")
	}
}

// playChecked plays an experiment beside an audit and a follower.
func playChecked(t *testing.T, s settings, source trace.Source) *report {
	w, follower, audit := newWorld(s, source), ledger.NewState(12), &audit{changed: map[keys.Key]uint64{}}
	w.observe = func(index uint64, batch *pb.Batch) {
		follower.Apply(index, batch)
		for _, record := range batch.Records {
			if commit := record.GetEnd().GetCommit(); commit != nil {
				audit.add(commit)
			}
		}
	}
	r, err := w.play()
	if err != nil {
		t.Fatal(err)
	}
	var leading, following bytes.Buffer
	_, _ = w.state.SortedSnapshot().WriteTo(&leading)
	_, _ = follower.SortedSnapshot().WriteTo(&following)
	if leading.Len() == 0 || !bytes.Equal(leading.Bytes(), following.Bytes()) {
		t.Error("the follower's state differs from the leader's")
	}
	if audit.stale > 0 {
		t.Errorf("%d commits had stale reads", audit.stale)
	}
	r.print(t.Output())
	return r
}

func generate(t *testing.T, s settings) trace.Source {
	source, err := trace.Generate(&s.Options)
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func (r *report) allLanded() bool {
	return r.all.landed == len(r.all.waits) && r.maxAborts < limits.Attempts
}

func TestEveryRunLandsWherePlainRetryStarvesSome(t *testing.T) {
	t.Parallel()
	s := defaults()
	s.Scenario, s.Scale, s.Duration = "tidewater", 0.05, 3*time.Minute
	if r := playChecked(t, s, generate(t, s)); !r.allLanded() || r.labels["long"].landed == 0 {
		t.Error("some run did not land")
	}
	s.plain = true
	if starved := playChecked(t, s, generate(t, s)).labels["wide"]; starved.landed > len(starved.waits)/2 {
		t.Error("the mix is too easy")
	}
}

func TestRandomMixesLand(t *testing.T) {
	for seed := range int64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := defaults()
			s.Scale, s.Duration, s.drain = 0.02, 2*time.Minute, 10*time.Minute
			s = newTrial(s, seed).settings
			if !playChecked(t, s, generate(t, s)).allLanded() {
				t.Error("some run did not land")
			}
		})
	}
}

// Long runs hold what many short ones write. Those that come to a last attempt have cost nobody a share.
func TestNoLastAttemptIsKilledWhenAllTenantsWaitAlike(t *testing.T) {
	t.Parallel()
	s := newTrial(defaults(), 93039).settings
	if !playChecked(t, s, generate(t, s)).allLanded() {
		t.Error("some run did not land")
	}
}

// Runs that hang read a file that everyone reads, and that keeps changing.
func TestHungRunsDoNotComeToReserve(t *testing.T) {
	t.Parallel()
	s := defaults()
	s.Scenario, s.Seed, s.Scale, s.Duration = "random-mix", 70027, 0.015, 3*time.Minute
	if r := playChecked(t, s, generate(t, s)); !r.allLanded() || r.all.wait(1) > 60 {
		t.Error("runs waited for minutes")
	}
}

// wanderers is a trace whose runs choose their paths by what they have read, in a crowded workspace.
type wanderers struct {
	trace.Source
	seed uint64
}

func (wanderers) Header() *trace.Header {
	return &trace.Header{DurationMs: 60_000, TimeoutMs: 60_000, Tenants: []trace.Tenant{{ID: "t", Weight: 1}}}
}

func (w wanderers) Runs() iter.Seq2[*trace.Run, error] {
	return func(yield func(*trace.Run, error) bool) {
		random := rand.New(rand.NewPCG(w.seed, 0))
		fixed := func() string { return fmt.Sprint("f", random.IntN(sums)) }
		for i := range int64(240) {
			steps := []script.Step{
				{Op: script.Read, Path: fixed()}, {Op: script.Read, Path: "f{sum}"}, {Op: script.Read, Path: "f{sum}"},
				{Op: script.Think, Number: random.Int64N(8000)}, {Op: script.Read, Path: "f{sum}"}, {Op: script.Add, Path: "f{sum}"},
			}
			if !yield(&trace.Run{ID: fmt.Sprint("r", i), Tenant: "t", AtMs: 250 * i, Steps: steps}, nil) {
				return
			}
		}
	}
}

// Agents that choose paths anew in a crowded workspace defeat reservations made in advance, deadlock,
// and need the token, while leaders come and go.
func TestNoSixthAbortForAgentsThatWander(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := defaults()
		s.drain, s.failover = 10*time.Hour, 7*time.Second
		r := playChecked(t, s, wanderers{seed: seed})
		if !r.allLanded() {
			t.Errorf("seed %d: a run passed five aborts or never ended", seed)
		}
		if r.token == 0 || r.breaches == 0 {
			t.Errorf("seed %d: the mix is too easy", seed)
		}
	}
}

// In a mount a stream of files lasts long and has gaps, and must not pass for turns.
func TestLongRunsLandPromptlyFromAMountOnARealNetwork(t *testing.T) {
	t.Parallel()
	s := defaults()
	s.Scenario, s.Scale, s.Duration = "long-branches", 0.02, 2*time.Minute
	r := playChecked(t, s, generate(t, s))
	if long := r.labels["long"]; !r.allLanded() || long.landed == 0 || long.wait(1) > 60 {
		t.Error("long runs waited for longer than they think")
	}
}
