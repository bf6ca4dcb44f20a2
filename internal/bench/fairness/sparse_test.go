package fairness

import (
	"slices"
	"testing"
	"time"
)

// A tenant may lack one unit, and not one commit. So with few commits, one that a window's end cuts off makes it short.
func TestACommitOfSeveralUnitsThatJustMissesAWindowCounts(t *testing.T) {
	for _, c := range []struct {
		size  float64
		delay time.Duration
		short int
	}{
		{size: 3, delay: 150 * time.Millisecond, short: 1},
		{size: 3, delay: 50 * time.Millisecond},
		{size: 1, delay: 150 * time.Millisecond},
	} {
		land := func(tenant int, own time.Duration) *Run {
			return &Run{Tenant: tenant, Own: own, Ended: own + c.delay, Size: c.size}
		}
		runs := []*Run{land(0, 2*time.Second), land(0, 9880*time.Millisecond)}
		for range 4 {
			runs = append(runs, land(1, 9800*time.Millisecond))
		}
		verdict := Judge(&Trial{
			Tenants:  []Tenant{{Name: "few", Weight: 1}, {Name: "other", Weight: 1}},
			Duration: Window, Runs: slices.Values(runs),
		})
		if verdict.ShortWindows != c.short {
			t.Errorf("commits of %v units, each %v late: %v; want %d short", c.size, c.delay, verdict, c.short)
		}
	}
}
