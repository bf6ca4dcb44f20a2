package e2e

import (
	"os/exec"
	"testing"
)

// Submitting leaves the agent to judge a command that was killed.
func TestAnAgentThatLostAChildForMemoryIsToldAndMaySubmit(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "128MiB")
	const script = `dd if=/dev/zero of=/dev/null count=1 bs=400M; echo $? >$0; python3 -c "import branchyard; branchyard.Branch().$0()"`
	for _, call := range []string{"submit", "submit_or_restart"} {
		c.ok("run", "--id", call, "--", "sh", "-c", script, call)
		contains(t, c.ok("cat", call), "137")
	}
}
