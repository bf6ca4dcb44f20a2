package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
)

type placedStatus struct {
	Nodes  []struct{ Name, Zone string }
	Shards []struct {
		Replicas []struct{ Node, State string }
	}
}

// shardsInZones counts the shards that are at rest with their replicas in this many zones.
func (c *cluster) shardsInZones(zones int) (count int) {
	status, zoneOf := decode[placedStatus](c.t, c.ok("status", "--json")), map[string]string{}
	for _, node := range status.Nodes {
		zoneOf[node.Name] = node.Zone
	}
	for _, shard := range status.Shards {
		seen := map[string]bool{}
		for _, replica := range shard.Replicas {
			seen[zoneOf[replica.Node]] = true
		}
		if len(shard.Replicas) == 3 && len(seen) == zones {
			count++
		}
	}
	return count
}

func TestDetachedRunsOutliveTheZoneOfTheirGatewayAndWorker(t *testing.T) {
	c := up(t, "--zones", "3", "--gateways", "2", "--workers", "1")
	gateways := c.withRole("gateway")
	at := c.goClient(gateways[0])
	_, err := at.Start(t.Context(), &api.RunSpec{Id: "detached", Command: []string{"sh", "-ec", restartingAgent}})
	c.must(err)
	keeps := func(gateway nodeStatus) bool { return c.metric(gateway, "branchyard_gateway_runs_kept") == 1 }
	if !keeps(gateways[1]) {
		t.Fatal("the run was acknowledged before another zone had its request")
	}
	c.awaitOutput("detached", "attempt 1")

	restarts := []struct {
		gateway nodeStatus
		flags   []string
	}{{gateways[1], []string{"--kill"}}, {gateways[0], nil}, {gateways[1], nil}}
	for _, restart := range restarts {
		name := restart.gateway.Name
		c.ok(append([]string{"node", "stop", name}, restart.flags...)...)
		c.ok("node", "start", name)
		eventually(t, name+" has the request again", func() bool { return keeps(restart.gateway) })
	}

	c.ok("node", "add", "worker")
	c.kill(c.withRole("gateway")[0], c.withRole("worker")[0], c.withRole("store")[0], c.withRole("sequencer")[0])
	c.startsAgain("detached")
}

func TestAClusterThatIsGivenZonesMovesItsShardsAndOutlivesOne(t *testing.T) {
	c := up(t, "--stores", "6", "--workers", "2")
	var files []string
	for i := range 100 {
		files = append(files, fmt.Sprintf("d%d/f", i), fmt.Sprintf("%2000d", i))
	}
	c.put(files...)
	c.ok("up", "--zones", "3")
	eventually(t, "every shard is in three zones", func() bool { return c.shardsInZones(3) == 12 })

	var lost []string
	for _, node := range decode[placedStatus](t, c.ok("status", "--json")).Nodes {
		if node.Zone == "zone-1" {
			c.ok("node", "stop", "--kill", node.Name)
			lost = append(lost, node.Name)
		}
	}
	if want := []string{"sequencer-1", "store-1", "store-4", "gateway-1", "worker-1"}; !slices.Equal(lost, want) {
		t.Fatalf("zone-1 had %v, want %v", lost, want)
	}
	c.sh(`for i in $(seq 0 99); do test $(cat d$i/f) = $i; seq 1000 > d$i/g; done`)
	c.ok("verify")
}
