package main

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/ledger"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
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
func playChecked(t *testing.T, s settings) *report {
	w, follower, audit := newWorld(s), ledger.NewState(12), &audit{changed: map[keys.Key]uint64{}}
	w.observe = func(index uint64, batch *pb.Batch) {
		follower.Apply(index, batch)
		for _, record := range batch.Records {
			if commit := record.GetEnd().GetCommit(); commit != nil {
				audit.add(commit)
			}
		}
	}
	r := w.play()
	var leading, following bytes.Buffer
	_, _ = w.state.Snapshot().WriteTo(&leading)
	_, _ = follower.Snapshot().WriteTo(&following)
	if leading.Len() == 0 || !bytes.Equal(leading.Bytes(), following.Bytes()) {
		t.Error("the follower's state differs from the leader's")
	}
	if audit.stale > 0 {
		t.Errorf("%d commits had stale reads", audit.stale)
	}
	r.print(t.Output())
	return r
}

func TestEveryRunLandsWherePlainRetryStarvesLongOnes(t *testing.T) {
	t.Parallel()
	s := defaults()
	s.scale, s.duration, s.longShare = 0.005, 20*time.Minute, 0.001
	r := playChecked(t, s)
	if all := r.valid(); all.landed != all.runs || r.classes[long].runs == 0 || r.maxAborts >= limits.Attempts {
		t.Error("some run did not land")
	}
	s.plain = true
	if starved := playChecked(t, s).classes[long]; starved.landed > starved.runs/2 {
		t.Error("the mix is too easy")
	}
}

// Agents that choose all their paths anew in a crowded workspace defeat reservations made in advance, deadlock,
// and need the token, while leaders come and go.
func TestNoSixthAbortForAgentsThatRedraw(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := defaults()
		s.seed, s.scale, s.crowding, s.duration, s.drain = seed, 0.001, 50, time.Minute, 10*time.Hour
		s.redraw, s.redrawAll, s.oneAtATime, s.failover = 1, true, seed%2 == 1, 7*time.Second
		r := playChecked(t, s)
		if r.maxAborts >= limits.Attempts || r.valid().landed+r.killed != r.valid().runs {
			t.Errorf("seed %d: a run passed five aborts or never ended", seed)
		}
		if r.tokenRuns == 0 || r.breaches == 0 {
			t.Errorf("seed %d: the mix is too easy", seed)
		}
	}
}
