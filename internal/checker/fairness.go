package checker

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/internal/trace"
)

// How windows are judged.
//
// Idle time earns no credit, so a share is no more than the tenant's shares of the window's ticks add
// up to. Otherwise a flood that began in the last tick would be owed its part of the whole window.
//
// The promise holds under saturation, so a window counts only if its demand was well above what the
// cluster delivered. A share of a few runs is mostly chance (one of them may be waiting for a
// reservation), so it is not judged. And a tenant is charged for work that its client cannot count.
// One that asks for more than its share is therefore excused in a window where most of its attempts
// failed, or where it took far more of the other resource, for each unit of this one, than the rest did.
const (
	promisedPart    = 0.8
	saturatedDemand = 1.2
	leastJudgedRuns = 20
	lopsidedUse     = 2
)

// Fairness is the verdict on one resource.
type Fairness struct {
	// Resource is "commits" or "cpu".
	Resource         string `json:"resource"`
	Windows          int    `json:"windows"`
	SaturatedWindows int    `json:"saturated_windows"`
	// Tenants has those that were judged in some window.
	Tenants []WorstWindow `json:"tenants"`
}

// WorstWindow is the window in which a tenant got the least of its share.
// Amounts are in the unit of commit cost, or in microseconds of CPU.
type WorstWindow struct {
	Tenant string  `json:"tenant"`
	StartS float64 `json:"start_s"`
	Demand float64 `json:"demand"`
	Share  float64 `json:"share"`
	Got    float64 `json:"got"`
	// Ratio is Got over Share.
	Ratio float64 `json:"ratio"`
}

// CheckFairness is the part of Check that judges shares and refusals.
func CheckFairness(tenants []trace.Tenant, history *History, verdict *Verdict) {
	all := measure(tenants, history)
	windows := max(int(history.DurationUs/tickUs)-windowTicks+1, 0)
	for resource, name := range resourceNames {
		fairness := Fairness{Resource: name, Windows: windows, Tenants: []WorstWindow{}}
		worst := make([]WorstWindow, len(all))
		for start := range windows {
			w := newWindow(all, resource, windowAt(start))
			if w.saturated {
				fairness.SaturatedWindows++
			}
			for i, u := range all {
				over := w.demands[i] > 1.001*w.shares[i]
				a := &u.accounts[resource]
				share := min(w.shares[i], a.earned.in(w.span))
				if history.Faulty || !w.saturated || share == 0 || share < leastJudgedRuns*a.perRun || over && w.excuses(u) {
					continue
				}
				if got := a.delivered.in(w.span); worst[i].Tenant == "" || got/share < worst[i].Ratio {
					worst[i] = WorstWindow{u.ID, float64(start) * tickUs / 1e6, w.demands[i], share, got, got / share}
				}
			}
		}
		for _, w := range worst {
			if w.Tenant == "" {
				continue
			}
			if fairness.Tenants = append(fairness.Tenants, w); w.Ratio < promisedPart {
				verdict.Add(KindFairness, "", "tenant %q got %.0f%% of its share of %s (%.0f of %.0f) in the 10 s from %.1f s", w.Tenant, 100*w.Ratio, name, w.Got, w.Share, w.StartS)
			}
		}
		verdict.Fairness = append(verdict.Fairness, fairness)
	}
	checkRefusals(all, history, verdict)
}

// window is the division of one resource over a span.
type window struct {
	span
	resource        int
	demands, shares []float64
	// delivered totals each resource over all tenants.
	delivered [len(resourceNames)]float64
	saturated bool
}

func newWindow(all []*usage, resource int, s span) *window {
	w := &window{resource: resource, span: s, demands: make([]float64, len(all)), shares: make([]float64, len(all))}
	var demand, weight float64
	order := make([]int, len(all))
	for i, u := range all {
		order[i], w.demands[i] = i, u.accounts[resource].demand(s)
		demand, weight = demand+w.demands[i], weight+float64(u.Weight)
		for each := range w.delivered {
			w.delivered[each] += u.accounts[each].delivered.in(s)
		}
	}
	w.saturated = demand > saturatedDemand*w.delivered[resource]
	// Weighted max-min: the most modest take what they ask for, and leave more for the rest.
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(w.demands[a]/float64(all[a].Weight), w.demands[b]/float64(all[b].Weight))
	})
	left := w.delivered[resource]
	for _, i := range order {
		w.shares[i] = min(w.demands[i], left*float64(all[i].Weight)/weight)
		left, weight = left-w.shares[i], weight-float64(all[i].Weight)
	}
	return w
}

// excuses reports whether a tenant's other costs explain a shortfall.
func (w *window) excuses(u *usage) bool {
	other := 1 - w.resource
	got, gotOther := u.accounts[w.resource].delivered.in(w.span), u.accounts[other].delivered.in(w.span)
	return u.failed.in(w.span) > u.landed.in(w.span) ||
		gotOther*(w.delivered[w.resource]-got) > lopsidedUse*got*(w.delivered[other]-gotOther)
}
