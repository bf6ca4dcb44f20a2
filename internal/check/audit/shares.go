package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// tenants returns every tenant that a load may have, with its weight.
func (c *checker) tenants() []fairness.Tenant {
	all := []fairness.Tenant{{Name: api.DefaultTenant, Weight: 1}}
	for _, tenant := range slices.Concat(busyTenants(profiles[c.profile].steadyWeight), neighbours, []*api.Tenant{limited}) {
		all = append(all, fairness.Tenant{Name: tenant.Name, Weight: float64(tenant.Weight)})
	}
	return all
}

// checkShares has every tenant's share judged in every window, faults or not.
func (c *checker) checkShares() {
	start, flooded := c.end.Sent, false
	for _, r := range c.runs {
		if flooded = flooded || r.job.Tenant == floodTenant; !r.sent.IsZero() && r.sent.Before(start) {
			start = r.sent
		}
	}
	trial := &fairness.Trial{Tenants: c.tenants(), Duration: c.end.Sent.Sub(start), Faults: c.allowances(start)}
	var runs []*fairness.Run
	var lasts []*event
	for _, id := range slices.Sorted(maps.Keys(c.runs)) {
		r := c.runs[id]
		// The capped tenant is held to its quota, and the operator's policy belongs to no tenant.
		if tenant := slices.IndexFunc(trial.Tenants, func(t fairness.Tenant) bool { return t.Name == r.job.Tenant }); tenant >= 0 &&
			(r.receipt != nil || r.job.Tenant != cappedTenant) {
			runs, lasts = append(runs, c.describe(r, tenant, start)), append(lasts, r.requests[len(r.requests)-1])
		}
	}
	trial.Runs = slices.Values(runs)
	verdict := fairness.Judge(trial)
	for _, portion := range verdict.Shortfalls() {
		from := start.Add(time.Duration(portion.StartS * float64(time.Second)))
		c.fail("4 share", "%s: %v, under %s", clock(from), &portion, c.faultsAt(from, from.Add(fairness.Window)))
	}
	for i, r := range runs {
		if last := lasts[i]; r.Outcome == fairness.Refused && last.Quota == api.QuotaShare && !verdict.OverShare(r.Tenant, r.Ended) {
			c.fail("6 refusal", "%s: %s of %s was refused while its tenant was within its share", clock(last.Got), last.ID, last.Job.Tenant)
		}
	}
	c.counts["windows judged for shares"], c.counts["windows with too small a share"] = verdict.SaturatedWindows, verdict.ShortWindows
	if flooded {
		c.requireOccasions("windows judged for shares")
	}
	c.notes = append(c.notes, verdict.String())
}

// allowances dates the faults that the promise allows for.
func (c *checker) allowances(start time.Time) (faults []fairness.Fault) {
	var landings []time.Time
	for _, r := range c.commits {
		landings = append(landings, r.landed())
	}
	for _, e := range c.byKind[kindFault] {
		blow := inject.Blow{Outage: e.Outage, Allowed: e.Allowed, Struck: e.Sent, Settled: e.Got}
		faults = append(faults, blow.Allowances(start, slices.Values(landings))...)
	}
	return faults
}

// describe tells the judge of shares about a run.
func (c *checker) describe(r *run, tenant int, start time.Time) *fairness.Run {
	last, receipt := r.requests[len(r.requests)-1], r.receipt
	d := &fairness.Run{
		Tenant: tenant, Arrived: r.sent.Sub(start), Ended: last.Got.Sub(start), Conflicted: receipt.GetConflictAborts() > 0,
		Size: float64(receipt.GetCost()), Held: microseconds(receipt.GetParkedUs()), File: r.job.rewrittenFile(),
	}
	for _, s := range r.job.Steps {
		if length := time.Duration(s.N) * time.Millisecond; s.Op == "sleep" {
			d.Own += length
		} else if s.Op == "spin" {
			d.Own, d.Needs = d.Own+length, d.Needs+length
		}
	}
	switch {
	case receipt == nil && last.Refused:
		d.Outcome = fairness.Refused
	case receipt == nil:
		d.Outcome = fairness.Denied
	case receipt.Outcome == api.Committed:
		d.Ended, d.Unowed = r.landed().Sub(start), receipt.Attempts > receipt.ConflictAborts+1
	case receipt.Reason == api.ReasonFairness:
		d.Outcome, d.Ended = fairness.Denied, r.answered.Sub(start)
	default: // checkEnding allows no other end that the run or a lost worker did not cause.
		d.Outcome, d.Ended, d.Needs = fairness.Failed, r.answered.Sub(start), 0
	}
	if d.Started = d.Ended; receipt.GetCpuUs() > 0 || d.Outcome == fairness.Landed {
		d.Started = min(d.Arrived+microseconds(receipt.WaitedUs), d.Ended)
	}
	if d.Work = r.spinning(start); d.Work == nil && receipt != nil {
		d.Work = c.attempts(r, d, start)
	}
	return d
}

func microseconds(us uint64) time.Duration { return time.Duration(us) * time.Microsecond }

// attempts divides a receipt's CPU time evenly. An attempt that lost to its own tenant alone ends with the winner's commit.
func (c *checker) attempts(r *run, d *fairness.Run, start time.Time) (work []fairness.Work) {
	count := time.Duration(r.receipt.ConflictAborts + 1)
	exited, each := max(d.Ended-d.Held, d.Started), microseconds(r.receipt.CpuUs)/count
	for attempt := range r.receipt.ConflictAborts {
		own, to := false, d.Arrived
		for _, conflict := range r.receipt.Conflicts {
			if winner := c.commits[conflict.Version]; conflict.Attempt == attempt+1 {
				if own = winner != nil && winner.job.Tenant == r.job.Tenant; !own {
					break
				}
				to = max(to, min(winner.landed().Sub(start), exited))
			}
		}
		if own {
			work = append(work, fairness.Work{From: max(to-d.Own, d.Arrived), To: to, CPU: each, Lost: fairness.ToOwnTenant})
		}
	}
	// A request that was sent again has waited for longer than its receipt says, but used no CPU before it was accepted.
	began := min(max(d.Started, r.accepted().Sub(start)), exited)
	return append(work, fairness.Work{From: exited - (exited-began)/count, To: exited, CPU: each})
}

// spinning takes a spinning agent's use from the kernel's counts that it printed, and not from its receipt.
func (r *run) spinning(start time.Time) (work []fairness.Work) {
	const tick = 10 * time.Millisecond
	fullest := slices.MaxFunc(r.requests, func(a, b *event) int { return len(a.Usage) - len(b.Usage) })
	var since, used time.Duration
	began := false
	for line := range strings.Lines(fullest.Usage) {
		var nanoseconds int64
		var ticks time.Duration
		if _, err := fmt.Sscanf(line, "%d %d\n", &nanoseconds, &ticks); err != nil {
			continue // the shell's own complaint, or a line that was cut short
		}
		at := time.Unix(0, nanoseconds).Sub(start)
		if began && at > since && ticks*tick > used {
			work = append(work, fairness.Work{From: since, To: at, CPU: ticks*tick - used})
		}
		since, used, began = at, ticks*tick, true
	}
	return work
}

// rewrittenFile stands for the first file without a merge rule that a job reads and then writes, or is 0.
func (j *job) rewrittenFile() uint64 {
	for _, s := range j.Steps {
		if (s.Op == "add" || s.Op == "fold") && areaOf(s.Key) != "merged" {
			return xxhash.Sum64String(s.Key) | 1
		}
	}
	return 0
}
