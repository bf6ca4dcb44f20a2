package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAutoApply(t *testing.T) {
	c := up(t)
	c.put("a", "a\n", "b", "b\n", "lib", "1\n")
	refused := c.exits(1, "run", "--auto-apply", "--", "echo", "PAID")
	if contains(t, refused.stderr, "--allow-apply"); refused.stdout != "" {
		t.Errorf("the agent ran: %+v", refused)
	}
	c.exits(2, "run", "--check", "true", "--", "true")
	c.exits(2, "run", "--auto-apply", "--dry-run", "--", "true")
	c.ok("tenant", "set", "default", "--allow-apply")

	// race has a rival commit while the agent works, and returns the agent's receipt and log.
	race := func(id, agent, rival string, flags ...string) (*api.Receipt, string) {
		gate := newGate()
		start := append([]string{"run", "--detach", "--auto-apply", "--id", id}, flags...)
		c.ok(append(start, "--", "sh", "-ec", "cat a b lib > /dev/null; "+agent+"; echo PAID; "+gate.script())...)
		c.awaitOutput(id, "PAID")
		c.sh(rival, "--id", id+"-rival")
		gate.open(t)
		receipt, log := c.receipt(id), c.ok("logs", id)
		if strings.Count(log, "PAID") != 1 {
			t.Errorf("%s was not paid for once:\n%s", id, log)
		}
		return receipt, log
	}

	receipt, log := race("reads", "echo ours >> a; git commit -qam Mine", "echo 2 > lib",
		"--check", "echo checked $(cat lib)")
	if receipt.Outcome != api.Committed || receipt.AppliedFrom != "reads" || receipt.Message != "Mine" {
		t.Errorf("got %v", receipt)
	}
	contains(t, log, "checked 2")
	c.prints("a\nours\n", "cat", "a")

	checking := newGate()
	c.ok("run", "--detach", "--auto-apply", "--id", "again", "--check",
		`echo checked $(cat lib); [ $BRANCHYARD_ATTEMPT != 1 ] || `+checking.script(),
		"--", "sh", "-c", "echo PAID | tee paid")
	c.awaitOutput("again", "checked 2") // it is stopped when the rival commits
	c.put("lib", "3\n")
	receipt, log = c.receipt("again"), c.ok("logs", "again")
	if receipt.Version == 0 || log != "PAID\nchecked 2\nchecked 3\n" {
		t.Errorf("got %v, and the log %q", receipt, log)
	}

	if receipt, _ = race("depends", "touch c", "echo 4 > lib", "--depends", "lib"); receipt.Reason != api.ReasonConflict {
		t.Errorf("got %v", receipt)
	}

	receipt, _ = race("clash", "echo ours >> b; echo kept > c", "echo theirs >> b")
	if receipt.Reason != api.ReasonConflict || !receipt.ChangesKept {
		t.Errorf("got %v", receipt)
	}
	for repair, why := range map[string]string{"exit 3": "code 3", "true": "did not read", "cat b": "did not change"} {
		contains(t, c.exits(1, "apply", "clash", "--repair", repair).stderr, why)
	}
	contains(t, c.ok("apply", "clash", "--repair", `echo $BRANCHYARD_STALE; cat; branchyard refresh; echo ours >> b`),
		"b\n# b was changed at version", "by run clash-rival", "+theirs\n", "was dropped", "+ours\n")
	c.prints("b\ntheirs\nours\n", "cat", "b")
	c.prints("kept\n", "cat", "c")
	contains(t, c.exits(1, "apply", "clash", "--repair", "true").stderr, "already")

	receipt, _ = race("repaired", "echo 1 >> a; branchyard context put k ours",
		"echo 2 >> a; branchyard context put k theirs",
		"--repair", "echo 1 >> a; branchyard context put k $(branchyard context get k)+ours")
	if receipt.Outcome != api.Committed || receipt.Repairs != 1 {
		t.Errorf("got %v", receipt)
	}
	c.prints("a\nours\n2\n1\n", "cat", "a")
	contains(t, c.ok("context", "get", "k"), "theirs+ours")

	// The repair is told of what stands in the way, where that is another path.
	c.put("full/x", "x\n")
	race("swaps", "mkdir new; echo ours > new/f; rm -r full; echo ours > full", "echo theirs > new; touch full/y")
	contains(t, c.exits(1, "apply", "swaps", "--repair", "cat; false").stdout, "# new is a file\n", "+theirs\n", " x\n+y\n")

	// However the second part aborts, what is kept is all that the agent did.
	c.ok("message", "send", "box", "hello")
	c.exits(1, "run", "--auto-apply", "--id", "received", "--", "sh", "-ec", "branchyard message receive box > answer")
	contains(t, c.exits(1, "apply", "received").stderr, "received from the mailbox")
	c.ok("tenant", "set", "frugal", "--allow-apply", "--max-reads", "20")
	contains(t, c.exits(1, "run", "--tenant", "frugal", "--auto-apply", "--id", "quota",
		"--check", "for n in $(seq 30); do test -e $n; done; true", "--", "sh", "-c", "echo kept > work").stderr, "read_quota")
	contains(t, c.ok("diff", "quota"), "+kept\n")
	c.ok("verify")
}

func TestAutoApplyUnderARuleWithACheck(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "default", "--allow-apply")
	c.put("table", "1\n")
	c.setPolicy("[[merge]]\npath = \"table\"\nrule = \"lines\"\ncheck = \"echo CHECKED\"\n")
	c.ok("run", "--detach", "--auto-apply", "--id", "edit", "--", "sh", "-ec", "echo 2 >> table; echo PAID")
	eventually(t, "it has printed two lines", func() bool { return strings.Count(c.ok("logs", "edit"), "\n") >= 2 })
	if log := c.ok("logs", "edit"); log != "PAID\nCHECKED\n" {
		t.Fatalf("got %q", log)
	}
	c.endsFor("", c.receipt("edit"))
}
