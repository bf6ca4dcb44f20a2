package e2e

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// remotely returns the cluster as a client on another machine sees it.
func (c *cluster) remotely() *cluster {
	gateways := decode[struct{ Gateways []string }](c.t, c.ok("up", "--json")).Gateways
	token := c.read(filepath.Join(c.dir, "admin.token"))
	env := append(slices.Clone(c.env), "BRANCHYARD_ADDR="+gateways[0], "BRANCHYARD_TOKEN="+token)
	return &cluster{c.t, c.dir, env, c.program}
}

func TestStatusSaysThatAWorkerIsStopping(t *testing.T) {
	c := up(t, "--workers", "1")
	remote := c.remotely()
	c.ok("run", "--detach", "--id", "slow", "--", "sh", "-c", "echo ready; sleep 600")
	c.awaitOutput("slow", "ready")
	c.signal(syscall.SIGTERM, c.withRole("worker")...)
	for _, view := range []*cluster{c, remote} {
		eventually(t, "the worker is not up", func() bool { return view.withRole("worker")[0].State != "up" })
		if state := view.withRole("worker")[0].State; state != "stopping" {
			t.Errorf("the worker is %s", state)
		}
	}
	c.ok("kill", "slow")
}

func TestStatusGivesNoSlowestLagWhileAStoreIsUnheard(t *testing.T) {
	c := up(t, "--sequencers", "1")
	c.ok("node", "stop", "store-3")
	c.sh("echo > missed")
	c.ok("node", "stop", "sequencer-1")
	c.ok("node", "start", "sequencer-1")
	c.sh("echo > missed-too")
	status := c.ok("status")
	if contains(t, status, "store-3 is unknown"); strings.Contains(status, "slowest") {
		t.Errorf("status says:\n%s", status)
	}
}

func TestAClusterIsLeftAloneFromAnotherPIDNamespace(t *testing.T) {
	c := up(t, "--sequencers", "1", "--stores", "1")
	for _, words := range []string{"down", "up", "up --slots 3", "node stop worker-1", "node remove worker-1"} {
		contained := exec.Command("unshare", "--user", "--map-root-user", "--pid", "--fork", c.program)
		contained.Args, contained.Env = append(contained.Args, strings.Fields(words)...), c.env
		output, err := contained.CombinedOutput()
		if err == nil {
			t.Errorf("%s exited 0", words)
		}
		contains(t, string(output), "another PID namespace")
	}
	c.sh("echo > served")
}
