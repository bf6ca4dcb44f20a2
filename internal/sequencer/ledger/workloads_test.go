package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The flood is on ten workers. The others are on one each, where they do as much work as it does.
func TestWorkersLearnHowTenantsCompareInTheWholeCluster(t *testing.T) {
	tenants := map[string]*tenant{
		"flood": {Tenant: &api.Tenant{Name: "flood", Weight: 2}, number: 0},
		"light": {Tenant: &api.Tenant{Name: "light", Weight: 1}, number: 1},
		"heavy": {Tenant: &api.Tenant{Name: "heavy", Weight: 8}, number: 2},
	}
	var w workloads
	report := func(clock time.Duration, names ...string) *pb.Workloads {
		var demands []*pb.Demand
		for _, name := range names {
			demands = append(demands, &pb.Demand{Tenant: name, WorkUs: 1000})
		}
		return w.hear(demands, tenants, clock)
	}
	for step := range time.Duration(5) {
		for range 9 {
			report(step*workloadStep, "flood")
		}
		got := report(step*workloadStep, "flood", "light", "heavy", "unknown")
		if step == 0 {
			if got != nil {
				t.Errorf("a new leader said %v", got)
			}
			continue
		}
		listed := slices.Equal(got.GetTenants(), []string{"flood", "light"})
		if !listed || got.Ratios[0] != 1 || math.Abs(float64(got.Ratios[1])-12/(10*5+1+0.125)) > 1e-6 {
			t.Errorf("at step %d it said %v", step, got)
		}
	}
}
