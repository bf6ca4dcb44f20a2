package train

import (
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
	y.Hear(y.now, serial, turn)
	return !y.Answer(y.now, serial).NotYourTurn
}

func (y *yard) land(serial uint64, reads ...uint32) {
	y.say(serial, pb.Turn_ASKS)
	y.say(serial, pb.Turn_PASSED, reads...)
	y.Leave(y.now, serial, true)
}

func (y *yard) pass(d time.Duration) {
	y.now += d
	y.Tick(y.now, func(uint64) bool { return false })
}

// wantWaits takes pairs of a run and the one that it waits for.
func (y *yard) wantWaits(pairs ...uint64) {
	y.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if place, got, _ := y.Place(pair[0]); got != pair[1] || place == 0 {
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
	y.wantWaits(101, 0, 102, 0, 103, 101, 201, 103)
}

func TestChecksThatAllRewriteOneFileMeet(t *testing.T) {
	y := &yard{T: t}
	for serial, rewritten := range []uint32{50, 50, 51} {
		y.say(1, pb.Turn_ASKS)
		y.Hear(0, 1, &pb.Turn{Step: pb.Turn_PASSED, Area: 1, Changes: []uint32{1, rewritten}, Reads: []uint32{1, rewritten}})
		y.Leave(0, 1, true)
		y.say(2, pb.Turn_ASKS)
		if goes := y.say(3, pb.Turn_ASKS); goes != (serial == 2) {
			t.Fatalf("after pass %d, the second run goes: %v", serial, goes)
		}
		y.Leave(0, 2, false)
		y.Leave(0, 3, false)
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
	y.Leave(y.now, 9, true)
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

// Such a check retries for ever, with a new temporary name in the workspace each time.
func TestAHungCheckThatTriesNewNamesLosesItsTurn(t *testing.T) {
	y := &yard{T: t}
	y.say(9, pb.Turn_ASKS)
	y.pass(time.Second)
	y.say(9, pb.Turn_PASSED, 1, 2, 9)
	y.Leave(y.now, 9, true)
	y.say(1, pb.Turn_ASKS)
	y.say(2, pb.Turn_ASKS)
	for reads := []uint32{1, 2, 9}; y.now <= time.Second+busyPatience*leastPatience; y.pass(5 * time.Second) {
		y.wantWaits(2, 1)
		reads = append(reads, uint32(100+len(reads)))
		y.say(1, pb.Turn_CHECKS, reads...)
	}
	y.wantWaits(2, 0)
}

// The first run may lack a sandbox because its passengers' agents hold them all.
func TestPassengersLeaveARunThatCannotBeginItsCheck(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		y := &yard{T: t}
		y.Sharing = Sharing{32, func([]*pb.Cargo) func(uint64) bool { return func(uint64) bool { return true } }}
		if hasHistory {
			y.land(99, 1, 2)
		}
		y.say(1, pb.Turn_ASKS)
		const first, riders = 2, 12
		for serial := uint64(first); serial < first+riders; serial++ {
			y.Hear(y.now, serial, &pb.Turn{
				Step: pb.Turn_WAITS, Number: 1, Changes: []uint32{uint32(serial)}, Reads: []uint32{1},
				Shares: true, GoesAhead: true, Offer: &pb.Submit{}, Cargo: &pb.Cargo{Serial: serial},
			})
		}
		y.Leave(y.now, 1, false)
		if taken := y.Answer(y.now, first).Ahead.GetPassengers(); len(taken) != riders-1 {
			t.Fatalf("the batch has %d passengers", len(taken))
		}
		y.pass(firstPatience + time.Second)
		if next := y.Answer(y.now, first+1); next.NotYourTurn || len(next.Ahead.GetPassengers()) != riders-2 {
			t.Errorf("with history %v, the next run is told %v", hasHistory, next)
		}
	}
}

func TestARunWhoseWorkerIsStoppingGoesNext(t *testing.T) {
	y := &yard{T: t}
	y.land(1, 1, 2, 3)
	for serial := range uint64(5) {
		y.say(serial+2, pb.Turn_ASKS)
	}
	y.Hear(y.now, 7, &pb.Turn{Changes: []uint32{7}, Irreplaceable: true})
	for _, serial := range []uint64{6, 5, 7} {
		y.Hurry(y.now, serial)
	}
	for _, serial := range []uint64{2, 7, 5, 6, 3, 4} {
		if !y.say(serial, pb.Turn_WAITS) {
			t.Fatalf("run %d lacks the turn", serial)
		}
		y.Leave(y.now, serial, true)
	}
}
