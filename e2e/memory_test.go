package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// confineWorker starts the cluster's one worker again, in a cgroup of the test's own that has some MiB of memory.
func (c *cluster) confineWorker(mebibytes int) {
	membership := string(succeeds(os.ReadFile("/proc/self/cgroup"))(c.t))
	root, line, limit := "/sys/fs/cgroup/memory", `(?m):memory:(.*)$`, "memory.limit_in_bytes"
	if !strings.Contains(membership, ":memory:") {
		root, line, limit = "/sys/fs/cgroup", `(?m)^0::(.*)$`, "memory.max"
	}
	group, err := os.MkdirTemp(root+regexp.MustCompile(line).FindStringSubmatch(membership)[1], "test-")
	if err != nil {
		c.t.Skip(err)
	}
	c.t.Cleanup(func() {
		c.try("down")
		_ = exec.Command("find", group, "-depth", "-type", "d", "-delete").Run()
	})
	if err := os.WriteFile(filepath.Join(group, limit), fmt.Append(nil, mebibytes<<20), 0); err != nil {
		c.t.Skip(err)
	}
	c.ok("node", "stop", "worker-1")
	start := exec.Command("sh", "-ec", `echo $$ >"$0/cgroup.procs"; exec "$1" node start worker-1`, group, program)
	start.Env = c.env
	succeeds(start.Output())(c.t)
}

// Each of these takes $1 MiB, says so and keeps them.
var hoards = map[string]string{
	"processes": `dd if=/dev/zero count=1 bs=$1M status=none | (head -c 1 >/dev/null; echo held; sleep 600)`,
	"scratch":   `head -c $1M /dev/zero >/tmp/hoard; echo held; sleep 600`,
	"branches":  `for i in $(seq 32); do head -c 250000 /dev/zero >$i; done; head -c $(($1-8))M /dev/zero >/tmp/hoard; echo held; sleep 600`,
}

// hoard returns once a run holds its memory, or has ended.
func (c *cluster) hoard(tenant, id, script string, mebibytes int) {
	c.ok("run", "--detach", "--tenant", tenant, "--id", id, "--", "sh", "-ec", script, "sh", fmt.Sprint(mebibytes))
	eventually(c.t, id+" holds its memory", func() bool {
		return strings.Contains(c.try("logs", id).stdout, "held") || !c.isLive(id)
	})
}

func (c *cluster) isLive(id string) bool {
	for _, run := range decode[*api.RunList](c.t, c.ok("runs", "--live", "--json")).Live {
		if run.Id == id {
			return true
		}
	}
	return false
}

func TestATenantThatFillsAWorkerLosesOnlyItsOwnRuns(t *testing.T) {
	for name, script := range hoards {
		t.Run(name, func(t *testing.T) {
			c := up(t, "--workers", "1")
			c.confineWorker(1024)
			c.ok("tenant", "set", "greedy")
			c.ok("tenant", "set", "modest")
			t.Cleanup(func() { _, _ = c.try("kill", "--tenant", "greedy"), c.try("kill", "--tenant", "modest") })
			const runs, size, alone = 24, 50, 11
			fill := func(from, to int) {
				for i := from; i < to; i++ {
					c.hoard("greedy", fmt.Sprint("greedy-", i), script, size)
				}
			}
			fill(0, alone)
			if live := decode[*api.RunList](t, c.ok("runs", "--live", "--json")).Live; len(live) != alone {
				t.Fatalf("with the worker to itself, a tenant kept %d runs of %d", len(live), alone)
			}

			// The modest tenant comes to a full worker, and has the largest process, which the kernel would choose.
			fill(alone, runs-6)
			c.hoard("modest", "large", hoards["processes"], 300)
			fill(runs-6, runs)
			c.sh("head -c 20M /dev/zero >/tmp/more; touch done", "--tenant", "modest")
			if !c.isLive("large") {
				t.Fatalf("the modest tenant's run ended: %v", c.receipt("large"))
			}
			evicted := 0
			for i := range runs {
				if id := fmt.Sprint("greedy-", i); !c.isLive(id) {
					receipt := c.receipt(id)
					if ended(t, receipt, api.Killed, api.ReasonMemoryLimit); strings.Contains(receipt.Detail, "its tenant held the most") {
						evicted++
					}
				}
			}
			if evicted == 0 {
				t.Error("no receipt says that the tenant held too much")
			}
		})
	}
}
