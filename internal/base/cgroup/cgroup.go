// Package cgroup shares CPU and memory among tenants, and limits sandboxes' memory and processes.
//
// It works with both versions of Linux control groups, and only beneath the worker's own group:
//
//	<the worker's group>/branchyard-<random>/tenant-<name>/sandbox-<number>
//
// A tenant's group carries its CPU weight, and a sandbox's group its limits.
package cgroup

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// Tree is the groups beneath the worker's own cgroup. It is safe for concurrent use.
// The zero Tree makes no groups, and counts only the CPU that is charged to it.
type Tree struct {
	version *version
	// tops holds the tree's top folder for each controller. Controllers may share one.
	tops  map[string]string
	locks []*os.File
	// openTops has each controller's top folder open. It is one of the locks.
	openTops map[string]*os.File
	// census is nil under version 2, and on a kernel without taskstats.
	census *census
	// cpuList is the result of ownCPUList.
	cpuList string
	// tenantTasks bounds the threads of all of one tenant's sandboxes.
	tenantTasks uint64

	memoryBytes  uint64
	memoryBounds []bound
	meminfo      string
	// appliedBytes is the limit on all sandboxes that the kernel has taken, or zero.
	appliedBytes uint64
	quota        quotaShares
	// limited is whether any tenant may have a memory limit. Only ShareMemory uses it.
	limited   bool
	freeBytes atomic.Int64
	roomBytes int64
	trimIdle  func(keptBytes int64)
	// trimmedAt is the most that has been free since the last trim.
	trimmedAt int64

	usage     treeUsage
	sandboxes atomic.Uint64
	// making is held while groups are made, and taken before mu. The kernel makes one at a time on the whole machine, so
	// more would only hold threads, and queue ahead of the sandboxes that are joining theirs.
	making  sync.Mutex
	mu      sync.Mutex
	tenants map[string]*Tenant
	// weights has the CPU weights of the tenants that have no group yet.
	weights map[string]float64
	// halvings is how often every weight is halved to fit the kernel's range.
	halvings int
}

// Tenant is one tenant's group.
type Tenant struct {
	tree         *Tree
	name, folder string
	weight       float64
	usage        tenantUsage
	// sandboxes has those that can be evicted, and is guarded by the tree's mutex.
	sandboxes   map[*Sandbox]struct{}
	memoryLimit int64
	// cpuQuota is in microseconds for each period. Zero is none.
	cpuQuota int64
	// runnable is sampleRunnable's.
	runnable float64
}

// Enabled reports whether the tree makes real groups.
func (t *Tree) Enabled() bool { return t.version != nil }

// Tops returns the folders that hold all of the tree's groups. Each is locked with flock until the tree is closed.
func (t *Tree) Tops() []string { return slices.Compact(slices.Sorted(maps.Values(t.tops))) }

// Tenant returns a tenant's group, and makes it on first use.
func (t *Tree) Tenant(name string) (*Tenant, error) {
	if tenant := t.find(name); tenant != nil {
		return tenant, nil
	}
	t.making.Lock()
	defer t.making.Unlock()
	if tenant := t.find(name); tenant != nil {
		return tenant, nil
	}
	tenant := &Tenant{tree: t, name: name, folder: FolderName(name), sandboxes: map[*Sandbox]struct{}{}, memoryLimit: unlimited}
	if t.Enabled() {
		if err := tenant.create(); err != nil {
			return nil, err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tenant.weight = cmp.Or(t.weights[name], 1)
	if t.tenants == nil {
		t.tenants = map[string]*Tenant{}
	}
	t.tenants[name] = tenant
	delete(t.weights, name)
	return tenant, t.applyWeights(tenant)
}

func (t *Tree) find(name string) *Tenant {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tenants[name]
}

func (t *Tenant) create() error {
	for _, controller := range controllers {
		if err := os.MkdirAll(t.path(controller), 0o755); err != nil {
			return err
		}
	}
	var err error
	if t.tree.version == &version2 {
		err = write(t.path(memory, subtreeControl), "+memory +pids")
	} else {
		// Groups inherit oom_kill_disable, under which a program at its limit would hang instead of dying.
		err = write(t.path(memory, version1.memoryEvents), "0")
	}
	return errors.Join(err, writeNumber(t.path(pids, pidsLimit), t.tree.tenantTasks))
}

// SetWeight sets a tenant's CPU weight, also while it runs. The default is 1. Only ratios matter. The kernel
// takes whole numbers, so it blurs those that are under a thousandth of the largest.
func (t *Tree) SetWeight(name string, weight float64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if tenant := t.tenants[name]; tenant != nil {
		tenant.weight = weight
		return t.applyWeights(tenant)
	}
	if t.weights == nil {
		t.weights = map[string]float64{}
	}
	t.weights[name] = weight
	return nil
}

// applyWeights gives the kernel a tenant's new weight, and all others too if that changes their scale.
func (t *Tree) applyWeights(tenant *Tenant) (err error) {
	if !t.Enabled() {
		return nil
	}
	halvings := halvingsFor(tenant.weight)
	if t.halvings > halvings {
		for _, other := range t.tenants {
			halvings = max(halvings, halvingsFor(other.weight))
		}
	}
	if halvings == t.halvings {
		return tenant.applyWeight()
	}
	t.halvings = halvings
	for _, other := range t.tenants {
		err = errors.Join(err, other.applyWeight())
	}
	return err
}

// maxWeight is the largest weight that both versions of cgroups take, relative to their default.
const maxWeight = 100

func halvingsFor(weight float64) (halvings int) {
	for ; weight > maxWeight; weight /= 2 {
		halvings++
	}
	return halvings
}

func (t *Tenant) applyWeight() error {
	version := t.tree.version
	scaled := math.Ldexp(t.weight, -t.tree.halvings) * version.defaultWeight
	return writeNumber(t.path(cpu, version.weight), uint64(max(scaled+0.5, 1))) // version 1 raises 1 to 2 itself
}

// Close removes the groups, which must hold no processes.
func (t *Tree) Close() error {
	t.mu.Lock()
	for _, tenant := range t.tenants {
		tenant.usage.gauge.close()
	}
	t.usage.gauge.close()
	t.mu.Unlock()
	var err error
	for _, lock := range t.locks {
		err = errors.Join(err, removeGroups(lock.Name()), lock.Close())
	}
	if t.locks = nil; t.census != nil {
		err = errors.Join(err, t.census.close())
	}
	return err
}

func (t *Tenant) path(controller string, names ...string) string {
	return filepath.Join(t.tree.tops[controller], t.folder, filepath.Join(names...))
}

// FolderName returns a file name that stands for one tenant only, whatever its name holds.
func FolderName(tenant string) string {
	const longest = 128
	name := url.PathEscape(tenant)
	if len(name) > longest {
		name = fmt.Sprintf("%s-%x", name[:longest], sha256.Sum256([]byte(tenant)))
	}
	return "tenant-" + name
}
