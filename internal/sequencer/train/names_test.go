package train

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// An output is what a failed check says.
type output int

const (
	_ output = iota // nothing
	// namesFiles has a package's pairs or, if it has none and so compiles, its bad changes.
	namesFiles
	namesFolders
	// namesTheFirst stops at one failure.
	namesTheFirst
	// namesGoodRuns has warnings about every third, and nothing else.
	namesGoodRuns
)

func (p *play) namedBy(r *playedRun) (named, near []uint64) {
	for changed := range uint32(packages) {
		var pairs, bad, all []uint64
		for _, other := range r.saw {
			if other.changed != changed || slices.Contains(p.landed, other) {
				continue
			}
			if all = append(all, other.serial); p.output == namesGoodRuns && other.serial%3 == 0 && !other.bad {
				named = append(named, other.serial)
			}
			if slices.Contains(r.saw, other.rival) && !slices.Contains(pairs, other.serial) {
				if pairs = append(pairs, other.serial); !slices.Contains(p.landed, other.rival) {
					pairs = append(pairs, other.rival.serial)
				}
			} else if other.bad {
				bad = append(bad, other.serial)
			}
		}
		if len(pairs) > 0 {
			bad = pairs
		}
		if p.output == namesFolders && len(bad) > 0 {
			near = append(near, all...)
		} else if p.output == namesFiles || p.output == namesTheFirst && len(named) == 0 {
			named = append(named, bad...)
		}
	}
	if p.output == namesTheFirst {
		named = named[:min(len(named), 1)]
	}
	return named, near
}

func TestNamesSpareASearchAndWrongOnesCostLittle(t *testing.T) {
	const seeds = 2
	// With nothing to go by, the checks take about 3,200 ticks.
	for output, mostWork := range map[output]float64{namesFiles: 1500, namesFolders: 3000, namesTheFirst: 4000, namesGoodRuns: 7000} {
		t.Run(fmt.Sprint(output), func(t *testing.T) {
			t.Parallel()
			work := 0.0
			for seed := range uint64(seeds + 1) {
				p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: wholeTree, ahead: true, cores: 32, batch: 128, output: output}
				p.bad, p.pairs, p.byPackage, p.parallel, p.faults = 0.02, 0.04, true, true, seed >= seeds
				p.run()
				if p.judge(); !p.faults {
					work += p.work / seeds
				}
			}
			if t.Logf("the checks took %.0f ticks", work); work > mostWork {
				t.Fail()
			}
		})
	}
}

// Such a check is too large for its memory, and warns of some files as it fails.
func TestRunsLandThoughEveryLargeBatchFailsAndNamesSome(t *testing.T) {
	p := &play{T: t, Rand: rand.New(rand.NewPCG(0, 0)), reads: wholeTree, ahead: true, cores: 8, count: 30, batch: 32, tooMany: 3, output: namesGoodRuns}
	p.run()
	p.judge()
}
