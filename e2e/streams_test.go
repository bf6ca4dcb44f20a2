package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestStandardInputIsAPipeOnlyWhenAskedFor(t *testing.T) {
	c := up(t, oneOfEach...)
	c.sh("test /dev/stdin -ef /dev/null; cat; if touch - 1>&0; then exit 1; fi")
	c.sh("test -p /dev/stdin", "-i")
}

func TestOutputBeforeSubmitIsStored(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", api.DefaultTenant, "--secret", "KEY=lastly-a-secret")
	const agent = `import os, branchyard; b = branchyard.Branch(); b.counter_add("n"); os.write(1, b"x" * 60000 + b"last"); b.submit()`
	for i := range 10 {
		id := fmt.Sprint("run-", i)
		c.ok("run", "--id", id, "--", "python3", "-c", agent)
		if logs := c.ok("logs", id); !strings.HasSuffix(logs, "xlast") {
			t.Fatalf("only %d bytes were stored", len(logs))
		}
	}
}

func TestLostOutputIsReported(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("run", "--id", "lost", "--detach", "--", "sh", "-c", "echo step one; sleep 600")
	c.awaitOutput("lost", "step one")
	for _, node := range c.nodes() {
		if node.Role == "worker" {
			c.must(syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	ended(t, c.receipt("lost"), api.Killed, api.ReasonWorkerLost)
	contains(t, c.exits(0, "logs", "lost").stderr, "whatever it printed is lost")
}

func TestUsersTextCommandsNoTerminal(t *testing.T) {
	c := up(t, oneOfEach...)
	const text = "\x1b]0;x\a"
	c.sh(`printf %s "$T" | tee f /dev/stderr "n$T"; branchyard context put k "$T"; branchyard message send m "$T"`, "--id", "e", "-e", "T="+text, "-m", text)
	c.prints(text, "cat", "f")
	for _, line := range []string{"diff e", "cat f", "logs e", "ls", "log", "context get k", "message receive m", "run -- cat f", `cat "$T"`} {
		command := exec.Command("script", "-qc", program+" "+line, "/dev/null")
		command.Env = append([]string{"T=" + text}, c.env...)
		if shown := string(succeeds(command.Output())(t)); strings.ContainsAny(shown, "\x1b\a") || !strings.Contains(shown, "]0;x") {
			t.Errorf("%s showed %q", line, shown)
		}
	}
}

func TestOwnServersAreNotProxiedAndNodeIsTold(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "net", "--allow-host", "api.example.invalid")
	c.sh(`test "$NODE_USE_ENV_PROXY" = 1; python3 -c '
from urllib.request import proxy_bypass
assert all(map(proxy_bypass, ["localhost", "127.0.0.1:8443", "0.0.0.0", "sandbox", "::1"]))
assert not proxy_bypass("api.example.invalid")'`, "--tenant", "net")
}

func TestCommandsThatChangeAFolderTakeTurns(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, args := range [][]string{append([]string{"up"}, oneOfEach...), {"node", "add", "gateway"}} {
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() {
				if got := c.try(args...); got.code != 0 {
					t.Errorf("%q gave %+v", args, got)
				}
			})
		}
		all.Wait()
	}
	c.ok("down")
	contains(t, c.ok("up"), "7 nodes")
	c.sh("true")
}
