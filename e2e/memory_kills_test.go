package e2e

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/known"
)

func TestACheckThatLostAProcessForMemoryDoesNotPass(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	// Like `test -z "$(gofmt -l .)"`, it passes if its tool prints nothing.
	const check = `test -z "$(dd if=/dev/zero of=/dev/null count=1 bs=400M && echo broken)"`
	c.ok("tenant", "set", "default", "--memory", "128MiB", "--required-check", check)
	c.try("run", "--id", "broken", "--", "touch", "broken")
	ended(t, c.receipt("broken"), api.Killed, api.ReasonMemoryLimit)
}

func TestKnownACrowdOfSmallProcessesEndsAnOpenBranch(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "64MiB")
	const crowd = `for i in $(seq 100); do
		(dd if=/dev/zero count=1 bs=1M | (head -c 1 >/dev/null; echo; exec sleep 600) &) | read held
	done; trap '' TERM; kill 0`
	c.ok("branch", "open", "--id", "crowded")
	c.try("branch", "exec", "crowded", "--", "sh", "-c", crowd)
	c.try("branch", "close", "crowded")
	receipt := c.receipt("crowded")
	known.Issue(t, receipt.Reason != api.ReasonMemoryLimit, receipt)
}
