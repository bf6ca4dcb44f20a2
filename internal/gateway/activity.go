package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	activityWindow = workerapi.LatencyWindow
	useInterval    = 2 * time.Second
	// latencyWorkers is how many workers stand for all. Each tenant's runs are spread over them.
	latencyWorkers = 32
)

// A useSample is the tenants' running totals at one time.
type useSample struct {
	at      time.Time
	tenants map[string]*pb.TenantUse
	leader  string
	// A new leader counts CPU and refusals afresh. Its totals have settled once it gave the sample before too.
	settled bool
}

// usage holds the last activityWindow's samples, oldest first. They are taken unasked, so that a first look has rates too.
type usage struct {
	mutex   sync.Mutex
	samples []useSample
}

// with returns the samples of the window that ends in a new one, and remembers them if keep is set.
func (u *usage) with(sample useSample, keep bool) []useSample {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	sample.settled = len(u.samples) == 0 || u.samples[len(u.samples)-1].leader == sample.leader
	recent := slices.DeleteFunc(append(slices.Clone(u.samples), sample), func(s useSample) bool {
		return sample.at.Sub(s.at) > activityWindow+useInterval/2 || s.at.After(sample.at)
	})
	if keep {
		u.samples = recent
	}
	return recent
}

func (g *gateway) sampleUse(ctx context.Context) (useSample, error) {
	inspected, err := g.inspect(ctx, "", &pb.Inspect{UseOnly: true})
	sample := useSample{at: time.Now(), tenants: map[string]*pb.TenantUse{}, leader: g.link.Leader()}
	for _, use := range inspected.GetUse() {
		sample.tenants[use.Tenant] = use
	}
	return sample, err
}

func (g *gateway) followUse(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, useInterval) {
		if sample, err := g.sampleUse(ctx); err == nil {
			g.usage.with(sample, true)
		}
	}
}

func (g *gateway) GetActivity(ctx context.Context, _ *api.Empty) (*api.Activity, error) {
	who := callerOf(ctx)
	sample, err := g.sampleUse(ctx)
	if err != nil {
		return nil, err
	}
	activity := activityOf(g.usage.with(sample, false), who.roster.config.Tenants, who.owns)
	request := &pb.GetLatencies{}
	if !who.operator {
		request.Tenant = who.tenant
	}
	counts := g.commitLatencies(ctx, request)
	activity.CommitP50Us, activity.CommitP99Us = quantile(counts, 0.5), quantile(counts, 0.99)
	return activity, nil
}

// activityOf takes shares of what all tenants did, and reports those that are shown.
func activityOf(samples []useSample, tenants []*api.Tenant, shown func(tenant string) bool) *api.Activity {
	growth := func(from, to uint64) uint64 { return to - min(from, to) }
	activity := &api.Activity{SpanMs: uint32(samples[len(samples)-1].at.Sub(samples[0].at).Milliseconds())}
	for i, sample := range samples[1:] {
		activity.Steps = append(activity.Steps, &api.ActivityStep{SpanMs: uint32(sample.at.Sub(samples[i].at).Milliseconds())})
	}
	var cost, cpu, weight float64
	for _, tenant := range tenants {
		did, worked := &api.TenantActivity{Name: tenant.Name}, false
		for i, sample := range samples[1:] {
			from, to := samples[i].tenants[tenant.Name], sample.tenants[tenant.Name]
			commits := growth(from.GetCommits(), to.GetCommits())
			did.Commits, did.CommitShare = did.Commits+commits, did.CommitShare+float64(growth(from.GetCommitCost(), to.GetCommitCost()))
			if samples[i].settled && sample.settled {
				did.Refused, did.CpuShare = did.Refused+growth(from.GetRefused(), to.GetRefused()), did.CpuShare+float64(growth(from.GetCpuUs(), to.GetCpuUs()))
			}
			if worked = worked || to.GetLiveRuns() > 0; shown(tenant.Name) {
				activity.Steps[i].Commits += commits
			}
		}
		// A sandbox that waits in the pool takes a little CPU too, and under a thousandth of a core is no work.
		if worked || did.Commits+did.Refused > 0 || did.CpuShare > float64(activity.SpanMs) {
			did.Entitlement = float64(max(tenant.Weight, 1))
		}
		if cost, cpu, weight = cost+did.CommitShare, cpu+did.CpuShare, weight+did.Entitlement; shown(tenant.Name) {
			activity.Tenants = append(activity.Tenants, did)
		}
	}
	for _, did := range activity.Tenants {
		did.CommitShare, did.CpuShare, did.Entitlement = did.CommitShare/max(1, cost), did.CpuShare/max(1, cpu), did.Entitlement/max(1, weight)
	}
	return activity
}

// commitLatencies adds up the workers' histograms. It leaves out silent workers.
func (g *gateway) commitLatencies(ctx context.Context, request *pb.GetLatencies) map[uint64]uint64 {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	workers := slices.DeleteFunc(slices.Clone(g.link.Config().Nodes), func(n *pb.Node) bool { return n.Role != identity.Worker || n.Lost })
	asked := min(len(workers), latencyWorkers)
	replies := make(chan *pb.Latencies, asked)
	for i := range asked {
		go func() {
			reply, _ := workerapi.Latencies.Call(ctx, g.node.Peers.To(workers[i*len(workers)/asked].Address), request)
			replies <- reply
		}()
	}
	counts := map[uint64]uint64{}
	for range asked {
		for us, count := range (<-replies).GetCounts() {
			counts[us] += count
		}
	}
	return counts
}

// quantile returns nil for an empty histogram.
func quantile(counts map[uint64]uint64, q float64) *uint64 {
	var total, below uint64
	for _, count := range counts {
		total += count
	}
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		if below += counts[value]; float64(below) >= q*float64(total) {
			return &value
		}
	}
	return nil
}
