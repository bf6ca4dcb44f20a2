package cgroup

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Reading CPU time
//
// Admission asks for every tenant's CPU time 20 times a second, and most of them have only sleepers. The top group's
// time is the sum of the tenants', so one read shows how much of it no tenant's last reading accounts for. The tenants that
// were lately busy are read each time, and the others only once that remainder is large.

const (
	// unaccountedCPU is the most by which Used may be behind, for all tenants together.
	unaccountedCPU = 20 * time.Millisecond
	// usageLasts lets one reading serve a round of calls to Used.
	usageLasts = 5 * time.Millisecond
)

// treeUsage is the top group's CPU time.
type treeUsage struct {
	mutex sync.Mutex
	gauge gauge
	read  time.Time
}

// tenantUsage is a tenant's CPU time.
type tenantUsage struct {
	gauge gauge
	// last is the latest reading, and step is how far that was from the one before.
	last, step atomic.Int64
	// ran is set if one of its commands has started or ended since.
	ran atomic.Bool
	// charged was used outside its group.
	charged atomic.Int64
	// These count its sandboxes' groups.
	made, removed atomic.Int64
}

// vacant reports whether all of the tenant's sandboxes have gone.
func (u *tenantUsage) vacant() bool {
	removed := u.removed.Load()
	return removed > 0 && removed == u.made.Load()
}

// Usage returns the CPU that each tenant has used since the tree was made, live commands included.
func (t *Tree) Usage() map[string]time.Duration {
	t.refreshUsage(0)
	usage := map[string]time.Duration{}
	for _, tenant := range t.allTenants() {
		usage[tenant.name] = tenant.usage.total()
	}
	return usage
}

// Used returns one tenant's part of Usage, or zero.
func (t *Tree) Used(name string) time.Duration {
	t.refreshUsage(usageLasts)
	t.mu.Lock()
	defer t.mu.Unlock()
	if tenant := t.tenants[name]; tenant != nil {
		return tenant.usage.total()
	}
	return 0
}

// Charge adds CPU that was used for the tenant outside its group.
func (t *Tenant) Charge(used time.Duration) { t.usage.charged.Add(int64(used)) }

// Ran says that one of the tenant's commands has started or ended, so its CPU time is worth reading.
func (t *Tenant) Ran() { t.usage.ran.Store(true) }

func (u *tenantUsage) total() time.Duration { return time.Duration(u.last.Load() + u.charged.Load()) }

func (t *Tree) allTenants() []*Tenant {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.AppendSeq(make([]*Tenant, 0, len(t.tenants)), maps.Values(t.tenants))
}

// refreshUsage does nothing if it was called within maxAge.
func (t *Tree) refreshUsage(maxAge time.Duration) {
	t.usage.mutex.Lock()
	defer t.usage.mutex.Unlock()
	if !t.Enabled() || time.Since(t.usage.read) < maxAge {
		return
	}
	t.usage.read = time.Now()
	unaccounted, err := t.readCPU(&t.usage.gauge, "")
	tenants := t.allTenants()
	for _, tenant := range tenants {
		unaccounted -= time.Duration(tenant.usage.last.Load())
	}
	unlikely := tenants[:0]
	for _, tenant := range tenants {
		if tenant.usage.ran.Swap(false) || time.Duration(tenant.usage.step.Load()) > unaccountedCPU {
			unaccounted -= tenant.readUsage()
		} else if !tenant.usage.vacant() {
			unlikely = append(unlikely, tenant)
		}
	}
	if err != nil || unaccounted > unaccountedCPU {
		for _, tenant := range unlikely {
			tenant.readUsage()
		}
	}
}

// readUsage returns how far the tenant's time has moved. A group that cannot be read keeps its last.
// Only a busy tenant's file stays open, so the cores bound how many do.
func (t *Tenant) readUsage() time.Duration {
	used, err := t.tree.readCPU(&t.usage.gauge, t.folder)
	if err != nil {
		t.usage.gauge.close()
		return 0
	}
	step := int64(used) - t.usage.last.Swap(int64(used))
	if t.usage.step.Store(step); time.Duration(step) <= unaccountedCPU {
		t.usage.gauge.close()
	}
	return time.Duration(step)
}

func (t *Tree) readCPU(from *gauge, folder string) (time.Duration, error) {
	path := func() string { return filepath.Join(t.tops[cpuacct], folder, t.version.usage) }
	units, err := from.read(path, t.version.usageKey)
	return time.Duration(units) * t.version.usageUnit, err
}
