package train

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Such a check retries for ever, with a new temporary name in the workspace each time.
func TestKnownAHungCheckThatTriesNewNamesKeepsItsTurn(t *testing.T) {
	y := &yard{T: t}
	y.say(9, pb.Turn_ASKS)
	y.pass(time.Second)
	y.say(9, pb.Turn_PASSED, 1, 2, 9)
	y.Leave(y.now, 9, true)
	y.say(1, pb.Turn_ASKS)
	y.say(2, pb.Turn_ASKS)
	y.wantWaits(2, 1)
	reads := []uint32{1, 2, 9}
	for name := uint32(100); y.now < time.Hour; name++ {
		reads = append(reads, name)
		y.say(1, pb.Turn_CHECKS, reads...)
		y.pass(5 * time.Second)
	}
	_, waitsFor, _ := y.Place(2)
	known.Issue(t, waitsFor == 0, "checks take a second, and after an hour run 2 waits for run", waitsFor)
}
