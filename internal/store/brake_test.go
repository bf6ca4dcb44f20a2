package store

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestTheBrakeLetsRunsInAsTheLogIsApplied(t *testing.T) {
	var b brake
	now := time.Unix(1, 0)
	expect := func(when string, index uint64, want int) {
		t.Helper()
		passed := 0
		for range 10 * brakeRuns {
			if b.pass(index, now) {
				passed++
			}
		}
		if passed != want {
			t.Errorf("%s, %d runs pass and not %d", when, passed, want)
		}
		now = now.Add(time.Second)
	}
	expect("idle", 0, brakeRuns)
	expect("still idle", 0, brakeRuns)
	b.begin(&pb.FeedReply{ThroughIndex: 5, CommitIndex: 5})
	expect("in a long stretch", 0, 0)
	b.end(now)
	expect("after it", 5, brakeRuns)
	b.begin(&pb.FeedReply{ThroughIndex: 7, CommitIndex: 9})
	b.end(now)
	expect("with a backlog", 7, 0)
	expect("past the backlog", 9, brakeRuns)
}
