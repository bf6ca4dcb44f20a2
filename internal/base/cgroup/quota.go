package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Sharing a CPU quota
//
// The kernel applies weights only among threads that wait for the same core. Under a quota cores are idle, and the quota
// goes to whoever has the most threads. So while several tenants spend a quota, each gets a quota of its own, by
// weighted max-min fairness. This needs version 2. See journal/outer-limits.md.

const (
	// demandGrowth is how much more CPU than in the last round a tenant is assumed to want.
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

// quotaAbove returns the version 2 group above this one that has the lowest CPU quota, if any has one.
func quotaAbove(group string) (lowest string, cores float64) {
	for cores = math.Inf(1); group != "/"; {
		group = filepath.Dir(group)
		// A group with no quota says "max", and a folder that is no group has no such file.
		content, _ := os.ReadFile(filepath.Join(group, version2.quota))
		var quota, period float64
		if _, err := fmt.Sscan(string(content), &quota, &period); err == nil && quota/period < cores {
			lowest, cores = group, quota/period
		}
	}
	return lowest, cores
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
	if t.version != &version2 {
		return nil
	}
	group, cores := quotaAbove(t.tops[cpu])
	if group == "" && t.quota.group == "" {
		return nil
	}
	weights := t.tenantWeights()
	last := t.quota
	t.quota = quotaShares{at: now, group: group, tenantUsage: map[*Tenant]time.Duration{}}
	if group != "" {
		t.quota.groupUsage = cpuUsage(group)
		for tenant := range weights {
			t.quota.tenantUsage[tenant] = cpuUsage(tenant.path(cpu))
		}
	}
	level := math.Inf(1)
	if group == last.group {
		level = t.quota.level(last, weights, cores)
	}
	for tenant, weight := range weights {
		err = errors.Join(err, tenant.limitCPU(level*weight))
	}
	return err
}

// level is coresPerWeight for what was used since the last round, under a quota of some cores.
func (q quotaShares) level(last quotaShares, weights map[*Tenant]float64, cores float64) float64 {
	elapsed := float64(q.at.Sub(last.at))
	others := float64(q.groupUsage-last.groupUsage) / elapsed
	var demands []demand
	for tenant, weight := range weights {
		if used := float64(q.tenantUsage[tenant]-last.tenantUsage[tenant]) / elapsed; used > 0 {
			demands = append(demands, demand{used * demandGrowth, weight})
			others -= used
		}
	}
	// The worker and its neighbours spend the quota too. Yielding all that they take would let them take it all.
	return coresPerWeight(demands, max(cores-others, cores/2))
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

func cpuUsage(group string) time.Duration {
	units, _ := readNumber(filepath.Join(group, version2.usage), version2.usageKey) // a group that is gone uses none
	return time.Duration(units) * version2.usageUnit
}

// limitCPU sets a tenant's quota, unless it is nearly that already: each write also refills the current period.
func (t *Tenant) limitCPU(cores float64) error {
	quota, text := int64(0), "max"
	if !math.IsInf(cores, 1) {
		quota = max(int64(math.Round(cores*quotaPeriod)), leastQuota)
		text = strconv.FormatInt(quota, 10)
	}
	if off := quota - t.cpuQuota; max(off, -off) <= quota/32 {
		return nil
	}
	if err := write(t.path(cpu, version2.quota), text); err != nil {
		return err
	}
	t.cpuQuota = quota
	return nil
}
