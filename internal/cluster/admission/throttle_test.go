package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

func TestAThrottleHoldsARefusedTenantToWhatItHasUnderWay(t *testing.T) {
	var runs Throttle
	now := time.Unix(1000, 0)
	admitted := func() (count int) {
		for count < 1000 && runs.Enter(now) == nil {
			count++
		}
		return count
	}
	if got := admitted(); got != 1000 {
		t.Fatalf("a tenant that no worker refused got %d runs in", got)
	}
	runs.Tighten(now, &api.Refusal{Quota: api.QuotaShare})
	for range 10 {
		runs.Leave()
	}
	if got := admitted(); got != 10 {
		t.Errorf("after 10 runs ended, %d got in", got)
	}
	if now = now.Add(throttleMemory / 2); admitted() == 0 {
		t.Error("the ceiling did not rise")
	}
	if now = now.Add(throttleMemory); admitted() != 1000 {
		t.Error("the ceiling was not forgotten")
	}
}

func TestRunsFromAnotherGatewayBringTheirPlaces(t *testing.T) {
	var throttle Throttle
	now := time.Now()
	throttle.Enter(now)
	throttle.Tighten(now, &api.Refusal{})
	throttle.Adopt()
	throttle.Adopt()
	if throttle.Readmit(now) == nil {
		t.Error("a new run passed the ceiling by claiming to be resent")
	}
	throttle.Leave()
	throttle.Leave()
	if throttle.Enter(now) != nil || throttle.Enter(now) == nil {
		t.Error("the adopted run did not leave exactly one place")
	}
}
