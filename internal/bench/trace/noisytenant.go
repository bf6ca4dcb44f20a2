package trace

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// NoisyTenant names the scenario in which one tenant floods.
const NoisyTenant = "noisy-tenant"

// noisyVariants name what the flood wastes. The first goes through all the others in turn.
var noisyVariants = []string{"all", "commits", "cpu", "reads", "bytes", "paths", "messages", "failures", "sandboxes", "conflicts", "reservations"}

const (
	// noisyRate is the cluster's assumed capacity at scale 1, in ordinary runs a second.
	noisyRate = 4000
	// quietLoad is the part of its share that a tenant offers when it does not flood.
	quietLoad = 0.7
	// floodFrom is the part of the duration that passes before the flood starts.
	floodFrom = 0.2
)

// noisyTenant has five quiet tenants of unequal weights, and one that starts to flood.
func noisyTenant(o Options) *Generator {
	header := o.header(time.Minute)
	header.Tenants = []Tenant{{"quiet-8", 8}, {"quiet-4", 4}, {"quiet-2", 2}, {"quiet-1a", 1}, {"quiet-1b", 1}, {"noisy", 4}}
	noisy := header.Tenants[len(header.Tenants)-1]
	capacity := o.rate(noisyRate)
	tree := func(root string, count int64) Tree {
		return Tree{Root: root, Count: count, PerDir: 20, Text: "0\n", Pads: []int64{7}}
	}
	// Ordinary runs must seldom conflict even when they are slow, or conflicts would be measured and not queues.
	written := min(max(int64(25*capacity), 2000), 500_000)
	header.Trees = []Tree{tree("library", 10_000), tree("quiet", written), tree("noisy", written)}
	library, quiet, own := &header.Trees[0], &header.Trees[1], &header.Trees[2]
	quietRate := quietLoad * capacity
	floodRate := (cmp.Or(o.Flood, 10) - quietLoad) * capacity * float64(noisy.Weight) / float64(totalWeight(header.Tenants))
	startMs := int64(floodFrom * float64(header.DurationMs))
	rate := func(atMs int64) float64 {
		if atMs < startMs {
			return quietRate
		}
		return quietRate + max(floodRate, 0)
	}
	return &Generator{header: header, rate: rate, build: func(random *rand.Rand, _ int64, run *Run) {
		if random.Float64()*rate(run.AtMs) < quietRate {
			run.Tenant, run.Label = byWeight(random, header.Tenants), "quiet"
			smallChange(random, run, library, quiet)
			return
		}
		wasted := o.Variant
		if each := noisyVariants[1:]; wasted == "all" {
			wasted = each[(run.AtMs-startMs)*int64(len(each))/(header.DurationMs-startMs)]
		}
		run.Tenant, run.Label = noisy.ID, "flood-"+wasted
		smallChange(random, run, library, own)
		waste(wasted, random, run, library, quiet)
	}}
}

func smallChange(random *rand.Rand, run *Run, library, written *Tree) {
	run.readAll(library, distinct(nil, 4, random, uniform(library.Count)))
	run.do(burn(2))
	run.addToAll(written, []int64{random.Int64N(written.Count)})
}

// waste adds to a run of the flood. Only a waste of reservations touches the files of other tenants.
func waste(resource string, random *rand.Rand, run *Run, library, quiet *Tree) {
	switch resource {
	case "cpu":
		run.do(burn(50))
	case "reads":
		run.do(script.Step{Op: script.Scan, Path: library.Root + "/" + strconv.FormatInt(random.Int64N(library.Count/library.PerDir/100), 10)})
	case "bytes":
		run.do(script.Step{Op: script.Write, Path: "bulk/" + strconv.Itoa(random.IntN(200)), Number: 4000})
	case "paths":
		dir := "litter/" + strconv.Itoa(random.IntN(1000)) + "/"
		for file := range 100 {
			run.do(script.Step{Op: script.Write, Path: dir + strconv.Itoa(file), Text: run.ID + "\n"})
		}
	case "messages":
		for range 50 {
			run.do(script.Step{Op: script.Send, Name: "quiet-1a", Text: run.ID})
		}
	case "failures":
		run.do(burn(10), script.Step{Op: script.Crash, Number: 1})
	case "sandboxes":
		run.TimeoutMs = 5000
		run.do(script.Step{Op: script.Hang})
	case "conflicts":
		run.do(script.Step{Op: script.Add, Path: "contested", Number: 1}, think(10))
	case "reservations":
		// So many reads are sure to lose, and the run then reserves files that the others write.
		run.readAll(quiet, distinct(nil, 200, random, uniform(quiet.Count)))
		run.do(think(2000))
	}
}
