package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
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

func TestAGatewayThatIsToldToStopFinishesItsImports(t *testing.T) {
	c := up(t, "--gateways", "1")
	cluster := c.client(func(options *client.Options) { options.Patience = time.Second })
	nodes := c.nodes()
	gateway := nodes[slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Name == "gateway-1" })]
	resume, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		// The gateway may be gone before it answers.
		_, _ = cluster.Import(t.Context(), &api.ImportHeader{Id: "slow"}, func(yield func(client.File, error) bool) {
			yield(client.File{Path: "large", Data: make([]byte, 2<<20)}, nil)
			<-resume
		})
	}()
	eventually(t, "the import is under way", func() bool {
		return len(succeeds(cluster.Runs(t.Context(), &api.ListRunsRequest{LiveOnly: true}))(t).Live) == 1
	})
	c.signal(syscall.SIGTERM, gateway)
	eventually(t, "new imports are turned away", func() bool {
		_, err := cluster.Import(t.Context(), nil, filesOf(client.File{Path: "late"}))
		return errors.Is(err, client.ErrUnavailable)
	})
	close(resume)
	<-ended
	c.ok("node", "stop", gateway.Name)
	c.ok("node", "start", gateway.Name)
	if receipt := c.receipt("slow"); receipt.Outcome != api.Committed {
		t.Errorf("the import ended %v", receipt)
	}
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
