package fairness

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Resource is one of the two things that are shared.
type Resource string

// The resources. Commits count in units of size, and CPU in seconds.
const (
	Commits Resource = "commits"
	CPU     Resource = "cpu"
)

// Verdict is what Judge found.
type Verdict struct {
	Windows          int `json:"windows"`
	SaturatedWindows int `json:"saturated_windows"`
	// ShortWindows counts those that break the promise.
	ShortWindows int `json:"short_windows"`
	// Worst is the worst of Tenants and Idle, and NoAllowance what it would be with none of the five allowances.
	// Each is nil if nothing was judged.
	Worst       *Portion `json:"worst"`
	NoAllowance *Portion `json:"worst_without_allowances"`
	// Tenants has the worst window of each tenant and resource that was judged.
	Tenants []Portion `json:"tenants"`
	// Idle is the worst window in which the whole cluster was under the floor on goodput, or nil. It names no tenant.
	Idle *Portion `json:"idle,omitempty"`
	Held Held     `json:"held"`

	books *books
}

// Portion is what one tenant got of one resource in one window.
type Portion struct {
	Tenant   string   `json:"tenant"`
	Resource Resource `json:"resource"`
	StartS   float64  `json:"start_s"`
	Demand   float64  `json:"demand"`
	Share    float64  `json:"share"`
	Got      float64  `json:"got"`
	// Ratio is Got, with what the tenant may lack, over Share. It is 1 at most.
	Ratio float64 `json:"ratio"`
	// Other is the part of its share of the other resource that the tenant got, or zero if it had none.
	Other float64 `json:"other_ratio"`
}

// String describes a portion, or the lack of one.
func (p *Portion) String() string {
	if p == nil {
		return "no window was judged"
	}
	if p.Tenant == "" {
		return fmt.Sprintf("the cluster was nearly idle in the 10 s from %.1f s: it landed %.4g commits, with a demand of %.4g", p.StartS, p.Got, p.Demand)
	}
	unit := map[Resource]string{Commits: "commits", CPU: "CPU seconds"}[p.Resource]
	return fmt.Sprintf("tenant %q got %.0f%% of its share in the 10 s from %.1f s: %.4g of %.4g %s, with a demand of %.4g and %.0f%% of its other share",
		p.Tenant, math.Floor(100*p.Ratio), p.StartS, p.Got, p.Share, unit, p.Demand, math.Floor(100*p.Other))
}

// worse prefers the earlier of two equal portions. Either may be nil.
func worse(a, b *Portion) *Portion {
	if a == nil || b != nil && cmp.Or(cmp.Compare(b.Ratio, a.Ratio), cmp.Compare(b.StartS, a.StartS)) < 0 {
		return b
	}
	return a
}

// Shortfalls returns the portions in Tenants that break the promise, and Idle.
func (v *Verdict) Shortfalls() []Portion {
	short := slices.DeleteFunc(slices.Clone(v.Tenants), func(p Portion) bool { return p.Ratio >= Promised })
	if v.Idle != nil {
		short = append(short, *v.Idle)
	}
	return short
}

// String sums up a verdict in three lines.
func (v *Verdict) String() string {
	return fmt.Sprintf("%d of %d windows were saturated, and %d fell short; at worst, %v\nwith no allowance, %v\n%v",
		v.SaturatedWindows, v.Windows, v.ShortWindows, v.Worst, v.NoAllowance, v.Held)
}

// OverShare reports whether a tenant asked for more than its weight's part of what was delivered of either resource,
// in the window around a time. In a trial that is shorter than a window, any tenant may have.
func (v *Verdict) OverShare(tenant int, at time.Duration) bool {
	if v.Windows == 0 {
		return true
	}
	b, start := v.books, min(tickOf(at-Window/2), v.Windows-1)
	return slices.ContainsFunc([]*ledger{b.commits, b.cpu}, func(l *ledger) bool {
		part := l.delivered.in(start, start+windowTicks) * b.Tenants[tenant].Weight / b.totalWeight
		return l.accounts[tenant].demand(start, start+windowTicks) > part+negligible
	})
}

// Held says how long commits were made to wait. The mean and the p99 are over all commits.
type Held struct {
	Share  float64 `json:"share"`
	MeanMs float64 `json:"mean_ms"`
	P99Ms  float64 `json:"p99_ms"`
	MaxMs  float64 `json:"max_ms"`
}

func (h Held) String() string {
	return fmt.Sprintf("%.2f%% of commits were held: over all commits, %.1f ms on average, %.0f ms at p99 and %.0f ms at most", 100*h.Share, h.MeanMs, h.P99Ms, h.MaxMs)
}

// summarizeHolds takes the waits of those commits that had any.
func summarizeHolds(holds []time.Duration, commits int) (h Held) {
	if len(holds) == 0 {
		return h
	}
	slices.Sort(holds)
	for _, hold := range holds {
		h.MeanMs += 1000 * hold.Seconds() / float64(commits)
	}
	if i := len(holds) - 1 - commits/100; i >= 0 {
		h.P99Ms = 1000 * holds[i].Seconds()
	}
	h.Share, h.MaxMs = float64(len(holds))/float64(commits), 1000*holds[len(holds)-1].Seconds()
	return h
}
