package trace

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// Generator is a Source that computes its runs.
//
// A run is a function of the seed, its number and its arrival time, and its Ref holds the last two.
// So a checker can visit millions of runs in commit order with none of them stored.
type Generator struct {
	header Header
	// rate gives the arrivals a second at a time. It is nil for a closed loop.
	rate func(atMs int64) float64
	// build fills in a run that has its Ref, ID and AtMs. The first run's number is 0.
	build func(random *rand.Rand, number int64, run *Run)
}

// numberBits is how many of a Ref's low bits hold the run's number.
const numberBits = 32

// Header implements Source.
func (g *Generator) Header() *Header { return &g.header }

// ClosedLoop reports whether runs have no arrival times. Their Refs then count from 0 without end,
// and each of a fixed number of agents starts one when its last has ended.
func (g *Generator) ClosedLoop() bool { return g.rate == nil }

// Runs implements Source with Poisson arrivals.
func (g *Generator) Runs() iter.Seq2[*Run, error] { return g.part(0, 1) }

// Part yields every run of a trace whose number, from 0, leaves this remainder. A generator does not build the others.
func Part(source Source, part, parts int) iter.Seq2[*Run, error] {
	if g, ok := source.(*Generator); ok {
		return g.part(int64(part), int64(parts))
	}
	return func(yield func(*Run, error) bool) {
		number := 0
		for run, err := range source.Runs() {
			if (err != nil || number%parts == part) && !yield(run, err) {
				return
			}
			number++
		}
	}
}

func (g *Generator) part(part, parts int64) iter.Seq2[*Run, error] {
	return func(yield func(*Run, error) bool) {
		if g.ClosedLoop() {
			return
		}
		random := newRandom(g.header.Seed, -1)
		atMs := 0.0
		for number := int64(0); number < 1<<numberBits; number++ {
			atMs += 1000 * random.ExpFloat64() / g.rate(int64(atMs))
			if atMs >= float64(g.header.DurationMs) || number%parts == part && !yield(g.Fetch(int64(atMs)<<numberBits|number)) {
				return
			}
		}
	}
}

// Fetch implements Source. It never fails.
func (g *Generator) Fetch(ref int64) (*Run, error) {
	number := ref & (1<<numberBits - 1)
	run := &Run{Ref: ref, ID: "r" + strconv.FormatInt(number, 10), AtMs: ref >> numberBits}
	g.build(newRandom(g.header.Seed, number), number, run)
	return run, nil
}

// combine offers the runs of two open-loop generators together. They must have the same seed and
// duration, and no tenant or path in common.
func combine(a, b *Generator) *Generator {
	header := a.header
	header.TimeoutMs = max(a.header.TimeoutMs, b.header.TimeoutMs)
	header.Tenants = slices.Concat(a.header.Tenants, b.header.Tenants)
	header.Trees = slices.Concat(a.header.Trees, b.header.Trees)
	header.Files = slices.Concat(a.header.Files, b.header.Files)
	header.Merge = slices.Concat(a.header.Merge, b.header.Merge)
	rate := func(atMs int64) float64 { return a.rate(atMs) + b.rate(atMs) }
	return &Generator{header: header, rate: rate, build: func(random *rand.Rand, number int64, run *Run) {
		if random.Float64()*rate(run.AtMs) < a.rate(run.AtMs) {
			a.build(random, number, run)
		} else {
			b.build(random, number, run)
		}
	}}
}

func steady(rate float64) func(int64) float64 { return func(int64) float64 { return rate } }

// newRandom returns one of a seed's independent streams. Runs use those from 0 up.
func newRandom(seed, stream int64) *rand.Rand {
	// Neighbouring states give related first draws, so the stream's number is spread over all bits.
	return rand.New(rand.NewPCG(uint64(seed)+uint64(stream)*0xd1342543de82ef95, uint64(stream)*0x9e3779b97f4a7c15+1))
}

// zipf draws files with a probability proportional to rank^-exponent, under a random ranking.
type zipf struct {
	byRank     []int
	cumulative []float64
	// firstRanks divides the total weight into equal parts, and holds the rank at which each begins.
	// It spares a draw most of a binary search, in which each step would miss the cache.
	firstRanks []int32
}

func newZipf(ranking *rand.Rand, files int64, exponent float64) *zipf {
	z := &zipf{byRank: ranking.Perm(int(files)), cumulative: make([]float64, files)}
	total := 0.0
	for rank := range z.cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		z.cumulative[rank] = total
	}
	// The number of parts is a power of two, so that a share's part is found with no rounding.
	parts, rank := 1<<bits.Len64(uint64(files/4)), 0
	z.firstRanks = make([]int32, parts+1)
	for part := range z.firstRanks {
		for rank < int(files)-1 && z.cumulative[rank] < float64(part)/float64(parts)*total {
			rank++
		}
		z.firstRanks[part] = int32(rank)
	}
	return z
}

func (z *zipf) draw(random *rand.Rand) int64 {
	share := random.Float64()
	part := int(share * float64(len(z.firstRanks)-1))
	return int64(z.byRank[z.rankAt(share, int(z.firstRanks[part]), int(z.firstRanks[part+1]))])
}

// rankAt returns the first rank that reaches a share of the total weight. It lies from low to high.
func (z *zipf) rankAt(share float64, low, high int) int {
	return low + sort.SearchFloat64s(z.cumulative[low:high], share*z.cumulative[len(z.cumulative)-1])
}

func uniform(files int64) func(*rand.Rand) int64 {
	return func(random *rand.Rand) int64 { return random.Int64N(files) }
}

// distinct adds count draws that chosen does not hold yet.
func distinct(chosen []int64, count int, random *rand.Rand, draw func(*rand.Rand) int64) []int64 {
	chosen = slices.Grow(chosen, count)
	for wanted := len(chosen) + count; len(chosen) < wanted; {
		if file := draw(random); !slices.Contains(chosen, file) {
			chosen = append(chosen, file)
		}
	}
	return chosen
}

// byWeight picks a tenant in proportion to its weight.
func byWeight(random *rand.Rand, tenants []Tenant) string {
	left := random.Int64N(totalWeight(tenants))
	for _, tenant := range tenants {
		if left -= tenant.Weight; left < 0 {
			return tenant.ID
		}
	}
	panic("unreachable: the draw is below the total weight")
}

func totalWeight(tenants []Tenant) (total int64) {
	for _, tenant := range tenants {
		total += tenant.Weight
	}
	return total
}

// usualSteps is room for all but the longest runs of a scenario.
const usualSteps = 16

func (r *Run) do(steps ...script.Step) {
	if r.Steps == nil {
		r.Steps = make([]script.Step, 0, usualSteps)
	}
	r.Steps = append(r.Steps, steps...)
}

func (r *Run) readAll(tree *Tree, files []int64) {
	for _, file := range files {
		r.do(script.Step{Op: script.Read, Path: tree.Path(file)})
	}
}

func (r *Run) addToAll(tree *Tree, files []int64) {
	for _, file := range files {
		r.do(script.Step{Op: script.Add, Path: tree.Path(file), Number: 1})
	}
}

func think(ms int64) script.Step { return script.Step{Op: script.Think, Number: ms} }
func burn(ms int64) script.Step  { return script.Step{Op: script.Burn, Number: ms} }
