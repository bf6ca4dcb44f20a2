package trace

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// The wide-commits mix at scale 1.
const (
	wideGroups      = 40
	wideRate        = 250
	wideLeastRate   = 10
	wideWriterShare = 0.04
	wideProbes      = 48
)

// wideCommits has groups of 800 files, spread over 200 directories and so over every shard.
// A writer adds 1 to all of a group's files, so in any true snapshot they hold the same number.
//
// Readers sample a group. Half of them then crash, because no validation stands behind a run that does
// not commit: if its snapshot was torn, its witness shows that.
func wideCommits(o Options) *Generator {
	header := o.header(time.Minute)
	header.Tenants = []Tenant{{ID: "writers", Weight: 4}, {ID: "readers", Weight: 4}}
	for group := range o.scaled(wideGroups, 2) {
		header.Trees = append(header.Trees, Tree{Root: "wide/" + strconv.FormatInt(group, 10), Count: wideWrites, PerDir: 4, Text: "0\n", Pads: []int64{7, 31, 15}})
	}
	everyFile := make([]int64, wideWrites)
	for i := range everyFile {
		everyFile[i] = int64(i)
	}
	rate := cmp.Or(o.Rate, max(wideRate*o.Scale, wideLeastRate))
	return &Generator{header: header, rate: steady(rate), build: func(random *rand.Rand, number int64, run *Run) {
		group := &header.Trees[random.IntN(len(header.Trees))]
		if number == 0 || random.Float64() < wideWriterShare {
			run.Tenant, run.Label = "writers", "wide-writer"
			run.addToAll(group, everyFile)
			run.do(script.Step{Op: script.Incr, Name: group.Root, Number: 1})
			return
		}
		run.Tenant, run.Label = "readers", "wide-reader"
		probes := distinct(nil, wideProbes, random, uniform(wideWrites))
		run.readAll(group, probes[:wideProbes/2])
		run.do(think(random.Int64N(20)))
		run.readAll(group, probes[wideProbes/2:])
		run.do(script.Step{Op: script.Write, Path: "seen/" + strconv.FormatInt(number%1000, 10) + ".txt", Text: "{sum} in " + group.Root + "\n"})
		if random.IntN(2) == 0 {
			run.Label = "wide-reader-crash"
			run.do(script.Step{Op: script.Crash, Number: 3})
		}
	}}
}
