package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func TestOnlyTheOperatorLandsTheWorkOfATenantLimitedToDryRuns(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "red", "--allow-apply")
	red := c.as("red")
	red.sh("touch before", "--id", "before")
	red.ok("run", "--id", "live", "--detach", "--", "sh", "-ec", "touch live; echo ready; branchyard message receive go --wait 5m")
	red.awaitOutput("live", "ready")
	contains(t, c.ok("tenant", "set", "red", "--dry-runs-only"), "dry runs only")
	c.ok("message", "send", "red/go", "now")
	ended(t, c.receipt("live"), api.Aborted, api.ReasonForbidden)

	said := red.exits(0, "run", "--dry-run", "--id", "dry", "--", "touch", "reviewed").stderr + red.ok("receipt", "dry") + red.ok("runs", "-n", "1")
	if strings.Contains(said, "aborted") || strings.Count(said, "succeeded") != 3 {
		t.Fatalf("of a dry run that succeeded it said:\n%s", said)
	}
	for _, args := range [][]string{
		{"run", "--", "touch", "f"}, {"apply", "dry"}, {"revert", "before"}, {"append", "f", "x"}, {"import", writeFiles(t, "f", "")},
	} {
		contains(t, red.exits(1, args...).stderr, "may only make dry runs")
	}
	red.sh("touch before", "--id", "before")
	c.prints("before\n", "ls")
	c.ok("apply", "dry")
	c.prints("before\nreviewed\n", "ls")
	c.ok("tenant", "set", "red", "--dry-runs-only=false")
	red.sh("touch after")
}

func TestOutputAndKeptChangesCountUntilRetainFreesThem(t *testing.T) {
	c := up(t, oneOfEach...)
	for tenant, script := range map[string]string{"keeper": "head -c 2M /dev/urandom > f", "printer": "head -c 2M /dev/zero"} {
		c.ok("tenant", "set", tenant, "--max-bytes", "1MiB")
		c.sh(script, "--tenant", tenant, "--id", tenant, "--dry-run")
	}
	c.ok("down")
	c.ok("up")
	impatient := c.client(func(options *client.Options) { options.NoRetryOnRefusal = true })
	refused := func(tenant string) bool {
		_, err := impatient.Run(t.Context(), &api.RunSpec{Tenant: tenant, Command: []string{"true"}})
		return refusedBy(err, "bytes")
	}
	if !refused("keeper") || !refused("printer") {
		t.Fatal("a tenant over its quota was let in")
	}
	whole := c.receipt("keeper")

	c.ok("retain", "1")
	for range 3 {
		c.ok("counter", "add", "n", "1")
	}
	eventually(t, "the quota is given back", func() bool { return !refused("keeper") && !refused("printer") })
	eventually(t, "the stores let both go", func() bool {
		return strings.Contains(c.try("logs", "printer").stderr, "its output is gone") && strings.Contains(c.try("logs", "keeper").stderr, "is gone")
	})
	contains(t, c.exits(1, "apply", "keeper").stderr, "its changes are gone")
	contains(t, c.exits(1, "diff", "keeper").stderr, "older than the history")
	var left *api.Receipt
	eventually(t, "the receipt is abridged", func() bool {
		left = c.receipt("keeper")
		return left.Abridged
	})
	if want := (&api.Receipt{
		Id: whole.Id, Tenant: whole.Tenant, Outcome: whole.Outcome, Reason: whole.Reason, Fork: whole.Fork, Attempts: whole.Attempts,
		ChangesKept: whole.ChangesKept, DryRun: whole.DryRun, Abridged: true, Summary: "…", Detail: left.Detail,
	}); !left.EqualVT(want) {
		t.Errorf("the receipt was %v, and is now %v", whole, left)
	}
	c.ok("verify")
}

func TestRunsWithOnlyACheckWaitForSandboxesWithinTheLimit(t *testing.T) {
	c := up(t, append([]string{"--slots", "1"}, oneOfEach...)...)
	c.ok("tenant", "set", "red", "--required-check", "sleep 600")
	t.Cleanup(func() { c.try("kill", "--tenant", "red") })
	impatient := c.client(func(options *client.Options) { options.NoRetryOnRefusal = true })
	for range 200 {
		_, err := impatient.Start(t.Context(), &api.RunSpec{Tenant: "red", Effects: []*api.Effect{{Kind: api.Effect_KIND_COUNTER_ADD, Key: "n", Amount: 1}}})
		if refusedBy(err, api.QuotaSandboxes) {
			return
		}
		c.must(err)
	}
	t.Fatal("200 runs wait for one sandbox")
}
