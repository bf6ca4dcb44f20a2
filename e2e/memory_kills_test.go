package e2e

import (
	"testing"

	"github.com/branchyard/branchyard/api"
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

// Each process is smaller than the branch's supervisor, so the kernel chooses that.
func TestAnOpenBranchOutlivesACrowdOfSmallProcesses(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "64MiB")
	const crowd = `for i in $(seq 100); do
		(dd if=/dev/zero count=1 bs=1M | (head -c 1 >/dev/null; echo; exec sleep 600) &) | read held
	done; trap '' TERM; kill 0`
	c.ok("branch", "open", "--id", "crowded")
	for range 2 {
		c.ok("branch", "exec", "crowded", "--", "sh", "-c", "printf x | tee -a work /tmp/a ~/b /dev/shm/c")
		crowded := c.exits(137, "branch", "exec", "crowded", "--", "sh", "-c", crowd)
		contains(t, crowded.stderr, "all of its processes were killed")
	}
	c.ok("branch", "exec", "crowded", "--", "sh", "-c", "cat /tmp/a ~/b /dev/shm/c >>work")
	c.ok("branch", "commit", "crowded")
	contains(t, c.ok("cat", "work"), "xxxxxxxx")
}
