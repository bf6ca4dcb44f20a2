package e2e

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestAKilledWorkerLeavesNoCgroups(t *testing.T) {
	needCgroups(t)
	c := up(t, oneOfEach...)
	tenant := "t" + strings.ToLower(rand.Text())
	c.ok("tenant", "set", tenant)
	c.ok("run", "--detach", "--id", "live", "--tenant", tenant, "--", "sh", "-c", "echo started; sleep 600")
	c.awaitOutput("live", "started")
	groups := func() (found []string) {
		for _, controller := range []string{"cpu", "cpuacct", "memory", "pids"} {
			own, _ := hosttest.OwnGroup(controller)
			found = append(found, succeeds(filepath.Glob(own+"/branchyard-*/tenant-"+tenant))(t)...)
		}
		return found
	}
	if len(groups()) == 0 {
		t.Fatal("the tenant has no groups")
	}
	c.kill(c.withRole("worker")...)
	eventually(t, "its groups to be removed", func() bool { return len(groups()) == 0 })
}
