package bench

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

const (
	// Runs are grouped by their arrival into spans of this length.
	recoverySpan = 5 * time.Second
	// They wait as before if their median is within this of the earlier one. It is what the headline allows.
	recoveryMargin Milliseconds = 100
)

// Overload is how a cluster bore more runs than it could land, and how it recovered.
type Overload struct {
	// LandedPerS is the rate of commits meanwhile, counted as Group.CommitsPerS is.
	LandedPerS     float64 `json:"landed_per_s"`
	PartOfCapacity float64 `json:"part_of_capacity"`
	// Before is the added wait of the runs that came before, and After that of each later span.
	Before Quantiles   `json:"added_wait_before_ms"`
	After  []Quantiles `json:"added_wait_after_ms"`
	// Recovery is from its end until all later spans waited as before. It is infinite if the last did not.
	Recovery Milliseconds `json:"recovery_ms"`
}

// measureOverload returns nil for any other scenario.
func measureOverload(recording *Recording) *Overload {
	scenario := recording.Settings.Scenario
	if scenario == nil || scenario.Scenario != trace.Overload {
		return nil
	}
	fromMs, toMs := trace.OverloadPhases(scenario.Duration.Milliseconds())
	fromUs, toUs, spanUs := 1000*fromMs, 1000*toMs, recoverySpan.Microseconds()
	var before []*checker.Record
	after, landed := make([][]*checker.Record, max(recording.DurationUs-toUs+spanUs-1, 0)/spanUs), 0
	for _, r := range recording.Records {
		if at := r.EndedUs - r.OwnUs; r.Outcome == api.Committed && at >= fromUs && at < toUs {
			landed++
		}
		if span := (r.ArrivalUs - toUs) / spanUs; r.ArrivalUs < fromUs {
			before = append(before, r)
		} else if r.ArrivalUs >= toUs && span < int64(len(after)) {
			after[span] = append(after[span], r)
		}
	}
	o := &Overload{LandedPerS: 1e6 * ratio(landed, int(toUs-fromUs)), Before: summarize(before, recording.DurationUs).AddedWait}
	o.PartOfCapacity = o.LandedPerS / scenario.Capacity()
	for i, records := range after {
		waits := summarize(records, recording.DurationUs).AddedWait
		if o.After = append(o.After, waits); waits.P50 <= o.Before.P50+recoveryMargin {
			continue
		}
		if o.Recovery = FromMicroseconds(int64(i+1) * spanUs); i == len(after)-1 {
			o.Recovery = Milliseconds(math.Inf(1))
		}
	}
	return o
}

func (o *Overload) print(out io.Writer) {
	fmt.Fprintf(out, "Overload: %.1f commits/s landed meanwhile, which is %.0f%% of the capacity\n", o.LandedPerS, 100*o.PartOfCapacity)
	fmt.Fprintf(out, "  Median added wait, in ms: %v before, and then in each %v", o.Before.P50, recoverySpan)
	for _, waits := range o.After {
		fmt.Fprintf(out, " %v", waits.P50)
	}
	if math.IsInf(float64(o.Recovery), 1) {
		fmt.Fprintln(out, "\n  New runs did not come to wait as before")
	} else {
		fmt.Fprintf(out, "\n  New runs waited as before from %.0f s after its end\n", float64(o.Recovery)/1000)
	}
}
