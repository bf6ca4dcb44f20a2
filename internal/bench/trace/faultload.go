package trace

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// PulseLabel marks runs that only add to a counter. They show at any moment whether the cluster commits.
const PulseLabel = "pulse"

const pulseRate = 40

// FaultLoad is tidewater, wide-commits, scramble and a pulse together, for as long as faults go on.
// Think times, and the time limits of runs that hang, are multiplied by pace.
func FaultLoad(seed int64, scale, pace float64) (*Generator, error) {
	options := Options{Scenario: "tidewater", Seed: seed, Scale: scale, Duration: time.Duration(maxDurationMs) * time.Millisecond}
	fleet, err := Generate(&options)
	if err != nil {
		return nil, err
	}
	pulse := &Generator{header: Header{Tenants: []Tenant{{PulseLabel, 4}}}, rate: steady(pulseRate), build: func(_ *rand.Rand, _ int64, run *Run) {
		run.Tenant, run.Label = PulseLabel, PulseLabel
		run.do(script.Step{Op: script.Incr, Name: PulseLabel, Number: 1})
	}}
	// Wide commits are few for their weight in work, so they get a larger scale.
	options.Scale = min(10*options.Scale, 1)
	all := combine(combine(fleet, wideCommits(options)), pulse)
	options.Rate = max(5, 2*scrambleRate*options.Scale)
	all = combine(all, scramble(options))
	return &Generator{header: all.header, rate: all.rate, build: func(random *rand.Rand, number int64, run *Run) {
		all.build(random, number, run)
		run.TimeoutMs = int64(math.Ceil(pace * float64(run.TimeoutMs)))
		for i := range run.Steps {
			if step := &run.Steps[i]; step.Op == script.Think {
				step.Number = int64(pace * float64(step.Number))
			}
		}
	}}, nil
}
