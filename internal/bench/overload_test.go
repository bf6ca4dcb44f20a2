package bench

import (
	"math"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

func TestOverloadIsOverOnceNewRunsKeepWaitingAsBefore(t *testing.T) {
	const second = 1_000_000
	for slowAt, want := range map[int64]Milliseconds{0: 0, 82: 5000, 111: 35_000, 139: Milliseconds(math.Inf(1))} {
		recording := &Recording{}
		recording.Settings.Scenario = &trace.Options{Scenario: trace.Overload, Rate: 2, Duration: 140 * time.Second}
		recording.DurationUs = 140 * second
		for at := range int64(140) {
			r := &checker.Record{Outcome: api.Committed, ArrivalUs: at * second, EndedUs: at*second + 50_000}
			if slowAt > 0 && at/5 == slowAt/5 {
				r.EndedUs += 150_000
			}
			recording.Records = append(recording.Records, r)
		}
		if o := measureOverload(recording); o.Recovery != want || o.PartOfCapacity != 0.5 {
			t.Errorf("slow at %d s: %+v", slowAt, o)
		}
	}
}
