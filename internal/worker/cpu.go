package worker

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/admit"
	"github.com/branchyard/branchyard/internal/cgroup"
	"github.com/branchyard/branchyard/internal/fair"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/script"
)

const (
	// An inline script burns CPU in turns of this length.
	burnTurn = 2 * time.Millisecond
	// balanceInterval is how often local weights are corrected.
	balanceInterval = time.Second
	// A local weight is at most this many times its tenant's weight, and at least that fraction of it.
	maxCorrection = 4
	// One step changes it by this ratio at most, since a fault can make one second's totals very uneven.
	maxStep = 1.3
	// A tenant that has used nothing in idleSteps of a busy cluster has this correction when it comes back.
	headStart, idleSteps = 1.5, 5
)

// cpuShares divides the worker's CPU among tenants: by cgroup for sandboxes, and by a fair gate for inline scripts.
type cpuShares struct {
	groups *cgroup.Tree
	gate   *fair.Gate
	fifo   bool

	mu     sync.Mutex
	burned map[string]time.Duration
}

func newCPUShares(groups *cgroup.Tree, fifo bool) *cpuShares {
	// One thread stays free of burning, for heartbeats and commits.
	gate := fair.NewGate(max(1, runtime.GOMAXPROCS(0)-1), fair.Options{FIFO: fifo, PerTenant: 2 * inlineSlots})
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
	admission *admit.Ticket
}

func (c inlineClock) Sleep(d time.Duration) error {
	c.admission.Idle()
	defer c.admission.Busy()
	return c.RealClock.Sleep(d)
}

func (c inlineClock) Burn(d time.Duration) error {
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
		c.admission.Charge(turn)
		c.shares.mu.Lock()
		c.shares.burned[c.tenant] += turn
		c.shares.mu.Unlock()
	}
	return nil
}

// A balancer corrects local CPU weights from the cluster's totals.
//
// Equal weights on each worker are fair across the cluster only if every tenant's runs are spread evenly.
// A tenant that runs on few workers gets less than its share, so there it is given more weight.
// The correction moves in small steps, since the totals are a heartbeat old and respond to it.
//
// A newcomer's first runs wait where no worker sees them, as at a gateway during an election. Its head start makes up for that.
type balancer struct {
	totals      map[string]uint64
	corrections map[string]float64
	idle        map[string]float64 // in steps, for the same tenants
	peak        float64            // the most CPU that the cluster has lately used in a step
}

func (b *balancer) correction(tenant string) float64 { return cmp.Or(b.corrections[tenant], headStart) }

// step takes the cluster's running totals, and corrects each tenant by its use since the last step.
func (b *balancer) step(use []*pb.TenantUse, tenants map[string]*api.Tenant) {
	totals, recent := make(map[string]uint64, len(use)), map[string]float64{}
	var sum, usual float64
	for _, u := range use {
		totals[u.Tenant] = u.CpuUs
		if before, known := b.totals[u.Tenant]; known && u.CpuUs > before {
			used := float64(u.CpuUs - before)
			recent[u.Tenant] = used / float64(max(1, tenants[u.Tenant].GetWeight()))
			sum, usual = sum+used, usual+used*recent[u.Tenant]
		}
	}
	// A step in which little ran, as in an outage, says as little.
	b.peak = max(sum, 0.95*b.peak)
	corrections, idle := make(map[string]float64, len(recent)), map[string]float64{}
	// Part of the old correction fades at each step, so being idle earns little credit.
	faded := func(tenant string) float64 { return math.Pow(b.correction(tenant), 0.8) }
	for tenant := range b.corrections {
		if steps := b.idle[tenant] + sum/max(b.peak, 1); recent[tenant] == 0 && steps < idleSteps {
			corrections[tenant], idle[tenant] = faded(tenant), steps
		}
	}
	for tenant, used := range recent {
		// Tenants count towards the usual level by their use, so one that wants little does not pull the rest down.
		change := math.Pow(within(math.Sqrt(usual/sum/used), maxStep), sum/b.peak)
		corrections[tenant] = within(faded(tenant)*change, maxCorrection)
	}
	b.totals, b.corrections, b.idle = totals, corrections, idle
}

func within(ratio, most float64) float64 { return min(max(ratio, 1/most), most) }

// follow keeps the worker's weights up to date with the configuration and with the cluster's use of CPU.
func (w *worker) follow(ctx context.Context) {
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	var balance balancer
	applied := map[string]float64{}
	for {
		changed := w.link.Changed()
		settings, _ := w.sequencer.Settings(ctx, 0) // it does not wait, so it cannot fail
		for name, tenant := range settings.Tenants {
			w.admission.SetWeight(name, tenant.Weight)
			w.sandboxes.setWeight(name, tenant.Weight)
			w.inline.setWeight(name, tenant.Weight)
			weight := float64(max(1, tenant.Weight)) * balance.correction(name)
			if applied[name] == weight || w.cpu.fifo {
				continue
			}
			applied[name] = weight
			w.cpu.gate.SetWeight(name, uint32(weight*16))
			if err := w.cpu.groups.SetWeight(name, weight); err != nil {
				w.node.Log.Warn("cannot set a tenant's CPU weight", "tenant", name, "error", err)
			}
		}
		select {
		case <-changed:
		case <-ticker.C:
			balance.step(w.link.Use(), settings.Tenants)
		case <-ctx.Done():
			return
		}
	}
}
