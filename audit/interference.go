package main

import (
	"fmt"
	"slices"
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
		{"windows judged for commits that reservations held up", c.checkHeldUp},
		{"wide runs and holders that met another tenant", c.checkHolders},
		{"runs judged for the quota of live runs", c.checkLiveRuns},
	} {
		c.counts[check.occasion] = check.count()
		c.requireOccasions(check.occasion)
	}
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
	var starts, ends series
	for _, r := range c.runs {
		if r.job.Tenant == cappedTenant && r.dated() {
			starts, ends = append(starts, point{r.accepted(), 1}), append(ends, point{time.Unix(0, r.receipt.EndedUnixNs).Add(-slide), 1})
		}
	}
	starts.seal()
	ends.seal()
	for _, start := range starts {
		if live := start.amount - ends.before(start.at); live > cappedRuns {
			c.fail("6 live runs", "%s: the capped tenant had %.0f live runs", clock(start.at), live)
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

// checkHeldUp judges the held tenant, whose share is all that it asks for. Faults slow the pulse as much, and no
// reservation does, so its share is scaled by the part of the pulse that landed. Declared outages are left out.
func (c *checker) checkHeldUp() (judged int) {
	u := &resource{asked: map[string]series{}, got: map[string]series{}}
	for _, r := range c.runs {
		if tenant := r.job.Tenant; tenant == heldTenant || tenant == api.DefaultTenant {
			u.asked[tenant] = append(u.asked[tenant], point{r.sent, 1})
			if r.receipt.GetOutcome() == api.Committed {
				u.got[tenant] = append(u.got[tenant], point{r.landed(), 1})
			}
		}
	}
	if u.seal(); len(u.asked[heldTenant]) == 0 {
		return 0
	}
	worst, lastShort := 1.0, time.Time{}
	for from := u.asked[heldTenant][0].at; from.Add(window).Before(c.end.Sent); from = from.Add(slide) {
		pulse := u.got[api.DefaultTenant].within(from, window) / max(1, u.asked[api.DefaultTenant].within(from, window))
		share, got := u.asked[heldTenant].within(from, window)*min(1, pulse), u.got[heldTenant].within(from, window)
		if share < fewestHeld || slices.ContainsFunc(c.byKind[kindFault], func(fault *event) bool {
			return fault.Outage && fault.Sent.Before(from.Add(window)) && fault.Got.After(from)
		}) {
			continue
		}
		judged++
		if worst = min(worst, got/share); got < 0.8*share {
			if from.Sub(lastShort) > time.Second {
				c.fail("4 held up", "%s: the held tenant got %.0f commits of a share of %.0f, under %s", clock(from), got, share, c.faultsAt(from, from.Add(window)))
			}
			lastShort = from
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("smallest part of its share that the held tenant got: %.0f%%", 100*worst))
	return judged
}
