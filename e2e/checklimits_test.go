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

func TestACheckThatUsesUpItsOpenFilesFails(t *testing.T) {
	c := up(t, "--workers", "1")
	for script, fails := range map[string]bool{
		"held = [open('f') for _ in range(20000)]":                                                                true,
		"held = [socket.socket() for _ in range(20000)]":                                                          true,
		"for _ in range(20000): os.write(os.pipe()[1], b'x')":                                                     true,
		"for _ in range(20000): os.read(os.open('f', os.O_RDONLY), 1)":                                            true,
		"held = [open('f') for _ in range(last - 100)]; [libc.close(n) for n in range(last, 2, -1)]; os._exit(1)": false,
		"os.dup2(1, last); os.close(last); exit(1)":                                                               false,
	} {
		const prelude = "import ctypes, os, socket; libc, last = ctypes.CDLL(None), os.sysconf('SC_OPEN_MAX') - 1\n"
		c.ok("tenant", "set", "default", "--required-check", `! python3 -c "`+prelude+script+`"`)
		if receipt := c.run("date +%N >f"); !fails {
			ended(t, receipt, api.Committed, "")
		} else if ended(t, receipt, api.Aborted, api.ReasonCheckFailed); !strings.Contains(receipt.Detail, "open files") {
			t.Errorf("%s: %s", script, receipt.Detail)
		}
	}
}
