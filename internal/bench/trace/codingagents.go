package trace

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// CodingAgents names the mix in which every run lasts minutes.
const CodingAgents = "coding-agents"

// The coding-agents mix at scale 1 and pace 1.
const (
	codingLiveAgents                 = 18_000
	codingSourceFiles, codingLibrary = 1_900_000, 100_000
	codingPerDir, dirsPerProject     = 20, 10
	filesPerProject                  = codingPerDir * dirsPerProject

	// A run's length is log-normal, in seconds.
	codingMedian, codingSigma, codingLongest = 240, 0.8, 1800
	codingTimeLimit                          = time.Hour

	usualSkew, librarySkew = 0.3, 0.9
	// The parts of runs that also edit a library, and that add to the changelog.
	libraryEdits, changelogEdits = 0.02, 0.06
	// driftShare of the files that a run only reads are drawn again for each retry.
	driftShare = 0.3
)

var codingVariants = []string{"last-test", "first-test", "search", "drift"}

// codingMix draws agents that explore a project, edit one of its directories, and run that directory's tests.
type codingMix struct {
	Options
	source, library *Tree
	projects        int64
}

func codingAgents(o Options) *Generator {
	o.Pace = cmp.Or(o.Pace, 1)
	o.Skew = cmp.Or(o.Skew, new(usualSkew))
	header := o.header(max(time.Duration(float64(codingTimeLimit)*o.Pace), time.Second))
	header.Tenants = fleetTenants()
	tree := func(root string, count, unit int64) Tree {
		count = o.scaled(count, unit) / unit * unit
		return Tree{Root: root, Count: count, PerDir: codingPerDir, Text: "0\n", Pads: []int64{8, 25, 57, 13, 34}}
	}
	header.Trees = []Tree{tree("src", codingSourceFiles, filesPerProject), tree("lib", codingLibrary, codingPerDir)}
	header.Files, header.Merge = []File{{Path: changelog}}, []Merge{{changelog, "append"}}

	m := &codingMix{Options: o, source: &header.Trees[0], library: &header.Trees[1]}
	m.projects = m.source.Count / filesPerProject
	meanLength := codingMedian * math.Exp(codingSigma*codingSigma/2) * o.Pace
	build := func(random *rand.Rand, _ int64, run *Run) {
		run.Tenant = byWeight(random, header.Tenants)
		m.build(random, run)
	}
	return &Generator{header: header, rate: steady(o.rate(codingLiveAgents / meanLength)), build: build}
}

func (m *codingMix) build(random *rand.Rand, run *Run) {
	project := powerLaw(random, m.projects, *m.Skew)
	run.Label = "agent"
	if project < m.projects/100 {
		run.Label = "busy-project"
	}
	seconds := min(codingLongest, codingMedian*math.Exp(codingSigma*random.NormFloat64())) * m.Pace
	turns := m.turns(random, project)
	thinkMs := max(1, int64(1000*seconds)/int64(len(turns)))
	run.Steps = make([]script.Step, 0, 3*len(turns))
	for _, turn := range turns {
		run.do(turn...)
		run.do(think(thinkMs))
	}
	if random.Float64() < changelogEdits {
		run.do(script.Step{Op: script.Append, Path: changelog, Text: run.ID})
	}
}

// turns returns what an agent does between its thinks.
func (m *codingMix) turns(random *rand.Rand, project int64) (turns [][]script.Step) {
	turn := func(steps ...script.Step) { turns = append(turns, steps) }
	anyDir := func() int64 { return project*filesPerProject + random.Int64N(dirsPerProject)*codingPerDir }
	home := anyDir()
	near := distinct(nil, 6, random, uniform(codingPerDir))
	test := m.test(random, home)

	turn(script.Step{Op: script.List, Path: m.source.Dir(home)})
	turn(script.Step{Op: script.List, Path: m.source.Dir(anyDir())})
	switch m.Variant {
	case "first-test":
		turns[0] = append(turns[0], test...)
	case "search":
		// One search covers ten projects and finds nothing. The others find the files that hold a small number.
		turns[0] = append(turns[0], script.Step{Op: script.Search, Path: keys.Parent(m.source.Dir(home)), Text: "absent"})
		for _, dir := range []int64{home, anyDir()} {
			wanted := strconv.Itoa(1 + random.IntN(8))
			turns[1] = append(turns[1], script.Step{Op: script.Search, Path: m.source.Dir(dir), Text: wanted})
		}
	}
	for _, read := range m.reads(random, project, home, near) {
		turn(read)
	}
	for _, file := range near[:3] {
		turn(script.Step{Op: script.Add, Path: m.source.Path(home + file), Number: 1})
	}
	if random.Float64() < libraryEdits {
		turn(script.Step{Op: script.Add, Path: m.library.Path(random.Int64N(m.library.Count)), Number: 1})
	}
	turn(test...)
	return turns
}

// reads returns an agent's reads of single files, in a random order. It goes on to edit the first three near files.
func (m *codingMix) reads(random *rand.Rand, project, home int64, near []int64) (reads []script.Step) {
	inProject := func() string { return m.source.Path(project*filesPerProject + random.Int64N(filesPerProject)) }
	inLibrary := func() string { return m.library.Path(powerLaw(random, m.library.Count, librarySkew)) }
	read := func(path string, another func() string) {
		step := script.Step{Op: script.Read, Path: path}
		if m.Variant == "drift" && another != nil {
			step.SetRetryPaths(drift(random, path, another))
		}
		reads = append(reads, step)
	}
	for i, file := range near {
		if i < 3 {
			read(m.source.Path(home+file), nil)
		} else {
			read(m.source.Path(home+file), inProject)
		}
	}
	for range 10 {
		read(inProject(), inProject)
	}
	for range 6 {
		read(inLibrary(), inLibrary)
	}
	random.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
	return reads
}

// test returns the steps of a test, which reads its own directory and five libraries.
func (m *codingMix) test(random *rand.Rand, home int64) []script.Step {
	library := func() string {
		return m.library.Dir(powerLaw(random, m.library.Count/codingPerDir, librarySkew) * codingPerDir)
	}
	steps := []script.Step{{Op: script.Scan, Path: m.source.Dir(home)}}
	for range 5 {
		step := script.Step{Op: script.Scan, Path: library()}
		if m.Variant == "drift" {
			step.SetRetryPaths(drift(random, step.Path, library))
		}
		steps = append(steps, step)
	}
	return append(steps, burn(5))
}

// drift returns the path that each retry takes.
func drift(random *rand.Rand, path string, another func() string) (paths []string) {
	for range limits.Attempts - 1 {
		if random.Float64() < driftShare {
			path = another()
		}
		paths = append(paths, path)
	}
	return paths
}

// powerLaw draws a rank below count by a continuous Zipf law, whose exponent is below 1. Rank 0 is the likeliest.
func powerLaw(random *rand.Rand, count int64, exponent float64) int64 {
	power := 1 - exponent
	rank := math.Pow(1+random.Float64()*(math.Pow(float64(count+1), power)-1), 1/power)
	return min(count-1, int64(rank)-1)
}
