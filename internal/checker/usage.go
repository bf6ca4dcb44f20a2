package checker

import (
	"cmp"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/trace"
)

// Windows slide in steps of one tick.
const (
	tickUs      = 100_000
	windowTicks = 100
)

// curve is an amount for each tick until accumulate, and the total before each tick after it.
type curve []float64

// spread adds an amount evenly from one time to another. What falls after the last tick is dropped.
func (c curve) spread(fromUs, toUs int64, amount float64) {
	first, last := max(fromUs, 0)/tickUs, max(fromUs, toUs, 0)/tickUs
	for tick := first; tick <= last && tick < int64(len(c)); tick++ {
		c[tick] += amount / float64(last-first+1)
	}
}

func (c curve) accumulate() {
	total := 0.0
	for tick, amount := range c {
		c[tick], total = total, total+amount
	}
}

// span is the ticks from one up to another.
type span struct{ from, to int }

func windowAt(start int) span { return span{start, start + windowTicks} }

func (c curve) in(s span) float64 { return c[s.to] - c[s.from] }

// account is one tenant's use of one resource.
type account struct {
	// due is accepted work, placed where an idle cluster would have done it.
	due, refused, delivered curve
	// earned is its share of each tick by itself.
	earned curve
	// perRun is the mean of its runs.
	perRun float64
}

// demand is the work that a span could have done: what it began behind with, what fell due, and what was refused.
func (a *account) demand(s span) float64 {
	return max(a.due[s.to]-a.delivered[s.from], a.delivered.in(s)) + a.refused.in(s)
}

// The resources, each judged by itself.
const (
	commits = iota
	cpu
)

var resourceNames = [...]string{commits: "commits", cpu: "cpu"}

// usage is what one tenant asked for and got over time.
type usage struct {
	trace.Tenant
	accounts [len(resourceNames)]account
	// landed and failed count attempts, and offered and ended count runs.
	landed, failed, offered, ended curve
	refusals                       []*Record
}

// measure turns records into curves. A run is due once it has had the time for each of its attempts.
// Its commit is delivered when it is acknowledged, and its CPU time evenly after its waiting. A refused
// run is taken to be as large as its tenant's mean.
func measure(tenants []trace.Tenant, history *History) []*usage {
	byTenant := map[string][]*Record{}
	landedUs := map[uint64]int64{} // by version
	for _, r := range history.Records {
		byTenant[r.Tenant] = append(byTenant[r.Tenant], r)
		if r.Outcome == api.Committed {
			landedUs[r.Version] = r.EndedUs
		}
	}
	all := make([]*usage, len(tenants))
	for i, tenant := range tenants {
		u := &usage{Tenant: tenant}
		curves := []*curve{&u.landed, &u.failed, &u.offered, &u.ended}
		for resource := range u.accounts {
			a := &u.accounts[resource]
			curves = append(curves, &a.due, &a.refused, &a.delivered)
		}
		for _, c := range curves {
			*c = make(curve, history.DurationUs/tickUs+1)
		}
		u.add(byTenant[tenant.ID], landedUs)
		for _, c := range curves {
			c.accumulate()
		}
		all[i] = u
	}
	for resource := range resourceNames {
		earned := make([]float64, len(all))
		for tick := range int(history.DurationUs/tickUs) + 1 {
			for i, u := range all {
				u.accounts[resource].earned = append(u.accounts[resource].earned, earned[i])
			}
			if tick < int(history.DurationUs/tickUs) {
				for i, share := range newWindow(all, resource, span{tick, tick + 1}).shares {
					earned[i] += share
				}
			}
		}
	}
	return all
}

func (u *usage) add(records []*Record, landedUs map[uint64]int64) {
	ofCommits, ofCPU := &u.accounts[commits], &u.accounts[cpu]
	var accepted, committed, cost, cpuUs float64
	for _, r := range records {
		u.offered.spread(r.ArrivalUs, 0, 1)
		u.ended.spread(r.EndedUs, 0, 1)
		if r.Outcome == Refused {
			u.refusals = append(u.refusals, r)
			continue
		}
		ownUs := r.OwnUs * int64(max(r.Attempts, 1))
		dueUs := min(r.ArrivalUs+ownUs, r.EndedUs)
		accepted, cpuUs = accepted+1, cpuUs+r.cpuUs()
		ofCPU.due.spread(r.ArrivalUs, dueUs, r.cpuUs())
		u.addCPU(r, landedUs)
		u.addAborts(r, landedUs)
		if r.Outcome != api.Committed {
			u.failed.spread(r.EndedUs, 0, 1)
			continue
		}
		size := float64(max(r.Cost, 1))
		committed, cost = committed+1, cost+size
		u.landed.spread(r.EndedUs, 0, 1)
		ofCommits.due.spread(dueUs, 0, size)
		ofCommits.delivered.spread(r.EndedUs, 0, size)
	}
	ofCommits.perRun, ofCPU.perRun = max(cost, 1)/max(committed, 1), cpuUs/max(accepted, 1)
	for _, r := range u.refusals {
		if !r.Doomed {
			ofCommits.refused.spread(r.ArrivalUs, 0, ofCommits.perRun)
		}
		ofCPU.refused.spread(r.ArrivalUs, 0, max(ofCPU.perRun, float64(r.BurnUs)))
	}
}

// cpuUs is what the receipt says. One that the sequencer wrote for a kill says nothing, so aborted attempts count as their script's burning.
func (r *Record) cpuUs() float64 {
	return float64(cmp.Or(r.CPUUs, r.BurnUs*int64(r.ConflictAborts)))
}

// addCPU spreads a run's CPU time over its life after waiting. Some of the waiting may have come between attempts,
// so one that lost to an earlier commit takes its part of the time to that commit.
func (u *usage) addCPU(r *Record, landedUs map[uint64]int64) {
	delivered, fromUs := u.accounts[cpu].delivered, min(r.ArrivalUs+r.WaitedUs, r.EndedUs)
	left, each := r.cpuUs(), r.cpuUs()/float64(max(int(r.Attempts), len(r.LostTo), 1))
	if r.CPUUs == 0 && r.ConflictAborts > 0 {
		fromUs, each = r.EndedUs, float64(r.BurnUs)
	}
	for _, version := range r.LostTo {
		if at, known := landedUs[version]; known && version > 0 && at < fromUs {
			delivered.spread(max(at-r.OwnUs, r.ArrivalUs), at, each)
			left -= each
		}
	}
	delivered.spread(fromUs, r.EndedUs, left)
}

// addAborts dates each aborted attempt by the commit that it lost to. A run may wait for a minute between
// attempts, so only one that names no such commit is spread over the run's life.
func (u *usage) addAborts(r *Record, landedUs map[uint64]int64) {
	undated := float64(r.ConflictAborts)
	for _, version := range r.LostTo {
		if at, known := landedUs[version]; known && version > 0 {
			u.failed.spread(at, 0, 1)
			undated--
		}
	}
	u.failed.spread(r.ArrivalUs, r.EndedUs, undated)
}
