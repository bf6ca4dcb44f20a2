package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

// The flood's agents spin for longer than their time limit, so they commit only if most of that time did not count.
func TestAnOutageThrottlesAFloodAndStopsItsTimeLimits(t *testing.T) {
	needCgroups(t)
	c := up(t, "--workers", "1", "--gateways", "1", "--slots", "6")
	const runs, floodLength = 6, 16 * time.Second
	spin := func(tenant string, length time.Duration) {
		c.ok("tenant", "set", tenant)
		var group sync.WaitGroup
		for i := range runs {
			group.Go(func() {
				id := fmt.Sprint(tenant, i)
				c.ok("run", "--detach", "--tenant", tenant, "--id", id, "--timeout", "12s", "--", "sh", "-c",
					fmt.Sprintf("echo ready; timeout %v sh -c 'while :; do :; done'; true", length.Seconds()))
				c.awaitOutput(id, "ready")
			})
		}
		group.Wait()
	}
	spin("steady", 3*time.Second)
	spin("flood", floodLength)
	c.ok("run", "--detach", "--tenant", "flood", "--", "true") // it waits for a slot, so the worker is saturated
	c.ok("node", "stop", "--kill", "gateway-1")
	time.Sleep(floodLength)
	c.ok("node", "start", "gateway-1")
	for i := range runs {
		if receipt := c.receipt(fmt.Sprint("flood", i)); receipt.Outcome != api.Committed {
			t.Errorf("got %v", receipt)
		}
	}
}
