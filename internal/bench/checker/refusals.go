package checker

import (
	"slices"

	"github.com/branchyard/branchyard/internal/bench/trace"
)

// outstandingEveryUs is how finely outstanding runs are counted.
const outstandingEveryUs = 100_000

// checkRefusals finds tenants that were refused while plainly within both their quota and their share.
//
// The cluster cannot know a share as exactly as hindsight does, so only a clear case counts: the
// tenant had under half its quota of runs outstanding, and under half its weight's part of everyone's.
func checkRefusals(tenants []trace.Tenant, index map[string]int, history *History, verdict *Verdict) {
	if !slices.ContainsFunc(history.Records, func(r *Record) bool { return r.Outcome == Refused }) {
		return
	}
	ticks := history.DurationUs / outstandingEveryUs
	outstanding, totals := make([][]int64, len(tenants)), make([]int64, ticks+1)
	for i := range outstanding {
		outstanding[i] = make([]int64, ticks+1)
	}
	for _, r := range history.Records {
		if i, known := index[r.Tenant]; known {
			outstanding[i][min(max(r.ArrivalUs/outstandingEveryUs, 0), ticks)]++
			outstanding[i][min(max(r.EndedUs/outstandingEveryUs+1, 0), ticks)]--
		}
	}
	var weight int64
	for i, counts := range outstanding {
		weight += tenants[i].Weight
		var count int64
		for tick, change := range counts {
			count += change
			counts[tick], totals[tick] = count, totals[tick]+count
		}
	}
	named := map[string]bool{}
	for _, r := range history.Records {
		i, known := index[r.Tenant]
		tick := max(r.EndedUs/outstandingEveryUs, 0)
		if r.Outcome != Refused || !known || tick >= ticks || named[r.Tenant] {
			continue
		}
		own := outstanding[i][tick]
		if 2*own < int64(history.LiveQuota[r.Tenant]) && 2*own*weight < totals[tick]*tenants[i].Weight && !verdict.Fairness.OverShare(i, microseconds(r.EndedUs)) {
			verdict.Add(KindRefusal, r.ID, "tenant %q was refused for %q with %d of everyone's %d runs outstanding, and within its share", r.Tenant, r.Reason, own, totals[tick])
			named[r.Tenant] = true
		}
	}
}
