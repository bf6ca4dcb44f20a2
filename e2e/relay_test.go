package e2e

import "testing"

func TestManyWorkersReachTheLeaderThroughGateways(t *testing.T) {
	c := newCluster(t)
	c.ok("up", "--workers", "17")
	relays := func(gateways ...nodeStatus) {
		t.Helper()
		eventually(t, "gateways relay twenty heartbeats", func() bool {
			calls := 0.0
			for _, gateway := range gateways {
				calls += c.metric(gateway, "branchyard_gateway_relayed_total")
			}
			return calls >= 20
		})
	}
	gateways := c.withRole("gateway")
	relays(gateways...)

	held := newGate()
	c.ok("run", "--detach", "--id", "held", "--", "sh", "-c", held.script()+"; echo landed > file")
	held.await(t)
	c.kill(gateways[0], c.leader())
	relays(gateways[1])
	c.sh("echo landed > other")
	held.open(t)
	eventually(t, "the run that was live lands", func() bool { return c.try("cat", "file").stdout == "landed\n" })

	c.ok("node", "start", gateways[0].Name)
	relays(gateways[0])
}
