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

const (
	// An inline script burns CPU in turns of this length.
	burnTurn = 2 * time.Millisecond
	// CPU weights are kept to within one part in this many.
	weightSteps = 32
)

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
		c.admission.Computing(d)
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

// follow keeps the worker's weights up to date with the configuration, and with each tenant's lag across the cluster.
func (w *worker) follow(ctx context.Context) {
	ticker := time.NewTicker(fairqueue.Step)
	defer ticker.Stop()
	applied := map[string]float64{}
	for {
		changed := w.link.Changed()
		settings, _ := w.sequencer.Settings(ctx, 0) // it does not wait, so it cannot fail
		lag := admission.Lags(w.link.Use())
		for name, tenant := range settings.Tenants {
			weight := w.admission.SetShare(name, tenant.Weight, lag(name))
			if math.Abs(weight-applied[name]) < weight/weightSteps || w.cpu.fifo {
				continue
			}
			applied[name] = weight
			w.cpu.gate.SetWeight(name, uint32(weight*weightSteps))
			w.searches.Pages.SetWeight(name, uint32(weight*weightSteps))
			if err := w.cpu.groups.SetWeight(name, weight); err != nil {
				w.node.Log.Warn("cannot set a tenant's CPU weight", "tenant", name, "error", err)
			}
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
