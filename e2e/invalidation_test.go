package e2e

import (
	"fmt"
	"testing"
)

func TestADoomedAttemptIsToldByItsGateway(t *testing.T) {
	c := up(t, "--gateways", "1")
	c.put("file", "0\n")
	gateway := c.withRole("gateway")[0]
	c.ok("run", "--detach", "--id", "reader", "--", "sh", "-c", `read n <file; echo saw $n; [ $n = 2 ] || exec sleep 600`)
	for n := range 2 {
		c.awaitOutput("reader", fmt.Sprint("saw ", n))
		c.sh(fmt.Sprint("echo ", n+1, " >file"))
		eventually(t, "the gateway tells the attempt", func() bool { return c.metric(gateway, "branchyard_gateway_invalidations_total") > 0 })
		c.awaitOutput("reader", fmt.Sprint("saw ", n+1))
		if n == 0 { // the next gateway knows nothing, and counts from zero
			c.kill(gateway)
			c.ok("node", "start", gateway.Name)
		}
	}
	if got := c.receipt("reader"); got.Outcome != "committed" || got.ConflictAborts != 2 {
		t.Fatalf("the reader ended as %v", got)
	}
}
