package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/branchyard/branchyard/api"
)

var oneOfEach = []string{"--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1"}

func TestAMailboxKeepsItsMeaningWhenATenantIsMade(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue", "--allow-apply")
	red, blue := c.as("red"), c.as("blue")
	red.sh("branchyard message send notes/old drained; branchyard message receive go || true")
	red.ok("message", "receive", "notes/old")
	red.ok("run", "--id", "live", "--detach", "--", "sh", "-ec", "echo ready; branchyard message receive go --wait 5m; branchyard message send drafts mine")
	red.awaitOutput("live", "ready")

	contains(t, c.ok("tenant", "set", "notes"), "red already had a mailbox called notes")
	c.ok("tenant", "set", "drafts")
	red.ok("message", "send", "go", "now")
	ended(t, c.receipt("live"), api.Committed, "")
	red.sh("branchyard message send notes private; branchyard message send notes/new private; branchyard message send tenant:notes public")
	blue.ok("message", "send", "notes", "from blue")
	contains(t, red.exits(1, "message", "send", "tenant:nobody", "x").stderr, "no such tenant")

	restored := newCluster(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.ok("backup", backup)
	restored.ok(append([]string{"up"}, oneOfEach...)...)
	restored.ok("restore", backup)
	for _, c := range []*cluster{c, restored} {
		red, notes := c.as("red"), c.as("notes")
		red.prints("private\n", "message", "list", "notes")
		red.prints("private\n", "message", "receive", "notes/new")
		red.prints("mine\n", "message", "list", "red/drafts")
		notes.prints("public\nfrom blue\n", "message", "list", "notes")
		notes.prints("", "message", "list", "notes/new")
		c.prints("", "message", "list", "drafts")
	}

	red.sh("branchyard message send tenant:notes/kept public", "--dry-run", "--id", "dry")
	c.ok("apply", "dry")
	c.prints("public\n", "message", "list", "tenant:notes/kept")
}

func TestWaitingForMessagesCostsNoAbort(t *testing.T) {
	c := up(t, oneOfEach...)
	const shell = "for n in 1 2 3; do echo wait $n; branchyard message receive inbox --wait 5m; done"
	const python = `import branchyard
b = branchyard.Branch()
for n in 1, 2, 3:
    print("wait", n, flush=True)
    print(b.receive("inbox", wait=float("inf")).decode())`
	for id, agent := range map[string][]string{
		"shell": {"--", "sh", "-ec", shell}, "python": {"--", "python3", "-c", python},
	} {
		c.ok(append([]string{"run", "--detach", "--max-attempts", "1", "--id", id}, agent...)...)
		for n := 1; n <= 3; n++ {
			c.awaitOutput(id, fmt.Sprint("wait ", n))
			c.ok("message", "send", "inbox", fmt.Sprint("got ", n))
		}
		ended(t, c.receipt(id), api.Committed, "")
		c.prints("wait 1\ngot 1\nwait 2\ngot 2\nwait 3\ngot 3\n", "logs", id)
		c.prints("", "message", "list", "inbox")
	}

	c.ok("run", "--detach", "--dry-run", "--id", "dry", "--", "sh", "-ec", "echo ready; branchyard message receive inbox --wait 5m")
	c.awaitOutput("dry", "ready")
	outside := make(chan result)
	go func() { outside <- c.try("message", "receive", "other", "--wait", "5m") }()
	c.sh("branchyard message send inbox hello; branchyard message send other hello")
	ended(t, c.receipt("dry"), api.Aborted, api.ReasonDryRun)
	if got := <-outside; got.stdout != "hello\n" || got.code != 0 {
		t.Fatalf("outside a run, the wait gave %+v", got)
	}
	c.exits(1, "message", "receive", "other", "--wait", "50ms")
	c.exits(2, "message", "receive", "other", "--wait", "-1s")

	// A waiter that is left behind does not hold up its run, and one that was stopped takes nothing.
	c.sh("branchyard message receive other --wait 24h & sleep 0.2")
	c.sh("timeout 0.3 branchyard message receive own --wait 24h || true; branchyard message send own x; sleep 0.5")
	c.prints("x\n", "message", "list", "own")
	c.ok("verify")
}

func TestAWaitNeverShowsWhatNoVersionHeld(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("f", "old\n")
	c.ok("run", "--detach", "--id", "stale", "--", "sh", "-ec", "cat f > seen; echo ready; branchyard message receive a --wait 5m >> seen")
	c.awaitOutput("stale", "ready")
	c.sh("echo new > f; branchyard message send a hello")
	ended(t, c.receipt("stale"), api.Committed, "")
	c.prints("new\nhello\n", "cat", "seen")

	// A wait that runs out has read the mailbox.
	c.ok("run", "--detach", "--id", "late", "--", "sh", "-c",
		"branchyard message receive b --wait 50ms > got; echo ready; branchyard message receive go --wait 5m")
	c.awaitOutput("late", "ready")
	c.sh("branchyard message send b hello; branchyard message send go now")
	ended(t, c.receipt("late"), api.Committed, "")
	c.prints("hello\n", "cat", "got")
	c.ok("verify")
}

func TestWhatACheckPrintsIsNoPartOfAMessage(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "red", "--required-check", "echo checked")
	c.ok("message", "send", "red/inbox", "hello")
	c.prints("hello\n", "message", "receive", "inbox", "--tenant", "red", "--wait", "5m")
}

func TestAMailboxIsKeptThoughItsFirstMessageCommitsAfterTheTenantIsMade(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "red", "--required-check", "true")
	red := c.as("red")
	red.sh("branchyard message send plans/a first", "--dry-run", "--id", "dry")
	red.ok("run", "--id", "live", "--detach", "--", "sh", "-ec", "branchyard message send notes first; echo ready; branchyard message receive go --wait 5m")
	red.awaitOutput("live", "ready")
	for _, name := range []string{"notes", "plans", "go"} {
		contains(t, c.ok("tenant", "set", name), "red already had")
	}
	c.ok("tenant", "set", "blue")
	red.ok("message", "send", "notes", "meanwhile")
	red.ok("message", "send", "go", "now")
	ended(t, c.receipt("live"), api.Committed, "")
	c.ok("apply", "dry")
	// Naming red's mailbox in full changes no meaning.
	c.as("blue").ok("message", "send", "red/blue", "x")
	red.sh("for box in notes plans/a blue; do branchyard message send $box second; done")
	red.prints("meanwhile\nfirst\nsecond\n", "message", "list", "notes")
	red.prints("first\nsecond\n", "message", "list", "plans/a")
	c.prints("", "message", "list", "tenant:notes")
	c.prints("second\n", "message", "list", "tenant:blue")
	c.ok("verify")
}
