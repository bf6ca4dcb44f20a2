package main

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

// fewestHeld is how many of another tenant's commits a holder has to hold back before the manual lets it be killed.
const fewestHeld = 20

// checkNeighbours judges what the load of that name adds, and fails if the record gave it no occasion to.
func (c *checker) checkNeighbours() {
	for _, check := range []struct {
		occasion string
		count    func() int
	}{
		{"resends answered while their tenant was being refused", c.countResends},
		{"runs that inspected a used sandbox", c.countReuses},
		{"commits of the tenant that reservations hold up", c.countHeld},
		{"wide runs and holders that met another tenant", c.checkHolders},
		{"runs judged for the quota of live runs", c.checkLiveRuns},
	} {
		c.counts[check.occasion] = check.count()
		c.requireOccasions(check.occasion)
	}
}

func (c *checker) countHeld() (count int) {
	for _, r := range c.commits {
		if r.job.Tenant == heldTenant {
			count++
		}
	}
	return count
}

func (c *checker) countResends() (count int) {
	refused := map[string]time.Time{}
	for _, e := range c.byKind[kindRun] {
		if e.Refused {
			refused[e.Job.Tenant] = e.Got
		} else if e.Job.Resent && e.Receipt != nil && e.Sent.Sub(refused[e.Job.Tenant]) < time.Second {
			count++
		}
	}
	return count
}

// checkLiveRuns checks that the capped tenant never passed its quota. It allows for leaders' clocks that differ a little.
func (c *checker) checkLiveRuns() int {
	var starts, ends []time.Time
	for _, r := range c.runs {
		if r.job.Tenant == cappedTenant && r.dated() {
			starts, ends = append(starts, r.accepted()), append(ends, time.Unix(0, r.receipt.EndedUnixNs).Add(-slide))
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	slices.SortFunc(ends, time.Time.Compare)
	for i, start := range starts {
		if live := i + 1 - sort.Search(len(ends), func(j int) bool { return !ends[j].Before(start) }); live > cappedRuns {
			c.fail("6 live runs", "%s: the capped tenant had %d live runs", clock(start), live)
		}
	}
	return len(starts)
}

// countReuses counts the inspections that could have found something. Replay judges what they found.
func (c *checker) countReuses() (count int) {
	const highestFirstID = 10 // a littering run starts more processes than this
	for _, e := range c.byKind[kindRun] {
		if id, _ := strconv.Atoi(strings.TrimSpace(e.Usage)); e.Job.Tenant == litterTenant && id > highestFirstID {
			count++
		}
	}
	return count
}

// checkHolders checks that a run was killed for fairness only with enough of the other tenant's runs open behind it.
func (c *checker) checkHolders() (count int) {
	for _, r := range c.runs {
		if r.job.Tenant != holderTenant || r.receipt == nil {
			continue
		}
		c.counts[fmt.Sprintf("holders: %s %s %s", r.job.Label, r.receipt.Outcome, r.receipt.Reason)]++
		held := 0
		for _, other := range c.runs {
			if other.job.Tenant == heldTenant && other.sent.Before(r.answered) && other.answered.After(r.sent) && other.answered.Sub(other.sent) > slide {
				held++
			}
		}
		if r.receipt.Reason == api.ReasonFairness && held < fewestHeld {
			c.fail("5 fairness", "%s: %s (%s) was killed for fairness, with %d commits held back", clock(r.answered), r.id, r.job.Label, held)
		}
		if r.job.Label != "reserve" && held > 0 {
			count++
		}
	}
	return count
}
