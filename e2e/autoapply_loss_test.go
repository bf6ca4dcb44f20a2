package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAutoApplyKeepsAFinishedAgentsWork(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--allow-apply")
	c.sh("echo paid > slow", "--detach", "--id", "slow", "--auto-apply", "--timeout", "8s", "--check", "sleep 600")
	c.sh("echo attempt $BRANCHYARD_ATTEMPT > lost; git add lost; git commit -qm Mine", "--detach", "--id", "lost", "--auto-apply",
		"--check", "echo checking; [ $BRANCHYARD_ATTEMPT -gt 1 ] || sleep 600")

	if receipt := c.endsFor(api.ReasonTimeLimit, c.receipt("slow")); !receipt.ChangesKept {
		t.Errorf("a check that ran out of time left %v", receipt)
	} else {
		c.ok("apply", "slow")
		c.prints("paid\n", "cat", "slow")
	}

	c.awaitOutput("lost", "checking")
	c.kill(c.withRole("worker")...)
	c.ok("up")
	if receipt := c.endsFor("", c.receipt("lost")); !strings.Contains(receipt.Message, "Mine") || receipt.FromSnapshot != "" {
		t.Errorf("got %v", receipt)
	}
	c.prints("attempt 1\n", "cat", "lost")
	c.ok("verify")
}
