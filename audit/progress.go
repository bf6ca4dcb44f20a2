package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

const (
	// longestStall is how long no commit may be acknowledged while a majority of everything is sound.
	longestStall = 5 * time.Second
	// Shares are judged over each window in which a share comes to smallestShare commits or more.
	window, smallestShare = 10 * time.Second, 20
)

// endings are the reasons for which a job of each label may fail to commit. Replay judges "exit".
var endings = map[string][]string{
	"crash":   {api.ReasonExit},
	"receive": {api.ReasonExit},
	"dry_run": {api.ReasonDryRun},
	"apply":   {api.ReasonConflict},
	"import":  {api.ReasonConflict},
	"kill":    {api.ReasonKill},
	"hang":    {api.ReasonTimeLimit},
}

// checkEnding checks that a run ended for a reason that it or a fault gave, and within five aborts.
func (c *checker) checkEnding(r *run) {
	receipt := r.receipt
	c.counts[strings.TrimSpace("runs: "+receipt.Outcome+" "+receipt.Reason)]++
	c.counts[fmt.Sprint("runs with conflict aborts: ", receipt.ConflictAborts)]++
	c.counts["repairs"] += int(receipt.Repairs)
	if receipt.ConflictAborts > 5 || receipt.Attempts > 6 || receipt.Repairs == 0 && len(r.executions()) > 6 {
		c.fail("5 five aborts", "%s started %d times: %v", r.id, len(r.executions()), receipt)
	}
	switch {
	case receipt.Outcome == api.Committed:
		if r.job.Label == "hang" || r.job.Label == "dry_run" || receipt.AppliedFrom != r.job.Applies {
			c.fail("3 ending", "%s (%s) committed: %v", r.id, r.job.Label, receipt)
		}
		for _, path := range receipt.Excused {
			if areaOf(path) != "merged" {
				c.fail("2 reads", "%s was excused its read of %s, which has no rule", r.id, path)
			}
		}
	case receipt.Reason == api.ReasonWorkerLost:
		if !slices.ContainsFunc(c.byKind[kindFault], func(fault *event) bool {
			return slices.Contains(fault.Nodes, receipt.Worker) && fault.Sent.Before(r.answered) && fault.Got.After(r.sent)
		}) {
			c.fail("3 lost run", "%s to %s: %s (%s) was lost with %s, which had no fault", clock(r.sent), clock(r.answered), r.id, r.job.Label, receipt.Worker)
		}
	case !slices.Contains(endings[r.job.Label], receipt.Reason):
		// No agent here holds a reservation against another tenant, so "fairness" is no excuse either.
		c.fail("3 ending", "%s: %s (%s) ended %v", clock(r.answered), r.id, r.job.Label, receipt)
	}
}

// checkRefusals checks that a run has a receipt unless it was refused, and that refusals are as promised.
func (c *checker) checkRefusals(r *run) {
	for _, e := range r.requests {
		if !e.Refused {
			continue
		}
		c.counts["refusals: "+r.job.Tenant+" "+e.Quota]++
		if e.Quota == "" || e.RetryAfter <= 0 || r.job.Label != "press" {
			c.fail("6 refusal", "%s: %s (%s of %s): %s", clock(e.Got), r.id, r.job.Label, r.job.Tenant, e.Error)
		}
		if len(r.requests) == 1 && r.receipt != nil {
			c.fail("6 refusal", "%s: %s was refused, and yet ran: %v", clock(e.Got), r.id, r.receipt)
		}
	}
	if last := r.requests[len(r.requests)-1]; last.Receipt == nil && !last.Refused {
		c.fail("3 one receipt", "%s: %s (%s) got no receipt: %s", clock(r.sent), r.id, r.job.Label, last.Error)
	}
}

// checkStalls finds the times in which no commit was acknowledged, leaving out declared outages. The busy tenants'
// commits do not count, since their backlog can drain while nothing new gets in.
func (c *checker) checkStalls() {
	times := []time.Time{c.end.Sent}
	for _, r := range c.commits {
		if r.job.Label != "press" && r.answered.Before(c.end.Sent) {
			times = append(times, r.answered)
		}
	}
	for _, fault := range c.byKind[kindFault] {
		for t := fault.Sent; fault.Outage && t.Before(fault.Got); t = t.Add(100 * time.Millisecond) {
			times = append(times, t)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	var longest, slowest time.Duration
	for i := 1; i < len(times); i++ {
		gap := times[i].Sub(times[i-1])
		if longest = max(longest, gap); gap > longestStall {
			c.fail("6 stall", "%s: no commit for %v, under %s", clock(times[i-1]), gap, c.faultsAt(times[i-1], times[i]))
		}
	}
	for _, r := range c.runs {
		if r.receipt != nil {
			slowest = max(slowest, r.answered.Sub(r.sent))
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("longest time without a commit, outages aside: %.1f s; longest wait for a receipt: %.1f s", longest.Seconds(), slowest.Seconds()))
}

func (c *checker) faultsAt(from, to time.Time) string {
	var names []string
	for _, fault := range c.byKind[kindFault] {
		if fault.Sent.Before(to) && fault.Got.After(from) {
			names = append(names, fmt.Sprintf("%s %.60s", fault.Fault, strings.Join(fault.Nodes, ",")))
		}
	}
	return strings.Join(names, "; ")
}

// checkShares compares the two tenants of equal weight, whose runs are alike. In every window, faults or not, each is
// owed the lesser of what it asked for and half of what the two got together.
func (c *checker) checkShares() {
	asked, landed := map[string][]time.Time{}, map[string][]time.Time{}
	for _, r := range c.runs {
		if r.job.Label == "press" {
			// A run is demand from when it could first have committed.
			asked[r.job.Tenant] = append(asked[r.job.Tenant], r.sent.Add(time.Duration(r.job.Steps[0].N)*time.Millisecond))
			if r.receipt.GetOutcome() == api.Committed {
				landed[r.job.Tenant] = append(landed[r.job.Tenant], time.Unix(0, r.receipt.EndedUnixNs))
			}
		}
	}
	for tenant := range asked {
		slices.SortFunc(asked[tenant], time.Time.Compare)
		slices.SortFunc(landed[tenant], time.Time.Compare)
	}
	if len(asked[floodTenant]) == 0 {
		return
	}
	worst, lastShort := 1.0, time.Time{}
	for from := asked[floodTenant][0].Add(-window); from.Add(window).Before(c.end.Sent); from = from.Add(100 * time.Millisecond) {
		within := func(times []time.Time) float64 {
			before := func(t time.Time) int { return sort.Search(len(times), func(i int) bool { return !times[i].Before(t) }) }
			return float64(before(from.Add(window)) - before(from))
		}
		share := min(within(asked[steadyTenant]), (within(landed[steadyTenant])+within(landed[floodTenant]))/2)
		if share < smallestShare {
			continue
		}
		c.counts["windows judged for shares"]++
		got := within(landed[steadyTenant])
		if worst = min(worst, got/share); got < 0.8*share {
			c.counts["windows with too small a share"]++
			if from.Sub(lastShort) > time.Second { // neighbouring windows tell the same story
				c.fail("4 share", "%s: the steady tenant got %.0f commits of a share of %.0f, under %s", clock(from), got, share, c.faultsAt(from, from.Add(window)))
			}
			lastShort = from
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("smallest part of its share that the steady tenant got: %.0f%%", 100*worst))
}
