package trace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// A mix is a workload whose whole shape comes from its seed: how runs think, what they contend for, and when they come.
//
// Every mix is within capacity, in that no key's writers need it for more than busiest of the time. Apart from that,
// nothing about it is chosen to suit the runtime.
type mix struct {
	header Header
	dice   *rand.Rand
	rate   float64
	tree   Tree

	reads, writes         int
	readRanks, writeRanks *zipf
	// The most read files are others every moveMs, if that is set.
	moveMs int64
	// writesFirst is the share of runs that rewrite their files before they think.
	writesFirst float64

	medianMs, sigma, longestMs float64
	// In the last burstMs of every periodMs, runs come burst times as often.
	periodMs, burstMs int64
	burst             float64

	// shared is how many files configShare of the runs read.
	shared      int
	configShare float64

	classes []class
}

// A class is a kind of run. The rest are ordinary.
type class struct {
	label string
	share float64
	build func(random *rand.Rand, run *Run)
}

const busiest = 0.4

// between draws a number whose logarithm is uniform.
func (m *mix) between(low, high float64) float64 { return low * math.Pow(high/low, m.dice.Float64()) }

func (m *mix) sometimes(share float64) bool { return m.dice.Float64() < share }

// meanThink is in seconds, and a little too high where the limit cuts the tail.
func (m *mix) meanThink() float64 { return m.medianMs / 1000 * math.Exp(m.sigma*m.sigma/2) }

func randomMix(o Options) *Generator {
	m := &mix{dice: newRandom(o.Seed, -2), burst: 1, periodMs: 1}
	m.rate = o.rate(m.between(1000, 4000))
	m.medianMs, m.sigma, m.longestMs = m.between(200, 5000), m.between(0.5, 1.3), m.between(20_000, 120_000)
	m.header = o.header(5 * time.Minute)
	for i := range int(m.between(1, 20)) {
		m.header.Tenants = append(m.header.Tenants, Tenant{ID: fmt.Sprintf("team-%02d", i), Weight: int64(m.between(1, 5))})
	}
	if m.sometimes(0.5) {
		m.periodMs, m.burstMs, m.burst = int64(m.between(30_000, 90_000)), int64(m.between(1000, 6000)), m.between(2, 5)
	}
	m.drawWorkspace(o.Seed)
	for i := range m.dice.IntN(5) {
		m.drawHotFile(i)
	}
	for _, draw := range []func(){m.drawConfig, m.drawPopularWriters, m.drawLong, m.drawScanning, m.drawWide, m.drawFailing} {
		if m.sometimes(0.6) {
			draw()
		}
	}
	return &Generator{header: m.header, rate: m.rateAt, build: m.build}
}

func (m *mix) rateAt(atMs int64) float64 {
	if atMs%m.periodMs >= m.periodMs-m.burstMs {
		return m.burst * m.rate
	}
	return m.rate
}

// drawWorkspace gives the mix as many files as make an ordinary attempt meet a drawn number of conflicts.
func (m *mix) drawWorkspace(seed int64) {
	const fewest, most = 2000, 20_000_000
	m.reads, m.writes = int(m.between(2, 25)), int(m.between(1, 5))
	files := m.rate * float64(m.writes) * float64(m.reads+m.writes) * m.meanThink() / m.between(0.02, 0.35)
	m.tree = Tree{Root: "src", Count: int64(min(max(files, fewest), most)), PerDir: int64(m.between(8, 64)), Text: "0\n", Pads: []int64{2, 7, 31}}
	m.header.Trees = []Tree{m.tree}
	m.readRanks = newZipf(newRandom(seed, -3), m.tree.Count, m.between(0.5, 1.1))
	m.writeRanks = newZipf(newRandom(seed, -4), m.tree.Count, 0.4*m.dice.Float64())
	if m.sometimes(0.4) {
		m.moveMs = int64(m.between(15_000, 90_000))
	}
	if m.sometimes(0.5) {
		m.writesFirst = m.dice.Float64()
	}
}

// add adds a class whose runs come at a rate, but are no more than a tenth of all.
func (m *mix) add(label string, perSecond float64, build func(*rand.Rand, *Run)) {
	m.classes = append(m.classes, class{label, min(perSecond/m.rate, 0.1), build})
}

// rare returns a rate that is a small share of the mix's, yet shows in a short trace.
func (m *mix) rare(low, high float64) float64 { return max(m.rate*m.between(low, high), 1.0/40) }

func (m *mix) build(random *rand.Rand, _ int64, run *Run) {
	run.Tenant, run.Label = byWeight(random, m.header.Tenants), "ordinary"
	lot := random.Float64()
	for _, c := range m.classes {
		if lot -= c.share; lot < 0 {
			run.Label = c.label
			c.build(random, run)
			return
		}
	}
	m.ordinary(random, run)
}

func (m *mix) popular(run *Run) func(*rand.Rand) int64 {
	var shift int64
	if m.moveMs > 0 {
		shift = run.AtMs / m.moveMs
	}
	return func(random *rand.Rand) int64 { return (m.readRanks.draw(random) + shift) % m.tree.Count }
}

func (m *mix) look(random *rand.Rand, run *Run, reads int) {
	if random.Float64() < m.configShare {
		for i := range m.shared {
			run.do(script.Step{Op: script.Read, Path: configFile(i)})
		}
	}
	files := distinct(nil, reads, random, m.popular(run))
	run.readAll(&m.tree, files)
	run.do(script.Step{Op: script.List, Path: m.tree.Dir(files[0])})
}

func (m *mix) thinkMs(random *rand.Rand) int64 {
	return int64(min(m.medianMs*math.Exp(m.sigma*random.NormFloat64()), m.longestMs))
}

func (m *mix) work(random *rand.Rand, run *Run, thinkMs int64) {
	files, first := distinct(nil, m.writes, random, m.writeRanks.draw), random.Float64() < m.writesFirst
	if first {
		run.addToAll(&m.tree, files)
	}
	if run.do(think(thinkMs)); !first {
		run.addToAll(&m.tree, files)
	}
	run.do(script.Step{Op: script.Incr, Name: "landed/" + run.Tenant, Number: 1})
	if random.Float64() < 0.02 {
		run.do(script.Step{Op: script.Create, Path: m.tree.Dir(random.Int64N(m.tree.Count)) + "/" + run.ID + ".txt", Text: "0\n"})
	}
}

func (m *mix) ordinary(random *rand.Rand, run *Run) {
	m.look(random, run, m.reads)
	m.work(random, run, m.thinkMs(random))
}

// around returns ordinary runs with one more step, before they think or after.
func (m *mix) around(early bool, step func(*rand.Rand, *Run) script.Step) func(*rand.Rand, *Run) {
	return func(random *rand.Rand, run *Run) {
		if early {
			run.do(step(random, run))
		}
		if m.ordinary(random, run); !early {
			run.do(step(random, run))
		}
	}
}

// drawHotFile adds runs that edit a file under a rule, or a few files under none.
func (m *mix) drawHotFile(number int) {
	const quickTurn = 0.03 // seconds for which a run needs a key that it takes last
	rule, early := []string{"append", "lines", "keys", "none"}[m.dice.IntN(4)], m.sometimes(0.5)
	path, label, turn := "hot/"+strconv.Itoa(number)+"-"+rule, fmt.Sprintf("%s-%d-late", rule, number), quickTurn
	if early {
		label, turn = fmt.Sprintf("%s-%d-early", rule, number), m.meanThink()+quickTurn
	}
	rate, parts := m.rate*m.between(0.005, 0.1), int64(m.between(200, 20_000))
	if rule == "none" {
		parts = int64(m.between(1, 30))
	}
	part := newZipf(m.dice, parts, m.dice.Float64())
	if rule != "append" {
		rate = min(rate, busiest*m.between(0.2, 1)/turn/m.burstiness()*part.cumulative[parts-1])
	}
	file := File{Path: path}
	step := func(_ *rand.Rand, run *Run) script.Step {
		return script.Step{Op: script.Append, Path: path, Text: run.ID}
	}
	switch rule {
	case "lines":
		file.Pad = parts
		step = func(random *rand.Rand, run *Run) script.Step {
			return script.Step{Op: script.EditLine, Path: path, Number: part.draw(random), Text: "{next} " + run.ID}
		}
	case "keys":
		file.Text = lockfileText(m.header.Seed, parts)
		step = func(random *rand.Rand, _ *Run) script.Step {
			return script.Step{Op: script.SetKey, Path: path, Name: lockKey(part.draw(random)), Text: "{next}"}
		}
	case "none":
		files := Tree{Root: path, Count: parts, PerDir: parts, Text: "0\n", Pads: []int64{7}}
		m.header.Trees = append(m.header.Trees, files)
		step = func(random *rand.Rand, _ *Run) script.Step {
			return script.Step{Op: script.Add, Path: files.Path(part.draw(random)), Number: 1}
		}
	}
	if rule != "none" {
		m.header.Files, m.header.Merge = append(m.header.Files, file), append(m.header.Merge, Merge{path, rule})
	}
	m.add(label, rate, m.around(early, step))
}

// burstiness is the mean rate over the rate between bursts.
func (m *mix) burstiness() float64 { return 1 + (m.burst-1)*float64(m.burstMs)/float64(m.periodMs) }

func configFile(number int) string { return "config/" + strconv.Itoa(number) }

// drawConfig adds files that many runs read, and that one run changes now and then.
func (m *mix) drawConfig() {
	m.shared, m.configShare = int(m.between(1, 4)), m.between(0.2, 1)
	for i := range m.shared {
		m.header.Files = append(m.header.Files, File{Path: configFile(i), Text: "0\n"})
	}
	m.add("config", 1/(m.meanThink()*m.between(4, 60)), m.around(false, func(random *rand.Rand, _ *Run) script.Step {
		return script.Step{Op: script.Add, Path: configFile(random.IntN(m.shared)), Number: 1}
	}))
}

// drawPopularWriters adds runs that rewrite a file as likely as it is read.
func (m *mix) drawPopularWriters() {
	hottest := 1 / m.readRanks.cumulative[m.tree.Count-1]
	rate := min(m.rare(0.0001, 0.003), busiest/4/hottest/m.meanThink())
	m.add("popular", rate, m.around(m.sometimes(0.3), func(random *rand.Rand, run *Run) script.Step {
		return script.Step{Op: script.Add, Path: m.tree.Path(m.popular(run)(random)), Number: 1}
	}))
}

// drawLong adds runs that read much and think long. In some mixes they read other paths on each attempt.
func (m *mix) drawLong() {
	reads, thinkMs, shifts := int(m.between(60, 600)), m.between(m.longestMs/3, m.longestMs), m.sometimes(0.3)
	m.add("long", m.rare(0.00003, 0.0003), func(random *rand.Rand, run *Run) {
		if m.look(random, run, reads); shifts {
			run.do(script.Step{Op: script.Read, Path: "notes/{sum}.txt"})
		}
		m.work(random, run, int64(thinkMs*(1-random.Float64()/2)))
	})
}

// drawScanning adds runs that read whole directories.
func (m *mix) drawScanning() {
	dirs := int(m.between(1, 8))
	m.add("scanning", m.rare(0.0001, 0.002), func(random *rand.Rand, run *Run) {
		for range dirs {
			run.do(script.Step{Op: script.Scan, Path: m.tree.Dir(m.popular(run)(random))})
		}
		m.ordinary(random, run)
	})
}

// drawWide adds runs that rewrite many files, but together no more than a fifth as many as the others do.
func (m *mix) drawWide() {
	files := int(min(m.between(100, 2000), float64(m.tree.Count)/10))
	rate := min(m.rare(0.00003, 0.0003), m.rate*float64(m.writes)/5/float64(files))
	m.add("wide", rate, func(random *rand.Rand, run *Run) {
		m.look(random, run, m.reads)
		run.do(think(m.thinkMs(random)))
		run.addToAll(&m.tree, distinct(nil, files, random, uniform(m.tree.Count)))
	})
}

func (m *mix) drawFailing() {
	m.add("failing", m.rare(0.001, 0.01), func(random *rand.Rand, run *Run) {
		if m.ordinary(random, run); random.IntN(2) == 0 {
			run.do(script.Step{Op: script.Crash, Number: 1})
			return
		}
		run.TimeoutMs = int64(m.longestMs)
		run.do(script.Step{Op: script.Hang})
	})
}
