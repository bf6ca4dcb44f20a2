package trace

import (
	"math/rand/v2"
	"strconv"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	// One run in longEvery is long, which is five times tidewater's share. The first comes early,
	// so that a short trace has one too.
	longEvery, firstLong = 2000, 10
	// turnFile holds a number that fast writers advance.
	turnFile = "turn"
	// turnsPerSecond is how often they do, at any rate of arrivals.
	turnsPerSecond = 1.0
	shiftingReads  = 30
)

// longBranches puts long runs among writers that think for a tenth of tidewater's time.
//
// Every other long run is "shifting": it reads the turn, then paths that are named after it. Any
// attempt that loses therefore goes on to paths that no earlier attempt touched. The run that ends a
// turn writes one of that turn's paths, so those reads are contended too.
func longBranches(o Options) *Generator {
	f := newFleet(o)
	thinkMs, rate := o.thinkMs(longThink), o.rate(tidewaterRate)
	f.header.TimeoutMs += thinkMs
	f.header.Files = append(f.header.Files, File{Path: turnFile, Text: "0\n"})
	ofTurn := func(slot int) string { return "turns/" + strconv.Itoa(slot) + "/{sum}.txt" }
	return &Generator{header: f.header, rate: steady(rate), build: func(random *rand.Rand, number int64, run *Run) {
		run.Tenant = byWeight(random, f.header.Tenants)
		writes := distinct(nil, 2, random, f.writes.draw)
		switch {
		case number%(2*longEvery) == firstLong:
			run.Label = "shifting"
			run.do(script.Step{Op: script.Read, Path: turnFile})
			for slot := range shiftingReads {
				run.do(script.Step{Op: script.Read, Path: ofTurn(slot)})
			}
			f.look(random, run, longReads-shiftingReads)
			f.work(random, run, thinkMs, writes)
		case number%longEvery == firstLong:
			run.Label = "long"
			f.look(random, run, longReads)
			f.work(random, run, thinkMs, writes)
		case random.Float64() < min(turnsPerSecond/rate, 0.1):
			run.Label = "turn"
			run.do(script.Step{Op: script.Add, Path: turnFile, Number: 1},
				script.Step{Op: script.Write, Path: ofTurn(random.IntN(shiftingReads)), Text: "by " + run.ID + "\n"})
		default:
			run.Label = "fast"
			f.look(random, run, 8)
			f.work(random, run, thinkTime(random, 330), writes)
		}
	}}
}
