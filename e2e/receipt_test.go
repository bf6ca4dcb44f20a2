package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestReceiptsAndExitCodes(t *testing.T) {
	c := up(t)
	first := c.ok("run", "--json", "--id", "once", "--", "sh", "-c", "echo out; echo x >> tally")
	c.prints(first, "run", "--json", "--id", "once", "--", "sh", "-c", "echo y >> tally")
	c.prints(first, "receipt", "once", "--json")
	c.prints("x\n", "cat", "tally")
	c.prints("out\n", "logs", "once")
	for _, field := range strings.Fields("id tenant outcome reason exit_code fork version attempts conflict_aborts conflicts merged") {
		if _, present := decode[map[string]any](t, first)[field]; !present {
			t.Errorf("%s is missing from %s", field, first)
		}
	}

	if failed := c.exits(1, "run", "--json", "--", "false").stdout; strings.Contains(failed, `"version"`) {
		t.Errorf("an aborted run has a version: %s", failed)
	}
	contains(t, c.exits(1, "run", "--", "no-such-program").stderr, "no-such-program")
	c.exits(2, "run")
	c.exits(2, "run", "--no-such-flag", "--", "true")
	contains(t, c.exits(3, "run", "--timeout", "200ms", "--", "sleep", "600").stderr, api.ReasonTimeLimit)
	contains(t, c.exits(1, "receipt", "never").stderr, "never")

	c.ok("tenant", "set", "red", "--max-live-runs", "1")
	c.ok("run", "--tenant", "red", "--detach", "--id", "idle", "--", "sh", "-c", "echo x > never; echo ready; sleep 600")
	c.awaitOutput("idle", "ready")
	c.exits(5, "receipt", "idle")
	contains(t, c.exits(4, "run", "--tenant", "red", "--", "true").stderr, "live")
	c.ok("kill", "idle")
	if receipt := c.receipt("idle"); receipt.Outcome != api.Killed || receipt.Reason != api.ReasonKill {
		t.Errorf("got %v", receipt)
	}
	c.prints("ready\n", "logs", "idle")
	c.exits(1, "cat", "never")
}

func TestOnlyALostWorkerKillsARun(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("run", "--detach", "--id", "survivor", "--", "sh", "-c", "echo ready; sleep 3; echo done > survivor")
	c.ok("run", "--detach", "--id", "victim", "--", "sh", "-c", "echo x > victim; echo ready; sleep 600")
	c.awaitOutput("victim", "ready")
	for _, name := range []string{c.leader().Name, "store-1", "gateway-1"} {
		c.ok("node", "stop", "--kill", name)
	}
	if receipt := c.receipt("survivor"); receipt.Outcome != api.Committed {
		t.Fatalf("got %v", receipt)
	}
	c.exits(5, "receipt", "victim")
	c.ok("node", "stop", "--kill", "worker-1")
	if receipt := c.receipt("victim"); receipt.Reason != api.ReasonWorkerLost {
		t.Fatalf("got %v", receipt)
	}
	c.ok("up")
	if nodes := c.nodes(); slices.ContainsFunc(nodes, func(n nodeStatus) bool { return n.State != "up" }) {
		t.Errorf("after up: %v", nodes)
	}
	c.prints("survivor\n", "ls")
	c.ok("verify")
}
