package main

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// codingAgents plays two hours of a small workspace, in which the busiest project has about five agents.
func codingAgents(variant string) settings {
	s := defaults()
	s.Scenario, s.Variant, s.Scale, s.Pace = trace.CodingAgents, variant, 0.005, 0.05
	s.Duration, s.drain = 6*time.Minute, 6*time.Minute
	return s
}

func TestCodingAgentsThatRefreshPayForLittleMoreThanOnePass(t *testing.T) {
	// The aim for added wait is 240 s. Tests in the first turn miss it, and must at least get no worse.
	for variant, longestWait := range map[string]float32{"last-test": 240, "search": 240, "first-test": 260} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			s := codingAgents(variant)
			s.refresh = true
			r := playChecked(t, s, generate(t, s))
			if paid := r.all.paidPasses(); !r.allLanded() || paid <= 1 || paid > 1.1 || r.all.wait(0.99) > longestWait*0.05 {
				t.Error("they paid or waited too much, or never clashed")
			}
		})
	}
}

func TestCodingAgentsThatRerunKeepUp(t *testing.T) {
	t.Parallel()
	s := codingAgents("drift")
	r := playChecked(t, s, generate(t, s))
	if !r.allLanded() || r.all.paidPasses() > 1.35 || r.all.wait(0.99) > 2000*0.05 || r.token > 0 {
		t.Error("they paid or waited too much")
	}
}

func TestKnownAgentsThatTestFirstAndRerunPileUp(t *testing.T) {
	t.Parallel()
	s := codingAgents("first-test")
	s.Duration, s.drain = 8*time.Minute, time.Second
	r := playChecked(t, s, generate(t, s))
	late := r.backlog(&r.all)
	known.Issue(t, late[3] <= 2*late[1], late)
}

// counters is a trace of runs that work in ten turns, and add to one file with no merge rule after one of those.
type counters struct {
	trace.Source
	turn    int
	everyMs int64
}

func (counters) Header() *trace.Header {
	return &trace.Header{DurationMs: 300_000, TimeoutMs: 60_000, Tenants: []trace.Tenant{{ID: "t", Weight: 1}}}
}

func (c counters) Runs() iter.Seq2[*trace.Run, error] {
	return func(yield func(*trace.Run, error) bool) {
		for i := int64(0); i*c.everyMs < c.Header().DurationMs; i++ {
			run := &trace.Run{ID: fmt.Sprint("r", i), Tenant: "t", AtMs: i / 8 * 8 * c.everyMs}
			for turn := range 10 {
				run.Steps = append(run.Steps, script.Step{Op: script.Read, Path: fmt.Sprint("own/", i, "/", turn)})
				if turn == c.turn {
					run.Steps = append(run.Steps, script.Step{Op: script.Add, Path: "counter"})
				}
				run.Steps = append(run.Steps, script.Step{Op: script.Think, Number: 200 + i%7})
			}
			if !yield(run, nil) {
				return
			}
		}
	}
}

// The file can take one commit for each time that it is held, and runs come in bursts at about two thirds of that rate.
func TestStepwiseRunsTakeTurnsAtAHotFile(t *testing.T) {
	for turn, everyMs := range map[int]int64{0: 3000, 4: 3000, 9: 330} {
		t.Run(fmt.Sprint("turn ", turn), func(t *testing.T) {
			t.Parallel()
			r := playChecked(t, defaults(), counters{turn: turn, everyMs: everyMs})
			if !r.allLanded() || r.token > 0 || r.all.wait(1) > 30 {
				t.Error("a backlog grew")
			}
		})
	}
}
