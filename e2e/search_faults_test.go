package e2e

import "testing"

// A pause is not in the log, and a scan may lose its store half way.
func TestSearchesStayCurrentWhileNodesFail(t *testing.T) {
	c := up(t, "--workers", "2")
	searchAmidChurn(c, func() {
		for _, victim := range []func() nodeStatus{c.leader, func() nodeStatus { return c.withRole("store")[0] }, c.leader} {
			node := victim()
			c.kill(node)
			c.ok("node", "start", node.Name)
		}
	})
}
