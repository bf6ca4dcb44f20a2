package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

// Windows of this length are judged, one starting at every slide.
const window, slide = 10 * time.Second, 100 * time.Millisecond

// A series is amounts at times. Once it is sealed, each amount includes all the earlier ones.
type series []point

type point struct {
	at     time.Time
	amount float64
}

// spread adds an amount evenly between two times.
func (s series) spread(from, to time.Time, amount float64) series {
	pieces := to.Sub(from)/slide + 1
	for i := range pieces {
		s = append(s, point{from.Add(to.Sub(from) * (2*i + 1) / (2 * pieces)), amount / float64(pieces)})
	}
	return s
}

func (s series) seal() {
	slices.SortFunc(s, func(a, b point) int { return a.at.Compare(b.at) })
	for i := 1; i < len(s); i++ {
		s[i].amount += s[i-1].amount
	}
}

func (s series) before(t time.Time) float64 {
	if i := sort.Search(len(s), func(i int) bool { return !s[i].at.Before(t) }); i > 0 {
		return s[i-1].amount
	}
	return 0
}

func (s series) within(from time.Time, length time.Duration) float64 {
	return s.before(from.Add(length)) - s.before(from)
}

// A resource is what each busy tenant asked for and got of one thing.
type resource struct {
	unit string
	// smallest is the least share that is judged.
	smallest   float64
	asked, got map[string]series
}

func (u *resource) seal() {
	for tenant := range u.asked {
		u.asked[tenant].seal()
		u.got[tenant].seal()
	}
}

// landed returns when a run committed. That is in its receipt, unless the leader's clock had jumped.
func (r *run) landed() time.Time {
	ended := time.Unix(0, r.receipt.EndedUnixNs)
	if ended.Before(r.earliest) || ended.After(r.answered) || r.receipt.EndedUnixNs == r.receipt.AcceptedUnixNs {
		return r.answered
	}
	return ended
}

func (u *resource) addCommit(r *run) {
	// A run is demand from when it could first have committed.
	tenant := r.job.Tenant
	u.asked[tenant] = append(u.asked[tenant], point{r.sent.Add(time.Duration(r.job.Steps[0].N) * time.Millisecond), 1})
	if r.receipt.GetOutcome() == api.Committed {
		u.got[tenant] = append(u.got[tenant], point{r.landed(), 1})
	}
}

// addCPU takes a spinning agent's use from the kernel's counts that it printed, and not from its receipt. It wants one
// core for as long as it is open.
func (u *resource) addCPU(r *run) {
	tenant, last := r.job.Tenant, r.requests[len(r.requests)-1]
	closed := last.Got.Add(last.RetryAfter)
	u.asked[tenant] = u.asked[tenant].spread(r.sent, closed, closed.Sub(r.sent).Seconds())
	fullest := slices.MaxFunc(r.requests, func(a, b *event) int { return len(a.Usage) - len(b.Usage) })
	var previous point
	for line := range strings.Lines(fullest.Usage) {
		var nanoseconds, ticks int64
		if _, err := fmt.Sscanf(line, "%d %d\n", &nanoseconds, &ticks); err != nil {
			continue // the shell's own complaint, or a line that was cut short
		}
		sample := point{time.Unix(0, nanoseconds), float64(ticks) / 100}
		if !previous.at.IsZero() && sample.at.After(previous.at) && sample.amount > previous.amount {
			u.got[tenant] = u.got[tenant].spread(previous.at, sample.at, sample.amount-previous.amount)
		}
		previous = sample
	}
}

// checkShares compares the two busy tenants, whose runs are alike. In every window, faults or not, each is owed the
// lesser of what it asked for and its weight's part of what the two got together.
func (c *checker) checkShares() {
	u, add := &resource{unit: "commits", smallest: 20}, (*resource).addCommit
	if c.profile == "cpu" {
		u, add = &resource{unit: "s of CPU", smallest: 1}, (*resource).addCPU
	}
	u.asked, u.got = map[string]series{}, map[string]series{}
	for _, r := range c.runs {
		if r.job.Label == "press" {
			add(u, r)
		}
	}
	if len(u.asked[floodTenant]) == 0 {
		return
	}
	u.seal()
	weight := float64(profiles[c.profile].steadyWeight)
	c.judgeWindows(u, steadyTenant, weight/(weight+1))
	if c.profile != basicProfile {
		c.judgeWindows(u, floodTenant, 1/(weight+1))
	}
}

// share returns what a tenant is owed in a window, if it is given its part of what was delivered in each step, as far
// as it had asked by then.
//
// The promise takes the window as one step. Short steps never give more, and they leave out what the other tenant used
// while this one had no need: before it first asked, or before a stall in which nobody got anything.
func (u *resource) share(tenant string, part float64, from time.Time, step time.Duration) (owed float64) {
	var asked float64
	for t := from; t.Before(from.Add(window)); t = t.Add(step) {
		asked += u.asked[tenant].within(t, step)
		owed = min(asked, owed+part*(u.got[steadyTenant].within(t, step)+u.got[floodTenant].within(t, step)))
	}
	return owed
}

func (c *checker) judgeWindows(u *resource, tenant string, part float64) {
	worst, judged, lastShort := 1.0, 0, time.Time{}
	floodStart := u.asked[floodTenant][0].at
	for from := floodStart.Add(-window); from.Add(window).Before(c.end.Sent); from = from.Add(slide) {
		share, stepwise, got := u.share(tenant, part, from, window), u.share(tenant, part, from, slide), u.got[tenant].within(from, window)
		if tenant == floodTenant && from.Before(floodStart) {
			share = stepwise // idle time earns no credit
		}
		if share < u.smallest {
			continue
		}
		judged++
		if worst = min(worst, got/share); got < 0.8*share {
			c.counts["windows with too small a share"]++
			if got >= 0.8*stepwise {
				c.counts["windows with too small a share, but only of what was delivered before it was asked for"]++
			}
			if from.Sub(lastShort) > time.Second { // neighbouring windows tell the same story
				c.fail("4 share", "%s: the %s tenant got %.4g %s of a share of %.4g, under %s", clock(from), tenant, got, u.unit, share, c.faultsAt(from, from.Add(window)))
			}
			lastShort = from
		}
	}
	c.counts["windows judged for shares"] += judged
	if judged == 0 {
		c.fail("4 share", "the %s tenant's share of %s was too small to judge in every window", tenant, u.unit)
	}
	c.notes = append(c.notes, fmt.Sprintf("smallest part of its share that the %s tenant got: %.0f%%", tenant, 100*worst))
}
