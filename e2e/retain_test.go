package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAnIdOutlivesItsHistory(t *testing.T) {
	c := up(t, "--workers", "1")
	for _, wrong := range [][]string{{}, {"--age", "0"}, {"--age", "-1h"}, {"--age", "30"}, {"--age", "99999d"}, {"all", "--age", "1h"}} {
		c.exits(2, append([]string{"retain"}, wrong...)...)
	}
	eventually(t, "the cluster knows that it is upgraded", func() bool { return c.try("retain", "--age", "1d12h").code == 0 })
	c.put("NEWS", "old\n", "spool/stays", "", "spool/a", "", "spool/b", "")
	c.setPolicy(agentRules)
	news, script := "old\n", "echo once >> tally; rm -f spool/a spool/b"
	for i := range 20 {
		c.ok("append", "NEWS", fmt.Sprint(i))
		news += fmt.Sprintln(i)
	}
	landed, failed := c.run(script, "--id", "landed"), c.run("exit 7", "--id", "failed")
	c.ok("counter", "add", "n", "1")
	c.ok("counter", "add", "n", "1")
	c.prints("old\n", "cat", "NEWS", "--at", "1")

	c.ok("retain", "--age", "1s")
	eventually(t, "the receipts are abridged", func() bool { return c.receipt("landed").Abridged && c.receipt("failed").Abridged })
	if again := c.run(script, "--id", "landed"); again.Outcome != api.Committed || again.Version != landed.Version || again.Fork != landed.Fork {
		t.Errorf("the run was %v, and is now %v", landed, again)
	}
	if again := c.run("true", "--id", "failed"); again.Outcome != api.Aborted || again.Reason != failed.Reason || again.ExitCode != 7 {
		t.Errorf("the run was %v, and is now %v", failed, again)
	}
	if said := c.exits(0, "run", "--id", "landed", "--", "sh", "-ec", script).stderr; strings.Contains(said, "has been used for") {
		t.Errorf("a repeat was taken for another command: %s", said)
	}
	contains(t, c.try("run", "--dry-run", "--id", "landed", "--", "true").stderr, "another kind of request")
	contains(t, c.try("revert", "landed").stderr, "older than the history")
	c.prints("once\n", "cat", "tally")
	c.prints("stays\n", "ls", "spool")
	c.ok("append", "NEWS", "last")
	c.prints(news+"last\n", "cat", "NEWS")
	c.ok("verify")

	file := filepath.Join(t.TempDir(), "backup")
	c.ok("retain", "5", "--age", "30d")
	c.ok("backup", file)
	c.ok("down")
	restored := newCluster(t)
	restored.ok("restore", file)
	type setting struct{ Seconds, Versions uint64 }
	if got := decode[struct {
		KeepAge setting `json:"keep_age"`
	}](t, restored.ok("status", "--json")).KeepAge; got != (setting{30 * 86400, 5}) {
		t.Errorf("the restored cluster retains %+v", got)
	}
}
