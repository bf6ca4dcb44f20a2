package sim

import (
	"fmt"
	"iter"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	wideFiles, wideDirs = 800, 40
	tableLines          = 12
	otherTenant         = "other"
	timeoutMs           = 20_000
)

// workload is the runs offered so far, as the checker wants them.
type workload struct {
	header *trace.Header
	runs   []*trace.Run
}

func (w *workload) Header() *trace.Header               { return w.header }
func (w *workload) Fetch(ref int64) (*trace.Run, error) { return w.runs[ref], nil }

func (w *workload) Runs() iter.Seq2[*trace.Run, error] {
	return func(yield func(*trace.Run, error) bool) {
		for _, run := range w.runs {
			if !yield(run, nil) {
				return
			}
		}
	}
}

func newHeader(seed uint64) *trace.Header {
	return &trace.Header{Format: trace.Format, Seed: int64(seed), TimeoutMs: timeoutMs, Tenants: []trace.Tenant{{ID: api.DefaultTenant, Weight: 1}, {ID: otherTenant, Weight: 1}}}
}

func policyText() string {
	return policy.Render([]policy.Declaration{
		{Path: "news", Rule: "append"}, {Path: "table", Rule: "lines"}, {Path: "lock", Rule: "keys", Format: merge.KeyValue},
		{Path: toolLog, Rule: "append"}, {Path: checkedFile, Rule: "lines", Check: checkCommand},
	})
}

type steps = []script.Step

func (s *simulation) newRun(label string, steps steps) *trace.Run {
	ref := int64(len(s.workload.runs))
	run := &trace.Run{Ref: ref, ID: fmt.Sprintf("%s-%d", label, ref), Tenant: world.Pick(s.World, api.DefaultTenant, otherTenant), Label: label, Steps: steps}
	s.workload.runs = append(s.workload.runs, run)
	return run
}

// firstRun makes the files that have merge rules.
func (s *simulation) firstRun() *trace.Run {
	table := ""
	for line := range tableLines {
		table += fmt.Sprintln(line)
	}
	return s.newRun("first", steps{
		{Op: script.Write, Path: "news", Text: "news\n"}, {Op: script.Write, Path: "table", Text: table}, {Op: script.Write, Path: "lock", Text: "a=0\n"},
		{Op: script.Write, Path: ignoreFile, Text: "*" + scratchSuffix + "\n"},
	})
}

// randomMix returns a few ways to offer a run, so that in some seeds one kind of run meets itself all the time.
func (s *simulation) randomMix() (mix []func()) {
	for range 1 + s.IntN(8) {
		kind := world.Pick(s.World, s.mixedRun, s.mixedRun, s.mixedRun, s.mergingRun, s.mergingRun, s.hotRun, s.wanderingRun, s.chasingRun, s.duellingRun, s.listingRun, s.rewritingRun, s.rewritingRun)
		mix = append(mix, func() { s.offer(kind()) })
	}
	if s.Chance(0.5) {
		mix = append(mix, s.offerImport)
	}
	return mix
}

func (s *simulation) think(upToMs int64) script.Step {
	return script.Step{Op: script.Think, Number: s.Int64N(upToMs)}
}

func (s *simulation) some(format string, count int) string { return fmt.Sprintf(format, s.IntN(count)) }

func (s *simulation) hotRun() *trace.Run {
	return s.newRun("hot", steps{{Op: script.Add, Path: s.some("hot/%d", 2), Number: 1}, s.think(100)})
}

// countingRun thinks for less than a lease, but for longer than a lost worker takes to return. It then needs no store to commit.
func (s *simulation) countingRun() *trace.Run {
	return s.newRun("counting", steps{{Op: script.Think, Number: 6000}, {Op: script.Incr, Name: s.some("counter%d", 3), Number: 1}})
}

// parkingRun is the other tenant's. It thinks until that is paused, and writes more than any shape sends inline.
func (s *simulation) parkingRun() *trace.Run {
	run := s.newRun("parking", steps{
		{Op: script.Think, Number: 2000}, {Op: script.Write, Path: fmt.Sprint("parked/", len(s.workload.runs), "/file"), Text: strings.Repeat("parked\n", 700)},
	})
	run.Tenant = otherTenant
	return run
}

// wanderingRun is slow, and what it reads decides which paths it touches, so each attempt touches new ones.
func (s *simulation) wanderingRun() *trace.Run {
	return s.newRun("wandering", steps{
		{Op: script.Read, Path: "hot/0"}, {Op: script.Read, Path: "hot/1"}, s.think(1500),
		{Op: script.Add, Path: "cells/{sum}", Number: 1}, {Op: script.List, Path: "cells"}, s.think(500),
		{Op: script.Add, Path: s.some("hot/%d", 2), Number: 1},
	})
}

// chasingRun follows pointers that others keep changing, and changes them too.
// Holders of reservations then ask for each other's paths, and form cycles.
func (s *simulation) chasingRun() *trace.Run {
	all := steps{{Op: script.Set, Number: s.Int64N(4)}}
	for range 4 {
		all = append(all, script.Step{Op: script.Read, Path: "ring/{sum}"}, s.think(100), script.Step{Op: script.Write, Path: "ring/{sum}", Text: s.some("%d\n", 12)})
	}
	return s.newRun("chasing", all)
}

func (s *simulation) treePath() string {
	return s.some("tree/d%d", 3) + world.Pick(s.World, "", "/deep") + s.some("/f%d", 3)
}

// duellingRun takes two files in either order, from a pair that is new each time that another such run commits.
func (s *simulation) duellingRun() *trace.Run {
	first := s.IntN(2)
	return s.newRun("duelling", steps{
		{Op: script.List, Path: "rounds"}, {Op: script.Write, Path: fmt.Sprint("duels/{sum}/", first), Text: "taken\n"}, s.think(1000),
		{Op: script.Write, Path: fmt.Sprint("duels/{sum}/", 1-first), Text: "taken\n"}, {Op: script.Write, Path: "rounds/{sum}"},
	})
}

// listingRun creates a file that nobody else names, so only its listing can make it conflict.
func (s *simulation) listingRun() *trace.Run {
	return s.newRun("listing", steps{
		{Op: script.List, Path: "queue"}, s.think(1000), {Op: script.Write, Path: fmt.Sprint("queue/", len(s.workload.runs)), Text: "{sum}\n"},
	})
}

// rewritingRun changes a little of a staged file, so deltas pile up on one body until they outgrow it or the file is replaced.
func (s *simulation) rewritingRun() *trace.Run {
	page := s.some("pages/%d", 2)
	all := steps{{Op: script.Read, Path: page}, s.think(300)}
	if s.Chance(0.2) {
		all = append(all, script.Step{Op: script.Write, Path: page, Text: "{sum}\n", Number: 5 + s.Int64N(40)})
	}
	return s.newRun("rewriting", append(all, world.Pick(s.World,
		script.Step{Op: script.Add, Path: page, Number: s.Int64N(1000)},
		script.Step{Op: script.Append, Path: page, Text: "{digest}"},
		script.Step{Op: script.EditLine, Path: page, Number: s.Int64N(5), Text: "{next}"},
	)))
}

func (s *simulation) mergingRun() *trace.Run {
	all := steps{s.think(300)}
	for range 1 + s.IntN(3) {
		all = append(all, world.Pick(s.World,
			script.Step{Op: script.Append, Path: "news", Text: s.some("item %d", 1000)},
			script.Step{Op: script.EditLine, Path: "table", Number: s.Int64N(tableLines), Text: "{next}"},
			script.Step{Op: script.SetKey, Path: "lock", Name: s.some("key%d", 6), Text: "{next}"},
			script.Step{Op: script.Incr, Name: s.some("counter%d", 3), Number: s.Int64N(10) - 3},
			script.Step{Op: script.Send, Name: api.DefaultTenant, Text: s.some("message %d", 1000)},
		), s.think(300))
	}
	return s.newRun("merging", all)
}

// mixedRun does anything at all, in a tree small enough for directories to come and go.
func (s *simulation) mixedRun() *trace.Run {
	path := s.treePath
	var all steps
	for range 1 + s.IntN(6) {
		all = append(all, world.Pick(s.World,
			script.Step{Op: script.Read, Path: world.Pick(s.World, path(), path(), "news", "table", "lock")},
			script.Step{Op: script.List, Path: world.Pick(s.World, ".", "tree", s.some("tree/d%d", 3))},
			script.Step{Op: script.Scan, Path: world.Pick(s.World, s.some("tree/d%d", 3), s.some("wide/%d", wideDirs), "imported")},
			script.Step{Op: script.Write, Path: path(), Text: "{sum}\n", Number: s.Int64N(4)},
			script.Step{Op: script.Create, Path: path(), Text: "1 {digest}\n", Number: s.Int64N(100)},
			script.Step{Op: script.Add, Path: path(), Number: 1},
			script.Step{Op: script.Delete, Path: path()},
			script.Step{Op: script.Rename, Path: path(), Name: path()},
			script.Step{Op: script.Get, Name: s.some("key%d", 3)},
			script.Step{Op: script.Put, Name: s.some("key%d", 3), Text: "{sum}"},
			s.think(2000),
		))
	}
	if s.Chance(0.1) {
		all = append(all, world.Pick(s.World, script.Step{Op: script.Crash, Number: 3}, script.Step{Op: script.Hang}))
	}
	return s.newRun("mixed", all)
}

// wideRun changes 800 files, in enough directories to reach every shard.
func (s *simulation) wideRun() *trace.Run {
	all := make(steps, wideFiles)
	for i := range all {
		all[i] = script.Step{Op: script.Add, Path: widePath(i), Number: 1}
	}
	return s.newRun("wide", all)
}

func widePath(i int) string { return fmt.Sprintf("wide/%d/%d", i%wideDirs, i) }
