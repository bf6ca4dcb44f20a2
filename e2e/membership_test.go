package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

// underLoad commits runs until work returns. Every one of them must land, exactly once.
func underLoad(c *cluster, work func()) {
	c.t.Helper()
	stop, landed := make(chan struct{}), make(chan int, 1)
	go func() {
		for count := 0; ; count++ {
			select {
			case <-stop:
				landed <- count
				return
			default:
			}
			if receipt := c.run(fmt.Sprintf("mkdir -p load%d; echo %d > load%[1]d/file; branchyard counter add landed 1", count%50, count)); receipt.Outcome != "committed" {
				c.t.Errorf("a run failed: %v", receipt)
			}
		}
	}()
	var count int
	func() {
		defer func() { close(stop); count = <-landed }()
		work()
	}()
	c.prints(fmt.Sprintln(count), "counter", "get", "landed")
	c.ok("verify")
}

func TestRollingRestartFailsNoRun(t *testing.T) {
	c := up(t)
	underLoad(c, func() {
		for _, node := range c.nodes() {
			c.ok("node", "stop", node.Name)
			c.ok("node", "start", node.Name)
		}
	})
}

func TestEveryKindOfNodeCanBeReplaced(t *testing.T) {
	c := up(t)
	c.put("early", "kept\n")
	underLoad(c, func() {
		for _, role := range []string{"sequencer", "store", "gateway", "worker"} {
			c.ok("node", "add", role)
			c.ok("node", "remove", role+"-1")
		}
	})
	for _, node := range c.nodes() {
		if strings.HasSuffix(node.Name, "-1") || node.State != "up" {
			t.Errorf("got %v", node)
		}
	}
	c.ok("down")
	c.ok("up")
	c.prints("kept\n", "cat", "early")
}

func TestANodeThatNeverStartedCanBeRemoved(t *testing.T) {
	c := up(t)
	added := succeeds(local.Open(c.dir))(t)
	worker := succeeds(added.Add(identity.Worker))(t)
	c.must(added.Save())
	c.ok("node", "remove", worker.Name)
	if nodes := c.nodes(); slices.ContainsFunc(nodes, func(n nodeStatus) bool { return n.Name == worker.Name }) {
		t.Errorf("got %v", nodes)
	}
}
