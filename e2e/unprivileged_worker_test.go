package e2e

import (
	"fmt"
	"syscall"
	"testing"
)

func TestAWorkerThatCannotMakeSandboxesIsNamedAndPassedOver(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("node", "stop", "worker-1")
	// A user with no id in its namespace may make no others, as in a container that is not privileged.
	start := c.command(t.Context(), "node", "start", "worker-1")
	start.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER}
	if said, err := start.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	contains(t, c.try("run", "--", "true").stderr, "a container must be privileged")
	c.ok("node", "add", "worker")
	c.awaitStalled("worker-1", "it cannot make sandboxes")
	eventually(t, "twenty runs in a row land", func() bool {
		for i := range 20 {
			if c.try("run", "--", "touch", fmt.Sprint("f", i)).code != 0 {
				return false
			}
		}
		return true
	})
}
