package e2e

import (
	"syscall"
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

func TestABranchThatLosesItsSupervisorAsItMovesKeepsItsScratch(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, "--sequencers", "1", "--stores", "1", "--gateways", "1")
	b := c.open("--memory", "128MiB")
	// After this kill for memory, the worker takes the supervisor's death for another.
	b.exec("printf x | tee work /tmp/a ~/b; ! dd if=/dev/zero of=/dev/null count=1 bs=400M")
	command, input, output := b.talk("echo; cat; sleep 0.5; kill -9 $PPID; sleep 600")
	succeeds(output.ReadString('\n'))(t)
	from := c.workerOf(b.id)
	c.signal(syscall.SIGTERM, from)
	c.must(input.Close())
	_ = command.Wait() // it was killed
	eventually(t, "the branch moves", func() bool { return c.workerOf(b.id).Name != from.Name })
	c.prints("xxx", b.script("cat work /tmp/a ~/b")...)
}

func TestAnAgentThatLostAProcessCommitsOnlyIfItSubmits(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "128MiB")
	const pipeline = "dd if=/dev/zero count=1 bs=400M | wc -c >>size"
	receipt := c.run(pipeline)
	ended(t, receipt, api.Killed, api.ReasonMemoryLimit)
	c.ok("apply", receipt.Id)
	c.sh(pipeline + "; python3 -c 'import branchyard; branchyard.Branch().submit()'")
	c.prints("0\n0\n", "cat", "size")
}
