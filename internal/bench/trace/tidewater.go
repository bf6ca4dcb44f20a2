package trace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// The tidewater mix at scale 1.
const (
	tidewaterRate        = 4000
	tidewaterFiles       = 2_000_000
	tidewaterContextKeys = 1_000_000
	tidewaterLockKeys    = 20_000

	longReads     = 300
	longThink     = time.Minute
	wideWrites    = 800
	hangTimeoutMs = 20_000

	changelog = "CHANGELOG"
	lockfile  = "deps.lock"
)

// fleet is the workspace and the tenants of tidewater, which other scenarios share.
type fleet struct {
	header                Header
	tree                  *Tree
	reads, writes         *zipf
	contextKeys, lockKeys int64
}

func newFleet(o Options) *fleet {
	f := &fleet{header: o.header(2 * longThink), contextKeys: o.scaled(tidewaterContextKeys, 1), lockKeys: o.scaled(tidewaterLockKeys, 1)}
	f.header.Tenants = fleetTenants()
	f.header.Trees = []Tree{{Root: "src", Count: o.scaled(tidewaterFiles, 2*wideWrites), PerDir: 20, Text: "0\n", Pads: sourcePads()}}
	f.header.Files = []File{{Path: changelog}, {Path: lockfile, Text: lockfileText(o.Seed, f.lockKeys)}}
	f.header.Merge = []Merge{{changelog, "append"}, {lockfile, "keys"}}
	f.tree = &f.header.Trees[0]
	f.reads = newZipf(newRandom(o.Seed, -2), f.tree.Count, 0.9)
	f.writes = newZipf(newRandom(o.Seed, -3), f.tree.Count, 0.2)
	return f
}

func fleetTenants() (tenants []Tenant) {
	for _, class := range []struct{ count, weight int64 }{{4, 4}, {12, 2}, {24, 1}} {
		for range class.count {
			tenants = append(tenants, Tenant{ID: fmt.Sprintf("team-%02d", len(tenants)), Weight: class.weight})
		}
	}
	return tenants
}

// sourcePads gives sizes from 0.5 to 16 KiB: quantiles of a log-normal with a median of 2 KiB.
// They are shuffled by a fixed stride, so that each directory has a mixture.
func sourcePads() []int64 {
	const count, stride, sigma = 97, 37, 0.82
	pads := make([]int64, count)
	for i := range pads {
		deviations := math.Sqrt2 * math.Erfinv(2*(float64(i*stride%count)+0.5)/count-1)
		size := min(max(2048*math.Exp(sigma*deviations), 512), 16384)
		pads[i] = int64(math.Round(size / script.FillerLineBytes))
	}
	return pads
}

func lockKey(key int64) string { return fmt.Sprintf("pkg%07d", key) }

// lockValue is a count and a hash that bring a lockfile's line to about 50 bytes.
func lockValue(random *rand.Rand, count string) string {
	return fmt.Sprintf("%s h1:%016x%016x", count, random.Uint64(), random.Uint64())
}

func lockfileText(seed, keys int64) string {
	random := newRandom(seed, -4)
	var text strings.Builder
	for key := range keys {
		text.WriteString(lockKey(key) + "=" + lockValue(random, "0") + "\n")
	}
	return text.String()
}

func appendToChangelog(run *Run) script.Step {
	return script.Step{Op: script.Append, Path: changelog, Text: "- " + run.ID + " of " + run.Tenant + " changed its files, and saw {sum}"}
}

func bumpLockKey(random *rand.Rand, keys int64) script.Step {
	return script.Step{Op: script.SetKey, Path: lockfile, Name: lockKey(random.Int64N(keys)), Text: lockValue(random, "{next}")}
}

func tidewater(o Options) *Generator {
	f := newFleet(o)
	return &Generator{header: f.header, rate: steady(o.rate(tidewaterRate)), build: func(random *rand.Rand, _ int64, run *Run) {
		run.Tenant, run.Label = byWeight(random, f.header.Tenants), "ordinary"
		reads, thinkMs := 8, thinkTime(random, 3300)
		writes, written := 2, f.writes.draw
		switch class := random.Float64(); {
		case class < 0.0001:
			run.Label, reads, thinkMs = "long", longReads, longThink.Milliseconds()
		case class < 0.0002:
			run.Label, writes, written = "wide", wideWrites, uniform(f.tree.Count)
		case class < 0.0027:
			run.Label = "crash"
		case class < 0.0052:
			run.Label = "hang"
		case class < 0.0352:
			run.Label = "changelog"
		case class < 0.0652:
			run.Label = "lockfile"
		}
		f.look(random, run, reads)
		f.work(random, run, thinkMs, distinct(nil, writes, random, written))
		switch run.Label {
		case "changelog":
			run.do(appendToChangelog(run))
		case "lockfile":
			run.do(bumpLockKey(random, f.lockKeys))
		case "crash":
			run.do(script.Step{Op: script.Crash, Number: 1})
		case "hang":
			run.TimeoutMs = hangTimeoutMs
			run.do(script.Step{Op: script.Hang})
		}
	}}
}

func thinkTime(random *rand.Rand, medianMs float64) int64 {
	return min(int64(medianMs*math.Exp(0.8*random.NormFloat64())), longThink.Milliseconds())
}

// look reads popular files and lists the directory of one.
func (f *fleet) look(random *rand.Rand, run *Run, reads int) {
	files := distinct(nil, reads, random, f.reads.draw)
	run.readAll(f.tree, files)
	run.do(script.Step{Op: script.List, Path: f.tree.Dir(files[0])})
}

// work thinks, rewrites files and has the mix's other effects.
func (f *fleet) work(random *rand.Rand, run *Run, thinkMs int64, writes []int64) {
	run.do(think(thinkMs), burn(2))
	run.addToAll(f.tree, writes)
	run.do(script.Step{Op: script.Incr, Name: "landed/" + run.Tenant, Number: 1})
	if random.Float64() < 0.2 {
		key := "note/" + strconv.FormatInt(random.Int64N(f.contextKeys), 10)
		run.do(script.Step{Op: script.Get, Name: key}, script.Step{Op: script.Put, Name: key, Text: "{sum} " + run.ID})
	}
	if random.Float64() < 0.1 {
		to := f.header.Tenants[random.IntN(len(f.header.Tenants))].ID
		run.do(script.Step{Op: script.Send, Name: to, Text: run.ID + " saw {sum}"})
	}
	if random.Float64() < 0.02 {
		dir := f.tree.Dir(random.Int64N(f.tree.Count))
		run.do(script.Step{Op: script.Create, Path: dir + "/" + run.ID + ".txt", Text: "0\n", Number: 31})
	}
}
