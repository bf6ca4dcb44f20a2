package worker

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// An inline script burns CPU in turns of this length.
const burnTurn = 2 * time.Millisecond

// cpuShares divides the worker's CPU among tenants: by cgroup for sandboxes, and by a fair gate for inline scripts.
type cpuShares struct {
	groups *cgroup.Tree
	gate   *fairqueue.Gate
	fifo   bool

	mu     sync.Mutex
	burned map[string]time.Duration
}

func newCPUShares(groups *cgroup.Tree, fifo bool) *cpuShares {
	// One thread stays free of burning, for heartbeats and commits.
	gate := fairqueue.NewGate(max(1, goruntime.Cores-1), fairqueue.Options{FIFO: fifo, PerTenant: math.MaxInt})
	return &cpuShares{groups: groups, gate: gate, fifo: fifo, burned: map[string]time.Duration{}}
}

// use returns the CPU time that each tenant has used here.
func (c *cpuShares) use() (use []*pb.TenantUse) {
	totals := map[string]time.Duration{}
	maps.Copy(totals, c.groups.Usage())
	c.mu.Lock()
	for tenant, burned := range c.burned {
		totals[tenant] += burned
	}
	c.mu.Unlock()
	for _, tenant := range slices.Sorted(maps.Keys(totals)) {
		use = append(use, &pb.TenantUse{Tenant: tenant, CpuUs: uint64(totals[tenant].Microseconds())})
	}
	return use
}

// used returns one tenant's part of use.
func (c *cpuShares) used(tenant string) time.Duration {
	inSandboxes := c.groups.Used(tenant)
	c.mu.Lock()
	defer c.mu.Unlock()
	return inSandboxes + c.burned[tenant]
}

// inlineClock is the clock of an inline script.
type inlineClock struct {
	script.RealClock
	shares    *cpuShares
	tenant    string
	admission *admission.Ticket
}

func (c inlineClock) Sleep(d time.Duration) error {
	c.admission.Idle()
	defer c.admission.Busy()
	return c.RealClock.Sleep(d)
}

func (c inlineClock) Burn(d time.Duration) error {
	if d > burnTurn {
		c.admission.Computing(1)
		defer c.admission.Computing(0)
	}
	for ; d > 0; d -= burnTurn {
		turn := min(d, burnTurn)
		if err := c.shares.gate.Acquire(c.Context, c.tenant, uint64(turn.Microseconds())); err != nil {
			return err
		}
		err := c.RealClock.Burn(turn)
		c.shares.gate.Release()
		if err != nil {
			return err
		}
		c.admission.Computed(turn)
		c.shares.mu.Lock()
		c.shares.burned[c.tenant] += turn
		c.shares.mu.Unlock()
	}
	return nil
}

// follow keeps the tenants' weights up to date with the configuration.
func (w *worker) follow(ctx context.Context) {
	for {
		changed := w.link.Changed()
		settings, _ := w.sequencer.Settings(ctx, 0) // it does not wait, so it cannot fail
		for name, tenant := range settings.Tenants {
			w.admission.SetWeight(name, tenant.Weight)
			if !w.cpu.fifo {
				w.cpu.gate.SetWeight(name, tenant.Weight)
				w.searches.Pages.SetWeight(name, tenant.Weight)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// shareCPU gives the kernel the weights that admission asks for.
func (w *worker) shareCPU() {
	w.admission.SetWorkloads(w.link.TakeWorkloads())
	for _, change := range w.admission.ShareCPU(w.cpu.used) {
		if err := w.cpu.groups.SetWeight(change.Tenant, change.Weight); err != nil {
			w.node.Log.Warn("cannot set a tenant's CPU weight", "tenant", change.Tenant, "error", err)
		}
	}
}
