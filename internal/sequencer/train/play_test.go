package train

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const playedRuns, packages, tick = 200, 40, 100 * time.Millisecond

// A play is a burst of runs over packages, a few of which are far busier than the rest. Package N is key N.
// A check takes one to three seconds, and there are cores for all.
type play struct {
	*testing.T
	*rand.Rand
	Train
	reads func(changed uint32) []uint32
	ahead bool
	bad   float64
	// With faults, runs hang and are killed, and the plan is lost.
	faults bool

	runs             []*playedRun
	landed           []*playedRun
	now              int
	checks, landings int
}

type playedRun struct {
	serial             uint64
	changed            uint32
	bad, hangs, ended  bool
	lost, asked, woken bool
	stepped, isAhead   bool
	began, ends        int          // of its check, or zero
	saw                []*playedRun // the changes that its last check read, but for its own
	early              pb.Turn_Early
}

func (p *play) time() time.Duration { return time.Duration(p.now) * tick }

// run returns how many ticks the last run took to end.
func (p *play) run() int {
	busy := rand.NewZipf(p.Rand, 1.1, 4, packages-1)
	for i := range uint64(playedRuns) {
		r := &playedRun{serial: i + 1, changed: uint32(busy.Uint64()), bad: p.Float64() < p.bad, hangs: p.faults && p.IntN(50) == 0}
		p.runs = append(p.runs, r)
	}
	for p.now = 1; p.now < 100_000; p.now++ {
		if p.faults && p.IntN(500) == 0 {
			p.Train = Train{}
		}
		p.Tick(p.time(), func(uint64) bool { return false })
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

func (p *play) say(r *playedRun, step pb.Turn_Step, change func(*pb.Turn)) *pb.Response {
	turn := &pb.Turn{Step: step, Area: uint64(r.changed), Changes: []uint32{r.changed}, Lost: r.lost, GoesAhead: p.ahead && !r.lost, Replayable: true}
	if r.stepped {
		turn.Reads = p.reads(r.changed)
	}
	if change != nil {
		change(turn)
	}
	p.Hear(p.time(), r.serial, turn)
	return p.Answer(p.time(), r.serial)
}

// seenBy returns those of some changes that a run's check reads.
func (p *play) seenBy(r *playedRun, changes []*playedRun) (seen []*playedRun) {
	for _, other := range changes {
		if has(p.reads(r.changed), other.changed) && !slices.Contains(seen, other) {
			seen = append(seen, other)
		}
	}
	return seen
}

func (p *play) holds(r *playedRun) bool {
	now := p.seenBy(r, p.landed)
	return len(now) == len(r.saw) && !slices.ContainsFunc(now, func(other *playedRun) bool { return !slices.Contains(r.saw, other) })
}

func (p *play) step(r *playedRun) (ended bool) {
	if r.began == 0 {
		return p.wait(r)
	}
	sees := func(flaw func(*playedRun) bool) bool { return flaw(r) || slices.ContainsFunc(r.saw, flaw) }
	if p.now < r.ends || sees(func(r *playedRun) bool { return r.hangs }) {
		if (p.now-r.began)%4 == 2 {
			r.stepped = true
			if p.say(r, pb.Turn_CHECKS, func(turn *pb.Turn) { turn.Settled = true }).NotYourTurn {
				r.began, r.asked, r.woken = 0, r.isAhead, true
			}
		}
		return false
	}
	r.began, r.woken = 0, true
	if !r.isAhead {
		return p.conclude(r)
	} else if r.early = pb.Turn_WENT_WELL; sees(func(r *playedRun) bool { return r.bad }) {
		r.early = pb.Turn_WENT_BADLY
	}
	return false
}

func (p *play) conclude(r *playedRun) (ended bool) {
	if r.bad {
		return true
	}
	if p.say(r, pb.Turn_PASSED, nil); p.holds(r) {
		p.landed, p.landings = append(p.landed, r), p.landings+1
		return true
	}
	r.lost, r.asked = true, false
	return false
}

func (p *play) wait(r *playedRun) (ended bool) {
	step := pb.Turn_WAITS
	if !r.asked {
		step = pb.Turn_ASKS
	} else if !r.woken && p.now%20 != 0 {
		return false
	}
	answer := p.say(r, step, func(turn *pb.Turn) { turn.Early = r.early })
	if r.asked, r.woken = true, false; answer.NotYourTurn && answer.Ahead == nil {
		return false
	}
	hasResult := r.early != pb.Turn_NONE && answer.Ahead == nil
	if r.early, r.isAhead = pb.Turn_NONE, answer.Ahead != nil; hasResult && p.holds(r) {
		return p.conclude(r)
	}
	under := slices.Clone(p.landed)
	for _, cargo := range answer.Ahead.GetCargoes() {
		under = append(under, p.runs[cargo.Files[0].Mode-1])
	}
	r.began, r.ends, r.saw, p.checks = p.now, p.now+10+p.IntN(20), p.seenBy(r, under), p.checks+1
	p.say(r, pb.Turn_CHECKS, func(turn *pb.Turn) {
		turn.Cargo, turn.Missed = &pb.Cargo{Files: []*pb.Cargo_File{{Mode: uint32(r.serial)}}}, hasResult
	})
	return false
}

// checkInvariant finds any waiter that nothing would wake, or that waits for a later run.
func (p *play) checkInvariant() {
	for _, r := range p.line {
		b := r.blocker
		if b == nil {
			if !r.started {
				p.Fatalf("run %d waits for nobody", r.serial)
			}
			continue
		}
		earlier := !b.started && b.serial < r.serial && !r.started || slices.Contains(p.before(r), b)
		if _, rides := p.find(b.serial); !rides || b.lapsed || !earlier || !slices.Contains(b.followers, r) {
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
				for seed := range uint64(9) {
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
