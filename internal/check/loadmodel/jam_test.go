package main

import (
	"fmt"
	"iter"
	"testing"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// jam is a trace in which one tenant's runs read 150 files and think for 2 s, and four times as many rewrite one.
type jam struct {
	trace.Source
	everyMs int64
}

func (jam) Header() *trace.Header {
	tenants := []trace.Tenant{{ID: "reader", Weight: 1}, {ID: "writer", Weight: 1}}
	return &trace.Header{DurationMs: 60_000, TimeoutMs: 60_000, Tenants: tenants}
}

func (j jam) Runs() iter.Seq2[*trace.Run, error] {
	const files = 150
	var reading []script.Step
	for i := range files {
		reading = append(reading, script.Step{Op: script.Read, Path: fmt.Sprint("f", i)})
	}
	reading = append(reading, script.Step{Op: script.Think, Number: 2000})
	return func(yield func(*trace.Run, error) bool) {
		for i := int64(0); i*j.everyMs < j.Header().DurationMs; i++ {
			run := &trace.Run{ID: fmt.Sprint("r", i), Tenant: "reader", AtMs: i * j.everyMs, Steps: reading}
			if i%5 != 0 {
				run.Tenant = "writer"
				run.Steps = []script.Step{{Op: script.Think, Number: 100}, {Op: script.Write, Path: fmt.Sprint("f", i%files)}}
			}
			if !yield(run, nil) {
				return
			}
		}
	}
}

func TestReadersAndTheWritersOfTheirFilesBothGetTheirShares(t *testing.T) {
	for _, everyMs := range []int64{67, 17} {
		s := defaults()
		s.judge, s.eachFile, s.eachHold = true, 0, 0
		r := playChecked(t, s, jam{everyMs: everyMs})
		if !r.allLanded() || r.maxAborts > 1 || r.shares.ShortWindows > 0 {
			t.Errorf("with a run every %d ms, one had %d aborts; %v", everyMs, r.maxAborts, r.shares)
		}
	}
}

// In a mount a reader's first attempt spends 1.8 s on its files, which the promise does not count as its own time.
// So the worst window is 3% short of the promise. See journal/a-retry-knows-its-way.md.
func TestKnownReadersInAMountAreJustShortOfTheirShare(t *testing.T) {
	short := 0
	for _, everyMs := range []int64{67, 17} {
		s := defaults()
		s.judge = true
		r := playChecked(t, s, jam{everyMs: everyMs})
		if !r.allLanded() || r.maxAborts > 2 || r.share() < 0.75 {
			t.Errorf("with a run every %d ms, one had %d aborts; %v", everyMs, r.maxAborts, r.shares)
		}
		short += r.shares.ShortWindows
	}
	known.Issue(t, short == 0, short)
}
