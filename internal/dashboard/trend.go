package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
)

const (
	// window is the span of the rates shown, and that of the promise of fair shares.
	window = 10 * time.Second
	// chartSpan is how far back the chart goes. Samples are taken only while someone looks.
	chartSpan = 2 * time.Minute
)

type sample struct {
	at     time.Time
	status *api.Status
}

// A trend turns running totals into rates.
type trend struct {
	mutex   sync.Mutex
	samples []sample
}

// add records a status, and returns the recent samples, oldest first.
func (t *trend) add(status *api.Status) []sample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.samples = slices.DeleteFunc(t.samples, func(s sample) bool { return now.Sub(s.at) > chartSpan })
	recent := append(slices.Clone(t.samples), sample{now, status})
	if len(t.samples) == 0 || now.Sub(t.samples[len(t.samples)-1].at) >= time.Second/2 {
		t.samples = recent
	}
	return recent
}

// growth is how much a total rose. A total can start again when the leader changes.
func growth(from, to uint64) float64 { return float64(to - min(from, to)) }

func commitRate(from, to sample) float64 {
	return growth(from.status.Head, to.status.Head) / max(to.at.Sub(from.at).Seconds(), 0.5)
}

// windowStart returns the oldest sample within the window, or else the one before the newest.
func windowStart(samples []sample) sample {
	newest := samples[len(samples)-1]
	first := slices.IndexFunc(samples, func(s sample) bool { return newest.at.Sub(s.at) <= window })
	return samples[max(0, min(first, len(samples)-2))]
}

// chart returns the points of a line of commits a second in a box of 100 by 100, and the rate at its top.
func chart(samples []sample) (points string, top float64) {
	rates := make([]float64, len(samples))
	for i := 1; i < len(samples); i++ {
		rates[i] = commitRate(samples[i-1], samples[i])
	}
	top = max(1, slices.Max(rates))
	var line strings.Builder
	for i := 1; i < len(samples); i++ {
		first, last := samples[1].at, samples[len(samples)-1].at
		fmt.Fprintf(&line, "%.1f,%.1f ", 100*samples[i].at.Sub(first).Seconds()/max(1, last.Sub(first).Seconds()), 100-95*rates[i]/top)
	}
	return line.String(), top
}

// share compares what a tenant got with what its weight entitles it to, among the tenants that had work.
type share struct {
	*api.TenantStatus
	Rate, Refusals            float64
	Commits, CPU, Entitlement float64
}

func shares(from, to sample) []share {
	before := map[string]*api.TenantStatus{}
	for _, tenant := range from.status.Tenants {
		before[tenant.Name] = tenant
	}
	var all []share
	var total share
	for _, now := range to.status.Tenants {
		then := before[now.Name]
		s := share{
			TenantStatus: now, Rate: growth(then.GetCommits(), now.Commits) / max(to.at.Sub(from.at).Seconds(), 0.5),
			Refusals: growth(then.GetRefused(), now.Refused), Commits: growth(then.GetCommitCost(), now.CommitCost), CPU: growth(then.GetCpuUs(), now.CpuUs),
		}
		if s.Commits+s.Refusals > 0 || now.LiveRuns > 0 {
			s.Entitlement = float64(now.Weight)
		}
		total.Commits, total.CPU, total.Entitlement = total.Commits+s.Commits, total.CPU+s.CPU, total.Entitlement+s.Entitlement
		all = append(all, s)
	}
	for i := range all {
		all[i].Commits /= max(1, total.Commits)
		all[i].CPU /= max(1, total.CPU)
		all[i].Entitlement /= max(1, total.Entitlement)
	}
	slices.SortStableFunc(all, func(a, b share) int { return cmp.Compare(b.Entitlement, a.Entitlement) })
	return all
}
