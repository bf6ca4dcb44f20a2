package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// needCgroups skips a test on a machine without them. Under version 2 it leaves this process, and so its clusters,
// in a leaf beside which groups can be made.
func needCgroups(t *testing.T) {
	hosttest.NeedCgroups(t)
	succeeds(0, succeeds(cgroup.New())(t).Close())(t)
}

// confineWorker starts the cluster's one worker again, in a cgroup of the test's own that has some MiB of memory.
func (c *cluster) confineWorker(mebibytes int) {
	own, unified := hosttest.OwnGroup("memory")
	limit := "memory.limit_in_bytes"
	if unified {
		limit = "memory.max"
	}
	group := succeeds(os.MkdirTemp(own, "test-"))(c.t)
	c.t.Cleanup(func() {
		c.try("down")
		_ = exec.Command("find", group, "-depth", "-type", "d", "-delete").Run()
	})
	succeeds(0, os.WriteFile(filepath.Join(group, limit), fmt.Append(nil, mebibytes<<20), 0))(c.t)
	c.ok("node", "stop", "worker-1")
	start := exec.Command("sh", "-ec", `echo $$ >"$0/cgroup.procs"; exec "$1" node start worker-1`, group, program)
	start.Env = c.env
	succeeds(start.Output())(c.t)
}

// Each of these takes $1 MiB, says so and keeps them.
var hoards = map[string]string{
	"processes": `dd if=/dev/zero count=1 bs=$1M status=none | (head -c 1 >/dev/null; echo held; sleep 600)`,
	"scratch":   `head -c $1M /dev/zero >/dev/shm/hoard; echo held; sleep 600`,
	"branches":  `for i in $(seq 32); do head -c 250000 /dev/zero >$i; done; head -c $(($1-8))M /dev/zero >/dev/shm/hoard; echo held; sleep 600`,
}

// openSmall starts a run that holds no memory yet, so the worker cannot know that it ought to wait.
func (c *cluster) openSmall(tenant, id string) {
	c.ok("branch", "open", "--tenant", tenant, "--id", id)
	c.ok("branch", "exec", id, "--", "true")
}

// hoard returns once an open branch holds its memory, or has ended.
func (c *cluster) hoard(id, script string, mebibytes int) {
	c.try("branch", "exec", id, "--", "sh", "-ec", "("+script+") & sleep 0.1", "sh", fmt.Sprint(mebibytes))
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
	needCgroups(t)
	needTrueSizes(t)
	for name, script := range hoards {
		t.Run(name, func(t *testing.T) {
			c := up(t, "--workers", "1")
			c.confineWorker(1024)
			c.ok("tenant", "set", "greedy")
			c.ok("tenant", "set", "modest")
			t.Cleanup(func() { _, _ = c.try("kill", "--tenant", "greedy"), c.try("kill", "--tenant", "modest") })
			const runs, size, alone = 24, 50, 11
			for i := range runs {
				c.openSmall("greedy", fmt.Sprint("greedy-", i))
			}
			c.openSmall("modest", "large")
			c.openSmall("modest", "small")
			fill := func(from, to int) {
				for i := from; i < to; i++ {
					c.hoard(fmt.Sprint("greedy-", i), script, size)
				}
			}
			fill(0, alone)
			if live := decode[*api.RunList](t, c.ok("runs", "--live", "--json")).Live; len(live) != runs+2 {
				t.Fatalf("with room for all, %d runs of %d are live", len(live), runs+2)
			}

			// The modest tenant grows on a full worker, and has the largest process, which the kernel would choose.
			fill(alone, runs-6)
			c.hoard("large", hoards["processes"], 300)
			fill(runs-6, runs)
			c.ok("branch", "exec", "small", "--", "sh", "-ec", "head -c 20M /dev/zero >/dev/shm/more; touch done")
			c.ok("branch", "commit", "small")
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

func TestRunsThatDoNotFitInMemoryWaitTheirTurn(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.confineWorker(1024)
	const runs = 24
	ids := make([]string, runs)
	for i := range ids {
		ids[i] = fmt.Sprint("agent-", i)
		c.ok("run", "--detach", "--id", ids[i], "--", "sh", "-ec", "head -c 60M /dev/zero >/dev/shm/held; sleep 3; touch "+ids[i])
	}
	for _, id := range ids {
		c.ok("receipt", "--wait", id)
		ended(t, c.receipt(id), api.Committed, "")
	}
}

func TestReceiversThatFillAWorkerDoNotKeepOutTheirSender(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.confineWorker(1024)
	const receive = "branchyard message receive jobs --wait 10m"
	c.ok("run", "--detach", "--id", "receiver", "--", "sh", "-ec", "head -c 660M /dev/zero >/dev/shm/held; sleep 2; echo held; "+receive)
	eventually(t, "the receiver holds its memory", func() bool { return strings.Contains(c.try("logs", "receiver").stdout, "held") })
	c.ok("run", "--detach", "--id", "sender", "--", "branchyard", "message", "send", "jobs", "go")
	eventually(t, "the receiver has ended", func() bool { return !c.isLive("receiver") })
	c.ok("receipt", "--wait", "receiver")
	ended(t, c.receipt("receiver"), api.Committed, "")
}

// A login session's cgroup is not delegated, and holds a shell. Under version 2 no worker can make groups in it.
func TestAClusterStartedFromALoginSessionHasCgroups(t *testing.T) {
	scope := []string{"--scope", "--quiet", "--collect", "--no-ask-password"}
	if os.Geteuid() != 0 {
		scope = append(scope, "--user")
	}
	const needs = `cd /sys/fs/cgroup$(cut -d: -f3 /proc/self/cgroup) && grep -w cpu cgroup.controllers | grep memory`
	if said, err := exec.Command("systemd-run", append(scope, "-p", "Delegate=yes", "sh", "-c", needs)...).CombinedOutput(); err != nil {
		t.Skipf("systemd delegates no cgroup v2 with cpu and memory: %v: %s", err, said)
	}
	c := newCluster(t)
	session := exec.Command("systemd-run", append(scope, "sh", "-ec", `"$0" doctor; "$0" up; true`, program)...)
	session.Env = c.env
	if said := string(succeeds(session.CombinedOutput())(t)); strings.Contains(said, "cannot create cgroups") {
		t.Error(said)
	}
	// Only a cgroup kills. Without one the allocation fails.
	c.ok("tenant", "set", "small", "--memory", "128MiB")
	c.try("run", "--tenant", "small", "--id", "large", "--", "sh", "-c", "dd if=/dev/zero of=/dev/null count=1 bs=200M")
	ended(t, c.receipt("large"), api.Killed, api.ReasonMemoryLimit)
}

func TestWorkOutlivesACommandThatOutgrowsMemory(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "128MiB")
	const hog = "dd if=/dev/zero of=/dev/null count=1 bs=400M"
	// Each of these is smaller than the binary, which the branch's supervisor runs. It starts when the last holds its memory.
	const crowd = `for i in $(seq 12); do
		(dd if=/dev/zero count=1 bs=16M | (head -c 1 >/dev/null; echo; exec sleep 600) &) | read held
	done; trap '' TERM; kill 0`

	c.try("run", "--id", "goes-on", "--", "sh", "-c", hog+"; echo $? >code")
	ended(t, c.receipt("goes-on"), api.Killed, api.ReasonMemoryLimit)
	c.ok("apply", "goes-on")
	contains(t, c.ok("cat", "code"), "137")
	said := c.try("logs", "goes-on")
	contains(t, said.stdout+said.stderr, "killed for passing the run's memory limit")
	c.try("run", "--id", "gives-up", "--", "sh", "-c", hog+" || exit 1")
	ended(t, c.receipt("gives-up"), api.Aborted, api.ReasonExit)
	c.try("run", "--id", "dies", "--", "sh", "-c", "exec "+hog)
	ended(t, c.receipt("dies"), api.Killed, api.ReasonMemoryLimit)

	for _, end := range []string{"commit", "close"} {
		c.ok("branch", "open", "--id", end)
		c.ok("branch", "exec", end, "--", "touch", end)
		c.exits(137, "branch", "exec", end, "--", "sh", "-c", "exec "+hog)
		c.ok("branch", "exec", end, "--", "sh", "-c", crowd)
		c.ok("branch", "exec", end, "--", "test", "-e", end)
		c.ok("branch", end, end)
	}
	c.ok("cat", "commit")
	ended(t, c.receipt("close"), api.Aborted, api.ReasonClosed)
}
