package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// misroute has a node, from its next start, send what is meant for some others to a socket that never answers.
func (c *cluster) misroute(node string, others ...string) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { silent.Close() })
	folder := &identity.Cluster{Dir: c.dir}
	err = folder.Edit(func() error {
		if folder.Routes == nil {
			folder.Routes = map[string]map[string]string{}
		}
		folder.Routes[node] = map[string]string{}
		for _, member := range folder.Members {
			if slices.Contains(others, member.Name) {
				folder.Routes[node][member.Address] = silent.Addr().String()
			}
		}
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) page(node nodeStatus, path string) string {
	response, err := http.Get("http://" + node.HTTPAddress + path)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // a part fails the comparison
	return fmt.Sprint(response.Status, "\n", string(body))
}

func (c *cluster) awaitStalled(name, reason string) {
	var node nodeStatus
	eventually(c.t, name+" is stalled", func() bool {
		nodes := c.nodes()
		node = nodes[slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Name == name })]
		return node.State == "stalled"
	})
	contains(c.t, c.page(node, "/healthz"), "503", reason)
	contains(c.t, c.page(node, "/metrics"), "branchyard_node_stalled 1")
}

func TestAStoreThatCannotCopyAndAWorkerThatCannotStageAreNamedAndPassedOver(t *testing.T) {
	c := up(t, "--sequencers", "1", "--gateways", "1")
	const write = `for i in $(seq 60); do mkdir -p d$i; head -c 4096 /dev/urandom > d$i/f; done`
	c.sh(write)
	c.misroute("worker-2", "store-1", "store-2")
	c.misroute("store-4", "store-1", "store-2", "store-3")
	c.ok("node", "stop", "worker-2")
	c.ok("node", "start", "worker-2")
	adding := c.command(t.Context(), "node", "add", "store")
	if err := adding.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = adding.Wait() }) // it may be killed while it waits for the store to serve

	c.awaitStalled("worker-2", "it cannot reach a majority")
	c.awaitStalled("store-4", "its copy of a shard does not advance")
	for range 6 {
		if receipt := c.run(write); receipt.Outcome != "committed" || receipt.Worker != "worker-1" {
			t.Fatalf("a run ended as %v", receipt)
		}
	}
}
