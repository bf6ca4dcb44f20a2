package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestACheckThatMeetsALimitFails(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put(".gitignore", "big\n")
	c.ok("tenant", "set", "default", "--max-processes", "40", "--scratch", "80MiB", "--memory", "128MiB")
	for script, limit := range map[string]string{
		"truncate -s 1073741825 big": "a file's size",
		"truncate -s 100G big":       "a file's size",
		`python3 -c 'import branchyard; branchyard.Branch().send("box", bytes(2 << 20))'`: "over a limit",

		"head -c 90M /dev/zero >big":                     "files written",
		"head -c 200M /dev/zero >/tmp/big":               "scratch space",
		"head -c 90M /dev/zero >/dev/shm/big":            "scratch space",
		"sh -c 'for n in $(seq 50); do sleep 99 & done'": "process",
	} {
		c.ok("tenant", "set", "default", "--required-check", "! "+script)
		receipt := c.run("echo 1 >f")
		if ended(t, receipt, api.Aborted, api.ReasonCheckFailed); !strings.Contains(receipt.Detail, limit) {
			t.Errorf("%s: %s", script, receipt.Detail)
		}
	}
	c.ok("tenant", "set", "default", "--required-check", "! cat missing "+strings.Repeat("n", 300))
	c.sh("echo 1 >f")
}
