package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// landsOnce makes one request several times at once, and once more afterwards. It returns the run that committed.
func (c *cluster) landsOnce(args ...string) (id string) {
	c.t.Helper()
	results := make([]result, 5)
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() { results[i] = c.try(slices.Concat(args, []string{"--json"})...) })
	}
	group.Wait()
	for _, got := range results {
		if receipt := decode[*api.Receipt](c.t, got.stdout); receipt.Outcome == api.Committed && id == "" {
			id = receipt.Id
		} else {
			ended(c.t, receipt, api.Aborted, api.ReasonAlreadyDone)
		}
	}
	contains(c.t, c.aborts(api.ReasonAlreadyDone, args...).Detail, "Run "+id+" has")
	return id
}

func TestApplyAndRevertTakeEffectOnce(t *testing.T) {
	c := up(t, "--workers", "2")
	c.put("NEWS", "old\n")
	c.setPolicy(agentRules)
	holds := func(count, news string) {
		t.Helper()
		c.prints(count+"\n", "counter", "get", "n")
		c.prints(news, "cat", "NEWS")
	}
	c.sh("echo passed >> NEWS; branchyard counter add n 5", "--dry-run", "--id", "plan")
	// This keeps the same changes under a second id.
	c.aborts(api.ReasonCheckFailed, "apply", "plan", "--id", "copy", "--check", "false")
	applied := c.landsOnce("apply", "plan")
	c.aborts(api.ReasonAlreadyDone, "apply", "copy")
	c.sh("echo passed >> NEWS")
	holds("5", "old\npassed\npassed\n")

	reverted := c.landsOnce("revert", applied)
	holds("0", "old\npassed\n")
	c.landsOnce("revert", reverted)
	holds("5", "old\npassed\npassed\n")
	c.aborts(api.ReasonAlreadyDone, "apply", "plan")
	c.ok("revert", applied)
	holds("0", "old\npassed\n")
	c.landsOnce("apply", "plan")
	holds("5", "old\npassed\npassed\n")

	c.prints("", "context", "list")
	c.exits(1, "context", "delete", "private/(branchyard)/reverted/1")
	c.ok("verify")
}

func TestAnAppliedChangeKeepsItsTenantAndMessage(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "red")
	c.sh("echo bad > bad; branchyard counter add n 1", "--tenant", "red", "--dry-run", "--id", "plan", "-m", "Red did this")
	if receipt := decode[*api.Receipt](t, c.ok("apply", "plan", "--json")); receipt.Tenant != "red" || receipt.Message != "Red did this" {
		t.Fatalf("got %v", receipt)
	}
	c.sh("branchyard counter add n 10", "--tenant", "red", "--id", "second")
	c.ok("revert", "second")
	c.landsOnce("revert", "--all-of", "red", "--since", "0")
	c.prints("", "ls")
	c.prints("0\n", "counter", "get", "n")
}

func TestAFileFromTheWorkspaceIsNeverScratch(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("data/golden.log", "precious\n", "notes", "n\n")
	c.sh("echo work > plan.log", "--dry-run", "--id", "plan")
	c.sh(`printf '*.log\nbuild/\n' > .gitignore`)
	receipt := c.run(`mv data fixtures; sed -i s/p/P/ fixtures/golden.log; mkdir build; mv notes build/
		test -d .git; if mv build/notes .git/; then exit 1; fi; touch new.log build/a build/b`)
	if receipt.Ignored != 3 || !slices.Equal(receipt.IgnoredPaths, []string{"build/", "new.log"}) {
		t.Fatalf("got %v", receipt)
	}
	contains(t, c.ok("receipt", receipt.Id), "3 new paths", "build/, new.log")
	c.sh("rm fixtures/golden.log", "--id", "removal")
	c.ok("revert", "removal")
	c.ok("apply", "plan")
	c.prints("Precious\nn\nwork\n", "run", "--", "cat", "fixtures/golden.log", "build/notes", "plan.log")
}

func TestRevertingMoreThanOneCommitHolds(t *testing.T) {
	c := up(t, "--workers", "1", "--sequencers", "1", "--stores", "1")
	c.put("swap", "a file\n", "z/changed", "old\n")
	c.sh("mkdir kept; echo x > kept/x; rm swap")
	dir := writeFiles(t, "z/changed", "new\n", "swap/inner", "in a directory\n")
	for i := range limits.CommitPaths + 1 {
		path := filepath.Join(dir, fmt.Sprint("d", i/1000), fmt.Sprint(i))
		if i%1000 == 0 {
			_ = os.Mkdir(filepath.Dir(path), 0o755) // the write below fails too
		}
		if err := os.WriteFile(path, nil, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	c.ok("import", dir, "--overwrite", "--id", "big")
	names := c.ok("ls")
	c.ok("revert", "big", "--id", "undo")
	c.prints("kept/\nz/\n", "ls")
	c.prints("old\n", "cat", "z/changed")
	c.ok("revert", "undo")
	c.prints(names, "ls")
	c.prints("new\n", "cat", "z/changed")
	if count := strings.Count(c.ok("ls", "d77"), "\n"); count != 1000 {
		t.Fatalf("%d of a directory's 1000 files came back", count)
	}
	c.ok("verify")
}
