package train

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A yard drives a train by hand. Run N changes key N, in area N.
type yard struct {
	*testing.T
	Train
	now time.Duration
}

func (y *yard) say(serial uint64, step pb.Turn_Step, reads ...uint32) bool {
	turn := &pb.Turn{Step: step, Area: serial % 100, Changes: []uint32{uint32(serial % 100)}, Reads: reads, Settled: step == pb.Turn_CHECKS}
	return y.Hear(y.now, serial, turn)
}

func (y *yard) land(serial uint64, reads ...uint32) {
	y.say(serial, pb.Turn_ASKS)
	y.say(serial, pb.Turn_PASSED, reads...)
	y.Leave(y.now, serial)
}

func (y *yard) pass(d time.Duration) {
	y.now += d
	y.Tick(y.now, func(uint64) bool { return false })
}

// wantWaits takes pairs of a run and the one that it waits for.
func (y *yard) wantWaits(pairs ...uint64) {
	y.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if place, got := y.Place(pair[0]); got != pair[1] || place == 0 {
			y.Fatalf("run %d, in place %d, waits for %d, want %d", pair[0], place, got, pair[1])
		}
	}
}

func TestTheFirstCheckShowsWhoMeetsIt(t *testing.T) {
	y := &yard{T: t}
	for serial := range uint64(4) {
		y.say(serial+1, pb.Turn_ASKS)
	}
	y.wantWaits(1, 0, 2, 1, 3, 2, 4, 3)
	y.say(1, pb.Turn_CHECKS, 1, 3)
	y.wantWaits(2, 0, 3, 1)
	y.say(4, pb.Turn_WAITS)
	y.wantWaits(4, 0)
}

func TestACheckOfTheWholeTreeMeetsARunThatNoneHasRead(t *testing.T) {
	y := &yard{T: t}
	y.land(1, 1, 2, 3)
	y.say(2, pb.Turn_ASKS)
	y.say(9, pb.Turn_ASKS)
	y.wantWaits(2, 0, 9, 2)
}

func TestRunsThatOnlyAThirdCheckReadsDoNotWait(t *testing.T) {
	y := &yard{T: t}
	y.land(1, 1)
	y.land(2, 2)
	y.land(3, 1, 2, 3)
	for _, serial := range []uint64{101, 102, 103, 201} {
		y.say(serial, pb.Turn_ASKS)
	}
	y.wantWaits(101, 0, 102, 0, 103, 102, 201, 103)
}

func TestChecksThatAllRewriteOneFileMeet(t *testing.T) {
	y := &yard{T: t}
	for serial, rewritten := range []uint32{50, 50, 51} {
		y.say(1, pb.Turn_ASKS)
		y.Hear(0, 1, &pb.Turn{Step: pb.Turn_PASSED, Area: 1, Changes: []uint32{1, rewritten}, Reads: []uint32{1, rewritten}})
		y.Leave(0, 1)
		y.say(2, pb.Turn_ASKS)
		if goes := y.say(3, pb.Turn_ASKS); goes != (serial == 2) {
			t.Fatalf("after pass %d, the second run goes: %v", serial, goes)
		}
		y.Leave(0, 2)
		y.Leave(0, 3)
	}
}

func TestOnlyTheLaterOfTwoTurnsStepsBack(t *testing.T) {
	y := &yard{T: t}
	y.land(9, 9)
	y.say(2, pb.Turn_ASKS)
	y.say(1, pb.Turn_ASKS)
	if !y.say(2, pb.Turn_CHECKS, 1, 2) || y.say(1, pb.Turn_CHECKS, 1) {
		t.Fatal("the wrong one was stopped")
	}
	y.say(1, pb.Turn_ASKS, 1)
	y.wantWaits(1, 2)
}

func TestATurnLapsesOnlyOnceItReadsNothingNew(t *testing.T) {
	y := &yard{T: t}
	y.say(9, pb.Turn_ASKS)
	y.pass(time.Minute)
	y.land(9, 1, 2, 9) // which asks for a new turn
	y.say(1, pb.Turn_ASKS)
	y.say(2, pb.Turn_ASKS)
	y.pass(leastPatience)
	y.say(1, pb.Turn_CHECKS, 1, 2)
	y.pass(leastPatience)
	y.say(1, pb.Turn_CHECKS, 1, 2)
	y.wantWaits(2, 1)
	y.pass(time.Second)
	y.wantWaits(1, 0, 2, 0)
}

func TestPatienceFollowsTheChecksLength(t *testing.T) {
	y := &yard{T: t}
	y.say(9, pb.Turn_ASKS)
	y.pass(time.Minute)
	y.say(9, pb.Turn_PASSED, 1, 2, 9)
	y.Leave(y.now, 9)
	y.say(1, pb.Turn_ASKS)
	y.say(2, pb.Turn_ASKS)
	y.pass(slower * time.Minute)
	y.wantWaits(2, 1)
	y.pass(time.Second)
	y.wantWaits(2, 0)
}

func TestAHistoryIsBounded(t *testing.T) {
	for _, size := range []int{1, keptReads / 4, 2 * keptReads} {
		var h history
		for area := range uint64(2 * keptPasses) {
			h.add(&pb.Turn{Area: area, Reads: make([]uint32, size)}, nil, 0)
		}
		if want := min(keptPasses, 1+keptReads/size); len(h) != want || h[want-1].area != 2*keptPasses-1 {
			t.Errorf("with %d reads each, it has %d passes, want the last %d", size, len(h), want)
		}
	}
}

// A play is a burst of runs over packages, a few of which are far busier than the rest. Package N is key N.
type play struct {
	*rand.Rand
	Train
	reads            func(changed uint32) []uint32
	changedAt        map[uint32]int
	checks, landings int
}

type playedRun struct {
	changed          uint32
	began, ends      int // zero while it waits
	bad, hangs, lost bool
}

const packages, tick = 40, 100 * time.Millisecond

// run returns how many ticks the last run took to end. With faults, runs fail, hang and are killed, and the plan is lost.
func (p *play) run(t *testing.T, faults bool) int {
	runs, busy := make([]*playedRun, 200), rand.NewZipf(p.Rand, 1.1, 4, packages-1)
	for i := range runs {
		runs[i] = &playedRun{changed: uint32(busy.Uint64()), bad: faults && p.IntN(10) == 0, hangs: faults && p.IntN(50) == 0}
	}
	for now := 1; now < 100_000; now++ {
		if faults && p.IntN(500) == 0 {
			p.Train = Train{}
		}
		p.Tick(time.Duration(now)*tick, func(uint64) bool { return false })
		left := 0
		for i, r := range runs {
			if r != nil && (faults && p.IntN(20_000) == 0 || p.step(now, uint64(i+1), r)) {
				p.Leave(time.Duration(now)*tick, uint64(i+1))
				runs[i] = nil
			} else if r != nil && !r.hangs {
				left++
			}
		}
		if p.checkInvariant(t); left == 0 {
			return now
		}
	}
	t.Fatal("some run waits for ever")
	return 0
}

func (p *play) step(now int, serial uint64, r *playedRun) (ended bool) {
	reads := p.reads(r.changed)
	say := func(step pb.Turn_Step, reads []uint32) bool {
		turn := &pb.Turn{Step: step, Area: uint64(r.changed), Changes: []uint32{r.changed}, Reads: reads, Settled: step == pb.Turn_CHECKS, Lost: r.lost}
		return p.Hear(time.Duration(now)*tick, serial, turn)
	}
	switch {
	case r.began == 0:
		if place, waitsFor := p.Place(serial); place > 0 && waitsFor != 0 && now%20 != 0 {
			return false
		}
		if !r.lost {
			reads = nil
		}
		if say(pb.Turn_WAITS, reads) {
			r.began, r.ends, p.checks = now, now+10+p.IntN(20), p.checks+1
		}
		return false
	case now < r.ends || r.hangs:
		if (now-r.began)%4 != 2 || say(pb.Turn_CHECKS, reads) || r.lost {
			return false
		}
	case r.bad:
		return true
	case say(pb.Turn_PASSED, reads) && !slices.ContainsFunc(reads, func(key uint32) bool { return p.changedAt[key] > r.began }):
		p.changedAt[r.changed], p.landings = now, p.landings+1
		return true
	}
	r.began, r.lost = 0, true
	say(pb.Turn_ASKS, reads)
	return false
}

// checkInvariant finds any waiter that nothing would wake.
func (p *play) checkInvariant(t *testing.T) {
	for _, r := range p.line {
		b := r.blocker
		if r.onTurn != (b == nil) {
			t.Fatalf("run %d has a turn: %v, and a blocker: %v", r.serial, r.onTurn, b != nil)
		} else if b == nil {
			continue
		}
		if _, rides := p.find(b.serial); !rides || b.lapsed || !b.onTurn && b.serial > r.serial || !slices.Contains(b.followers, r) {
			t.Fatalf("run %d waits for %+v", r.serial, b)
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
		mostTicks int // where one at a time takes about 4,000
	}{
		"the whole tree":  {func(uint32) []uint32 { return all }, 4600},
		"its own package": {func(changed uint32) []uint32 { return all[changed : changed+1] }, 1200},
		"its family":      {func(changed uint32) []uint32 { return all[changed/4*4:][:4] }, 2400},
		"its imports":     {func(changed uint32) []uint32 { return slices.Compact([]uint32{changed / 2, changed}) }, 2400},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				faults := seed%2 == 1
				p := &play{Rand: rand.New(rand.NewPCG(seed, 0)), reads: check.reads, changedAt: map[uint32]int{}}
				ticks := p.run(t, faults)
				if !faults && (p.landings != 200 || p.checks > 240 || ticks > check.mostTicks) {
					t.Errorf("seed %d: %d checks for %d landings in %d ticks", seed, p.checks, p.landings, ticks)
				}
			}
		})
	}
}
