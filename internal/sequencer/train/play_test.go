package train

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const playedRuns, packages, tick = 200, 40, 100 * time.Millisecond

// A play is a burst of runs over packages, a few of which are far busier than the rest. Package N is key N.
// A check takes one to three seconds, or longer while more than `cores` run.
type play struct {
	*testing.T
	*rand.Rand
	Train
	reads func(changed uint32) []uint32
	ahead bool
	// Of the runs, these parts fail alone and beside one other.
	bad, pairs float64
	// count, batch and cores are playedRuns, 1 and no limit, unless they are set.
	count, batch, cores int
	// slowness multiplies the length of each check, if it is set.
	slowness int
	// With byPackage, ten packages are changed. A check is a quarter as long, and as much again for each that its runs change.
	byPackage bool
	// With parallel, such a check takes a core for every other package, and cores are counted that way.
	parallel bool
	// output says what a failed check names.
	output output
	// A check of more runs than tooMany fails, if that is set.
	tooMany int
	// With faults, runs hang and are killed, workers stop, and the plan is lost.
	faults bool

	runs             []*playedRun
	landed           []*playedRun
	now              int
	checks, landings int
	checking         float64
	work             float64 // ticks of all the checks
}

type playedRun struct {
	serial             uint64
	changed            uint32
	bad, hangs, ended  bool
	lost, asked, woken bool
	stepped, isAhead   bool
	rival              *playedRun
	number             uint32
	began              int     // of its check, or zero
	left               float64 // ticks of that
	told               *pb.Response
	saw                []*playedRun // the changes that its last check read, but for its own
	early              pb.Turn_Early
	read               []uint32 // by its last check
	hasResult, tooMany bool
	width              float64  // the cores that its check can use
	waiting            *pb.Turn // its call, which is repeated until the wait ends
}

func (r *playedRun) cargo() *pb.Cargo { return &pb.Cargo{Serial: r.serial} }

func (p *play) time() time.Duration { return time.Duration(p.now) * tick }

// run returns how many ticks the last run took to end.
func (p *play) run() int {
	busy := rand.NewZipf(p.Rand, 1.1, 4, packages-1)
	if p.byPackage {
		busy = rand.NewZipf(p.Rand, 1.1, 1, 9)
	}
	for i := range uint64(cmp.Or(p.count, playedRuns)) {
		r := &playedRun{serial: i + 1, changed: uint32(busy.Uint64()), bad: p.Float64() < p.bad, hangs: p.faults && p.IntN(50) == 0}
		p.runs = append(p.runs, r)
	}
	if p.pairs > 0 {
		p.drawPairs()
	}
	for p.now = 1; p.now < 100_000; p.now++ {
		if p.now == 1 || p.faults && p.IntN(500) == 0 {
			p.Train = Train{Sharing: Sharing{p.batch, func([]*pb.Cargo) func(uint64) bool { return func(uint64) bool { return true } }}}
		}
		p.checking = 0
		for _, r := range p.runs {
			if r.began != 0 && !r.ended {
				p.checking += r.width
			}
		}
		p.Tick(p.time(), func(uint64) bool { return false })
		if p.faults && p.now%7 == 0 {
			p.Hurry(p.time(), uint64(p.now*p.now%len(p.runs)))
		}
		for _, r := range p.runs {
			if r.ended {
				continue
			} else if r.ended = p.faults && p.IntN(20_000) == 0 || p.step(r); r.ended {
				p.Leave(p.time(), r.serial, slices.Contains(p.landed, r))
			}
			for _, serial := range p.Woken() {
				p.runs[serial-1].woken = true
			}
		}
		p.checkInvariant()
		if !slices.ContainsFunc(p.runs, func(r *playedRun) bool { return !r.ended && !r.hangs }) {
			return p.now
		}
	}
	p.Fatal("some run waits for ever")
	return 0
}

func (p *play) drawPairs() {
	for pair := range slices.Chunk(p.Perm(len(p.runs))[:int(p.pairs*float64(len(p.runs)))/2*2], 2) {
		one, other := p.runs[pair[0]], p.runs[pair[1]]
		one.rival, other.rival, other.changed = other, one, one.changed
	}
}

func (p *play) turn(r *playedRun, step pb.Turn_Step) *pb.Turn {
	r.number++
	turn := &pb.Turn{Step: step, Number: r.number, Area: 1 + uint64(r.changed), Changes: []uint32{r.changed}, Lost: r.lost, GoesAhead: p.ahead && !r.lost, Replayable: true}
	turn.Irreplaceable = r.serial%3 == 0
	if turn.Shares = p.batch > 1 && turn.GoesAhead; r.stepped {
		turn.Reads = r.read
	}
	return turn
}

func (p *play) say(r *playedRun, step pb.Turn_Step, change func(*pb.Turn)) *pb.Response {
	turn := p.turn(r, step)
	if change != nil {
		change(turn)
	}
	return p.send(r, turn)
}

func (p *play) send(r *playedRun, turn *pb.Turn) *pb.Response {
	p.Hear(p.time(), r.serial, turn.CloneVT())
	return p.Answer(p.time(), r.serial)
}

func (p *play) runsOf(cargoes []*pb.Cargo) (runs []*playedRun) {
	for _, cargo := range cargoes {
		runs = append(runs, p.runs[cargo.Serial-1])
	}
	return runs
}

// group returns a run and its passengers.
func (p *play) group(r *playedRun) []*playedRun {
	return append([]*playedRun{r}, p.runsOf(r.told.GetAhead().GetPassengers())...)
}

func (p *play) readsOf(r *playedRun) (reads []uint32) {
	for _, member := range p.group(r) {
		reads = union(reads, p.reads(member.changed))
	}
	return reads
}

// seenBy returns the changes that a run's check reads, of its group's and some under those.
func (p *play) seenBy(r *playedRun, under []*playedRun) (seen []*playedRun) {
	reads := p.readsOf(r)
	seen = slices.DeleteFunc(slices.Concat(under, p.group(r)), func(other *playedRun) bool { return !has(reads, other.changed) })
	slices.SortFunc(seen, func(x, y *playedRun) int { return cmp.Compare(x.serial, y.serial) })
	return slices.Compact(seen)
}

func (p *play) holds(r *playedRun) bool { return slices.Equal(p.seenBy(r, p.landed), r.saw) }

func (r *playedRun) fails() bool {
	return r.tooMany || slices.ContainsFunc(r.saw, func(other *playedRun) bool { return other.bad || slices.Contains(r.saw, other.rival) })
}

func (p *play) step(r *playedRun) (ended bool) {
	if r.began == 0 {
		return p.wait(r)
	}
	r.left -= r.width * min(1, float64(cmp.Or(p.cores, len(p.runs)))/max(p.checking, 1))
	if r.left > 0 || slices.ContainsFunc(r.saw, func(r *playedRun) bool { return r.hangs }) {
		if (p.now-r.began)%4 == 2 {
			r.stepped, r.read = true, p.readsOf(r)
			if p.say(r, pb.Turn_CHECKS, func(turn *pb.Turn) { turn.Settled = true }).NotYourTurn {
				r.began, r.asked, r.woken = 0, r.isAhead, true
			}
		}
		return false
	}
	r.began, r.woken = 0, true
	if !r.told.NotYourTurn {
		return p.conclude(r)
	}
	if r.early = pb.Turn_WENT_WELL; r.fails() {
		r.early = pb.Turn_WENT_BADLY
	}
	r.hasResult = !r.told.Ahead.Probe && !r.fails()
	return r.fails() && r.told.Ahead.Probe && len(p.group(r)) == 1
}

func (p *play) conclude(r *playedRun) (ended bool) {
	group := p.group(r)
	if r.woken = true; r.fails() {
		r.early = pb.Turn_WENT_BADLY
		return len(group) == 1
	}
	p.say(r, pb.Turn_PASSED, nil)
	if p.holds(r) && !slices.ContainsFunc(group[1:], func(r *playedRun) bool { return r.ended || r.waiting.GetOffer() == nil }) {
		p.landed, p.landings = append(p.landed, group...), p.landings+len(group)
		for _, passenger := range group[1:] {
			passenger.ended = true
			p.Leave(p.time(), passenger.serial, true)
		}
		return true
	} else if r.early = pb.Turn_MISFIT; len(group) == 1 {
		r.lost, r.asked, r.early = true, false, pb.Turn_NONE
	}
	return false
}

func (p *play) wait(r *playedRun) (ended bool) {
	if r.asked && r.waiting != nil && !r.woken && p.now%20 != 0 {
		return false
	}
	turn := r.waiting
	if !r.asked {
		turn = p.turn(r, pb.Turn_ASKS)
	} else if turn == nil {
		if turn = p.turn(r, pb.Turn_WAITS); turn.Shares {
			turn.Offer, turn.Cargo = &pb.Submit{}, r.cargo()
		}
		if turn.Early, r.waiting = r.early, turn; r.early == pb.Turn_WENT_BADLY {
			turn.Named, turn.Near = p.namedBy(r)
		}
	}
	answer := p.send(r, turn)
	if r.asked, r.woken = true, false; answer.NotYourTurn && answer.Ahead == nil {
		return false
	}
	hadResult := r.hasResult && !answer.NotYourTurn
	r.told, r.waiting, r.early, r.isAhead, r.hasResult = answer, nil, pb.Turn_NONE, answer.Ahead != nil, false
	if hadResult && p.holds(r) {
		return p.conclude(r)
	}
	r.began, r.left, p.checks = p.now, float64(max(p.slowness, 1)*(10+p.IntN(20))), p.checks+1
	if r.width = 1; p.byPackage {
		var changed []uint32
		for _, member := range p.group(r) {
			changed = union(changed, []uint32{member.changed})
		}
		if r.left *= float64(1+len(changed)) / 4; p.parallel {
			r.left, r.width = 2.5*r.left, 2+float64(len(changed))/2
		}
	}
	p.work, r.tooMany = p.work+r.left, p.tooMany > 0 && len(p.group(r)) > p.tooMany
	r.saw = p.seenBy(r, slices.Concat(p.landed, p.runsOf(answer.Ahead.GetCargoes())))
	p.say(r, pb.Turn_CHECKS, func(turn *pb.Turn) { turn.Cargo, turn.Missed = r.cargo(), hadResult })
	return false
}

// checkInvariant finds any waiter that nothing would wake, or that waits for a later run.
func (p *play) checkInvariant() {
	for _, r := range p.line {
		b := r.blocker
		if r.batch != nil && (!slices.Contains(r.batch.runs, r) || r.batch.runs[0].batch != r.batch || r.isAside() == r.started) {
			p.Fatalf("run %d is in a batch that is no more", r.serial)
		} else if b == nil {
			if !r.started && !r.isAside() {
				p.Fatalf("run %d waits for nobody", r.serial)
			}
			continue
		}
		earlier := !b.started && !r.started && compareHaste(b, r) < 0 || slices.Contains(p.before(r), b)
		if _, rides := p.find(b.serial); !rides || b.lapsed || b.isAside() || !earlier || !slices.Contains(b.followers, r) {
			p.Fatalf("run %d waits for %+v", r.serial, b)
		}
	}
}

func TestBurstsWasteFewChecksAndAlwaysEnd(t *testing.T) {
	all := make([]uint32, packages)
	for i := range all {
		all[i] = uint32(i)
	}
	for name, check := range map[string]struct {
		reads     func(uint32) []uint32
		mostTicks map[bool]int // by whether they check ahead. One at a time takes about 4,000
	}{
		"the whole tree":  {func(uint32) []uint32 { return all }, map[bool]int{false: 4600, true: 800}},
		"its own package": {func(changed uint32) []uint32 { return all[changed : changed+1] }, map[bool]int{false: 1200, true: 800}},
		"its family":      {func(changed uint32) []uint32 { return all[changed/4*4:][:4] }, map[bool]int{false: 2400, true: 800}},
		"its imports":     {func(changed uint32) []uint32 { return slices.Compact([]uint32{changed / 2, changed}) }, map[bool]int{false: 2400, true: 800}},
	} {
		for ahead, mostTicks := range check.mostTicks {
			t.Run(fmt.Sprint(name, ", ahead ", ahead), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(15) { // five with no bad change
					p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: check.reads, ahead: ahead, faults: seed%3 == 2}
					if seed%3 > 0 {
						p.bad = 0.2
					}
					ticks := p.run()
					t.Logf("seed %d: %d checks for %d landings in %d ticks", seed, p.checks, p.landings, ticks)
					if p.bad == 0 && (p.landings != playedRuns || p.checks > playedRuns*6/5 || ticks > mostTicks) {
						t.Errorf("seed %d did badly", seed)
					}
				}
			})
		}
	}
}

func TestBatchesShareChecksAndNameEachBadChange(t *testing.T) {
	for name, reads := range map[string]func(uint32) []uint32{
		"the whole tree": wholeTree,
		"its imports":    func(changed uint32) []uint32 { return slices.Compact([]uint32{changed / 2, changed}) },
	} {
		for _, load := range []struct {
			bad, pairs float64
			batch      int
			faults     bool
			mostChecks int
		}{
			{0, 0, 8, false, 30}, {0, 0, 128, false, 5}, {0.02, 0.04, 32, false, 150}, {0.02, 0.04, 128, false, 150}, {0.2, 0, 32, false, 240},
			{0.05, 0.04, 16, true, 2 * playedRuns},
		} {
			t.Run(fmt.Sprint(name, load), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(5) {
					p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: reads, ahead: true, cores: 8}
					p.bad, p.pairs, p.batch, p.faults = load.bad, load.pairs, load.batch, load.faults
					ticks := p.run()
					t.Logf("seed %d: %d checks for %d landings in %d ticks", seed, p.checks, p.landings, ticks)
					if p.judge(); p.checks > load.mostChecks {
						t.Errorf("seed %d took %d checks", seed, p.checks)
					}
				}
			})
		}
	}
}

func TestWithManyBadChangesEachIsProbedFirst(t *testing.T) {
	for seed := range uint64(5) {
		p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: wholeTree, ahead: true, cores: 8, bad: 0.2}
		ticks := p.run()
		if p.judge(); ticks > 1400 || p.checks > playedRuns*11/5 { // with no probes it takes over 1,500
			t.Errorf("seed %d: %d checks for %d landings in %d ticks", seed, p.checks, p.landings, ticks)
		}
	}
}

func TestProbesThatSlowEachOtherAreNotTakenToHang(t *testing.T) {
	for seed := range uint64(5) {
		p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: wholeTree, ahead: true, cores: 1, batch: 128, bad: 0.02, slowness: 5}
		p.run()
		if p.judge(); p.checks > playedRuns/2 {
			t.Errorf("seed %d: %d checks for %d landings", seed, p.checks, p.landings)
		}
	}
}

func TestASearchChecksFewPackagesAndKeepsPairsApart(t *testing.T) {
	const seeds = 5
	for pairs, mostWork := range map[float64]float64{0: 2600, 0.04: 4500} {
		work := 0.0
		for seed := range uint64(seeds) {
			p := &play{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), reads: wholeTree, ahead: true, cores: 7, count: 500, batch: 128}
			p.bad, p.pairs, p.byPackage = 0.02, pairs, true
			p.run()
			p.judge()
			work += p.work / seeds
		}
		if work > mostWork {
			t.Errorf("with %v in pairs, the checks took %.0f ticks", pairs, work)
		}
	}
}

// Such a check runs out of memory or time, though no change is bad.
func TestRunsLandThoughEveryLargeBatchFails(t *testing.T) {
	for _, tooMany := range []int{1, 3, 20} {
		p := &play{T: t, Rand: rand.New(rand.NewPCG(0, 0)), reads: wholeTree, ahead: true, cores: 8, count: 50, batch: 32, tooMany: tooMany}
		p.run()
		p.judge()
	}
}

func wholeTree(uint32) (all []uint32) {
	for key := range uint32(packages) {
		all = append(all, key)
	}
	return all
}

// judge wants no bad change landed and, with no faults, every good one.
func (p *play) judge() {
	for _, r := range p.runs {
		mustFail, landed := r.bad || slices.Contains(p.landed, r.rival), slices.Contains(p.landed, r)
		if mustFail && landed || !mustFail && !landed && !p.faults {
			p.Errorf("run %d landed: %v", r.serial, landed)
		}
	}
}
