package e2e

import (
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// showLimits prints the limits on memory and processes, under either version of cgroups.
const showLimits = `cd /sys/fs/cgroup; echo $(cat memory.max memory/memory.limit_in_bytes pids.max pids/pids.max 2>/dev/null)`

func TestARunAsksForItsOwnLimits(t *testing.T) {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--memory", "1GiB", "--required-check", showLimits+" for the check")
	shown := c.ok("run", "--memory", "256MiB", "--max-processes", "99", "--", "sh", "-c", "touch f; "+showLimits)
	contains(t, shown, "268435456 100\n")
	contains(t, shown, "1073741824 1025 for the check\n")
	for flag, most := range map[string]string{"--memory=2GiB": "1.0 GiB", "--scratch=1TiB": "2.0 GiB", "--max-processes=1025": "1024"} {
		contains(t, c.exits(2, "run", flag, "--", "true").stderr, "over the "+most)
	}

	hosttest.NeedLoopDevices(t)
	c.ok("run", "--memory", "64MiB", "--", "sh", "-c", "head -c 100M /dev/zero >/tmp/larger-than-memory")
	const fill = "head -c 21M /dev/zero | tee /tmp/a >~/b"
	full := c.try("run", "--memory", "64MiB", "--scratch", "40MiB", "--", "sh", "-c", fill)
	contains(t, full.stderr, "No space left")
}
