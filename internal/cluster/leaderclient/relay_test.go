package leaderclient

import (
	"testing"
	"time"
)

func TestAWorkerLeavesASlowGatewayAndReturnsOnceItIsSteady(t *testing.T) {
	own, other := &route{leader: "own"}, &route{leader: "other"}
	var choice relayChoice
	at := own
	race := func(ownTook, otherTook time.Duration, times int, want *route) {
		t.Helper()
		for range times {
			choice.own, choice.other = &probe{route: own}, &probe{route: other}
			choice.own.answer.Store(&ownTook)
			choice.other.answer.Store(&otherTook)
			if winner := choice.judge(); winner != nil {
				at = winner
			}
			if at != want {
				t.Fatalf("after %v against %v, it is at the %s gateway", ownTook, otherTook, at.leader)
			}
		}
	}
	const quick, slow = 10 * time.Millisecond, 100 * time.Millisecond
	race(slow+raceMargin, slow, 20, own) // a slow leader
	race(slow, quick, 1, own)
	race(quick, quick, lossPenalty, own)
	race(slow, quick, 1, own)
	for range 10 { // slow by turns
		race(slow, quick, 1, other)
		race(quick, quick, 1, other)
	}
	race(quick, quick, maxPenalty-2, other)
	race(quick, quick, 1, own)
}
