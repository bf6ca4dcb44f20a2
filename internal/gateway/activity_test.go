package gateway

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestActivityCoversTheLastMinuteAndTheWholeCluster(t *testing.T) {
	var u usage
	var samples []useSample
	for second := uint64(0); second <= 600; second += 2 {
		leader, cpu := "one", second
		if second >= 580 { // its first totals are partial
			leader, cpu = "two", min(second, (second-580)*1000)
		}
		samples = u.with(useSample{at: time.Unix(int64(second), 0), leader: leader, tenants: map[string]*pb.TenantUse{
			"small": {Commits: second, CommitCost: second, CpuUs: cpu},
			"large": {Commits: 99 * second, CommitCost: 99 * second, CpuUs: 3 * second},
			"past":  {Commits: min(second, 100), CommitCost: min(second, 100)},
		}}, true)
	}
	tenants := []*api.Tenant{{Name: "small"}, {Name: "large", Weight: 4}, {Name: "past", Weight: 50}}
	activity := activityOf(samples, tenants, func(name string) bool { return name == "small" })
	want := &api.TenantActivity{Name: "small", Commits: 60, CommitShare: 0.01, CpuShare: 0.25, Entitlement: 0.2}
	if len(activity.Tenants) != 1 || activity.Tenants[0].String() != want.String() || activity.SpanMs != 60_000 || activity.Steps[0].Commits != 2 {
		t.Errorf("got %v, want %v", activity, want)
	}
}

func TestAPooledSandboxDoesNotEntitleAnIdleTenant(t *testing.T) {
	samples := []useSample{
		{at: time.Unix(0, 0), settled: true},
		{at: time.Unix(60, 0), settled: true, tenants: map[string]*pb.TenantUse{"busy": {Commits: 1}, "idle": {CpuUs: 1000}}},
	}
	activity := activityOf(samples, []*api.Tenant{{Name: "busy"}, {Name: "idle"}}, func(string) bool { return true })
	if got := activity.Tenants[0].Entitlement; got != 1 {
		t.Errorf("the only tenant with work is entitled to %v", got)
	}
}
