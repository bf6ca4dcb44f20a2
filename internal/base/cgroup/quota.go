package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// Sharing a CPU quota
//
// The kernel applies weights only among threads that wait for the same core. Under a quota cores are idle, and the quota
// goes to whoever has the most threads. So while several tenants spend a quota, each gets a quota of its own, by
// weighted max-min fairness. See journal/outer-limits.md.

const (
	// demandGrowth is how much more CPU than in the last round a tenant is assumed to want, at least.
	demandGrowth = 1.25
	// These are the kernel's default period and its smallest quota, in microseconds.
	quotaPeriod, leastQuota = 100_000, 1000
)

// quotaShares is what one round of shareQuota leaves for the next.
type quotaShares struct {
	at time.Time
	// group has the outer quota. The usages are totals.
	group       string
	groupUsage  time.Duration
	tenantUsage map[*Tenant]time.Duration
}

// A demand is the cores that a tenant wants.
type demand struct{ cores, weight float64 }

// quotaAbove returns the group above this one that has the lowest CPU quota, if any has one.
func (v *version) quotaAbove(group string) (lowest string, cores float64) {
	for cores = math.Inf(1); group != "/"; {
		group = filepath.Dir(group)
		if own := v.quotaOf(group); own < cores {
			lowest, cores = group, own
		}
	}
	return lowest, cores
}

// quotaOf returns a group's own quota in cores, which is infinite if it has none.
func (v *version) quotaOf(group string) float64 {
	// A group with no quota says "max" or -1, and a folder that is no group has no such file.
	content, _ := os.ReadFile(filepath.Join(group, v.quota))
	var quota, period uint64
	if found, _ := fmt.Sscan(string(content), &quota, &period); found == 1 {
		period, _ = readNumber(filepath.Join(group, "cpu.cfs_period_us"), "")
	}
	if period == 0 {
		return math.Inf(1)
	}
	return float64(quota) / float64(period)
}

// coresPerWeight returns the cap, for each unit of weight, at which the demands fill some cores. A lone demand has none.
// The largest for its weight counts as unbounded, since its last cap may be all that kept it small.
func coresPerWeight(demands []demand, cores float64) float64 {
	if len(demands) < 2 {
		return math.Inf(1)
	}
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Compare(a.cores/a.weight, b.cores/b.weight) })
	var weights float64
	for _, d := range demands {
		weights += d.weight
	}
	for _, d := range demands[:len(demands)-1] {
		if d.cores/d.weight > cores/weights {
			break
		}
		cores, weights = cores-d.cores, weights-d.weight
	}
	return cores / weights
}

// shareQuota sets the tenants' quotas by what they have used since the last call.
func (t *Tree) shareQuota(now time.Time) (err error) {
	group, cores := t.version.quotaAbove(t.tops[cpu])
	if group == "" && t.quota.group == "" {
		return nil
	}
	weights := t.tenantWeights()
	last := t.quota
	t.quota = t.measureQuota(now, group, weights)
	level := math.Inf(1)
	if group == last.group {
		level = t.quota.level(last, weights, cores)
	}
	for tenant, weight := range weights {
		limit := level * weight
		if limit >= cores && t.version == &version1 {
			limit = math.Inf(1) // it refuses a quota that is higher than the outer one
		}
		err = errors.Join(err, tenant.limitCPU(limit))
	}
	return err
}

// measureQuota begins a round under a group's quota, or under none if group is empty.
func (t *Tree) measureQuota(now time.Time, group string, tenants map[*Tenant]float64) quotaShares {
	q := quotaShares{at: now, group: group, tenantUsage: map[*Tenant]time.Duration{}}
	if group == "" {
		return q
	}
	for tenant := range tenants {
		q.tenantUsage[tenant] = t.version.cpuUsage(tenant.path(cpuacct))
	}
	if t.tops[cpu] == t.tops[cpuacct] {
		q.groupUsage = t.version.cpuUsage(group)
		return q
	}
	// Usage is counted in another hierarchy, which need not have that group. The worker's neighbours are left out.
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // fails only on a bad address
	q.groupUsage = t.version.cpuUsage(t.tops[cpuacct]) + time.Duration(own.Utime.Nano()+own.Stime.Nano())
	return q
}

// level is coresPerWeight for what was used since the last round, under a quota of some cores.
func (q quotaShares) level(last quotaShares, weights map[*Tenant]float64, cores float64) float64 {
	elapsed := float64(q.at.Sub(last.at))
	others := float64(q.groupUsage-last.groupUsage) / elapsed
	var demands []demand
	for tenant, weight := range weights {
		if used := float64(q.tenantUsage[tenant]-last.tenantUsage[tenant]) / elapsed; used > 0 {
			demands = append(demands, demand{max(used*demandGrowth, tenant.sampleRunnable()), weight})
			others -= used
		}
	}
	// The worker and its neighbours spend the quota too. Yielding all that they take would let them take it all.
	return coresPerWeight(demands, max(cores-others, cores/2))
}

// sampleRunnable returns a moving average of how many of a tenant's threads want a core. What it has used says nothing
// of that while a quota holds it back.
func (t *Tenant) sampleRunnable() float64 {
	t.tree.mu.Lock()
	sandboxes := slices.Collect(maps.Keys(t.sandboxes))
	t.tree.mu.Unlock()
	var threads int
	for _, s := range sandboxes {
		// Counting costs more than this, and most sandboxes sleep.
		if used := s.Used(); used != s.cpuAtSample {
			s.cpuAtSample = used
			threads += s.Runnable()
		}
	}
	t.runnable = (t.runnable + float64(threads)) / 2
	return t.runnable
}

func (t *Tree) tenantWeights() map[*Tenant]float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	weights := make(map[*Tenant]float64, len(t.tenants))
	for _, tenant := range t.tenants {
		weights[tenant] = tenant.weight
	}
	return weights
}

func (v *version) cpuUsage(group string) time.Duration {
	units, _ := readNumber(filepath.Join(group, v.usage), v.usageKey) // a group that is gone uses none
	return time.Duration(units) * v.usageUnit
}

// limitCPU sets a tenant's quota, unless it is nearly that already: each write also refills the current period.
func (t *Tenant) limitCPU(cores float64) error {
	quota, text := int64(0), t.tree.version.noQuota
	if !math.IsInf(cores, 1) {
		quota = max(int64(math.Round(cores*quotaPeriod)), leastQuota)
		text = strconv.FormatInt(quota, 10)
	}
	if off := quota - t.cpuQuota; max(off, -off) <= quota/32 {
		return nil
	}
	if err := write(t.path(cpu, t.tree.version.quota), text); err != nil {
		return err
	}
	t.cpuQuota = quota
	return nil
}
