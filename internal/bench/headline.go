package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// The conditions under which a rate counts as the headline.
const (
	leastLanded   = 0.999
	mostCommitP99 = 100 // ms
	mostAddedP50  = 100 // ms
	// A backlog grows if its last quarter is above its second by this factor and this many runs.
	growthFactor, growthRuns = 1.5, 10
	// stableAfter is how long a backlog must stay flat to count as stable.
	stableAfter = time.Hour
)

// What can be said of a condition.
const (
	Met       = "met"
	Missed    = "missed"
	NotJudged = "not judged"
)

// Condition is one condition of the headline.
type Condition struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	Detail string `json:"detail"`
}

func condition(name string, met bool, format string, args ...any) Condition {
	c := Condition{Name: name, Status: Missed, Detail: fmt.Sprintf(format, args...)}
	if met {
		c.Status = Met
	}
	return c
}

func (r *Report) conditions(plainP99 time.Duration) []Condition {
	worstLanded, worstLabel, growing := 1.0, "every class", []string{}
	for _, label := range slices.Sorted(maps.Keys(r.Labels)) {
		g := r.Labels[label]
		if landed := ratio(g.Committed, g.OughtToCommit); g.OughtToCommit > 0 && landed < worstLanded {
			worstLanded, worstLabel = landed, printable(label)
		}
		if g.Backlog[3] > growthFactor*g.Backlog[1]+growthRuns {
			growing = append(growing, label)
		}
	}
	backlog := condition("no class's backlog grows", len(growing) == 0, "flat for %.0f s", r.DurationS)
	if len(growing) > 0 {
		backlog.Detail = fmt.Sprintf("it grows for %q", growing)
	} else if r.DurationS < stableAfter.Seconds() {
		backlog.Status, backlog.Detail = NotJudged, backlog.Detail+", and it takes an hour"
	}
	plain := Milliseconds(plainP99.Seconds() * 1000)
	versusPlain := condition("added wait p99 is no worse than plain retry's", r.AddedWait.P99 <= plain, "%v ms against %v ms", r.AddedWait.P99, plain)
	if plainP99 == 0 {
		versusPlain.Status, versusPlain.Detail = NotJudged, fmt.Sprintf("%v ms; give --plain-p99 from a run with --plain-retry", r.AddedWait.P99)
	}
	return []Condition{
		condition("99.9% of each class lands", worstLanded >= leastLanded, "%.2f%% of %s", 100*worstLanded, worstLabel),
		backlog,
		condition("commit latency p99 is at most 100 ms", r.Committed > 0 && r.CommitLatency.P99 <= mostCommitP99, "%v ms", r.CommitLatency.P99),
		condition("added wait p50 is at most 100 ms", r.Committed > 0 && r.AddedWait.P50 <= mostAddedP50, "%v ms", r.AddedWait.P50),
		versusPlain,
		condition("agents are sandboxed processes with a mount, and rerun", r.Agents == Process && !r.SocketOnly && r.Repair == nil && !r.Refresh && !r.PlainRetry, "%s", r.describeAgents()),
	}
}
