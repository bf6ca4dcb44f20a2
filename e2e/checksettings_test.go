package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

const confRule = "[[merge]]\npath = \"app.conf\"\nrule = \"keys\"\n"

func TestWhatACheckWritesPassesTheOtherChecks(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("app.conf", "a=1\n")
	for _, test := range []struct{ ofRule, required, failure string }{
		{"! grep broken app.conf", "echo b=broken >>app.conf", "A merge rule's check"},
		{"touch made", "test ! -e made && echo b=2 >>app.conf", "The tenant's required check"},
		{"echo >>made", "echo b=$(date +%N) >app.conf", "keep changing"},
		{"cp app.conf made", "echo b=2 >app.conf", ""},
	} {
		c.setPolicy(confRule + "check = '" + test.ofRule + "'\n")
		c.ok("tenant", "set", "red", "--required-check", test.required)
		receipt := c.run("echo >>other", "--tenant", "red")
		if (receipt.Outcome == api.Committed) != (test.failure == "") || !strings.Contains(receipt.Detail, test.failure) {
			t.Errorf("%+v ended with %v", test, receipt)
		}
	}
	c.prints("b=2\n", "cat", "made")
}

func TestACommitPassesTheChecksOfItsMoment(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("app.conf", "a=1\n")
	c.ok("tenant", "set", "red", "--required-check", `test -z "$STRICT" && { `+checkAwaitsRival+"; }")
	change := func(id string, meanwhile func()) *api.Receipt {
		c.ok("run", "--tenant", "red", "--detach", "--id", id, "--", "sh", "-c", "echo agent; echo "+id+"=1 >>app.conf")
		c.awaitOutput(id, "ready")
		meanwhile()
		defer c.tellChecks(id)()
		return c.receipt(id)
	}
	harmless := change("harmless", func() { c.setPolicy(strings.Replace(confRule, "app", "other", 1)) })
	if harmless.Outcome != api.Committed || harmless.Attempts != 1 || c.agentRuns("harmless") != 1 {
		t.Errorf("after a policy about another file: %v", harmless)
	}
	ended(t, change("secret", func() { c.ok("tenant", "set", "red", "--secret", "STRICT=yes") }), api.Aborted, api.ReasonCheckFailed)
	c.ok("tenant", "set", "red", "--secret", "")
	ended(t, change("broken", func() { c.setPolicy(confRule + "check = '! grep broken app.conf'\n") }), api.Aborted, api.ReasonCheckFailed)
}

func TestACommitThatWaitsPassesARulesNewCheck(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("exits.conf", "a=1\n", "submits.conf", "a=1\n", "sound.conf", "a=1\n", "unruled", "a=1\n")
	c.ok("tenant", "set", "red")
	const submit = "python3 -c 'import branchyard; print(\"done\", flush=True); branchyard.Branch().submit()'"
	scripts := map[string]string{
		"exits": "echo b=broken >>exits.conf; " + awaitRival + "; echo done", "submits": "echo b=broken >>submits.conf; " + awaitRival + "; " + submit,
		"sound": "echo b=2 >>sound.conf; " + awaitRival + "; " + submit, "unruled": "echo b=2 >>unruled; " + awaitRival + "; echo done",
	}
	teller := c.open("--tenant", "red")
	for id, script := range scripts {
		c.ok("run", "--tenant", "red", "--detach", "--id", id, "--", "sh", "-c", script)
		c.awaitOutput(id, "ready")
	}
	c.ok("tenant", "pause", "red")
	for id := range scripts {
		teller.exec("touch /cache/signal." + id)
		c.awaitOutput(id, "done")
	}
	c.setPolicy(strings.Replace(confRule, "app", "*", 1) + "check = '! grep broken *.conf'\n")
	c.ok("tenant", "resume", "red")
	ended(t, c.receipt("exits"), api.Aborted, api.ReasonCheckFailed)
	ended(t, c.receipt("submits"), api.Aborted, api.ReasonCheckFailed)
	ended(t, c.receipt("sound"), api.Committed, "")
	ended(t, c.receipt("unruled"), api.Committed, "")
}

func TestAnOpenBranchFollowsItsTenantsSecrets(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--secret", "KEY=first-key", "--secret", "GONE=withdrawn")
	live := c.open()
	live.exec(`echo "$KEY" >/tmp/old`)
	c.ok("tenant", "set", "default", "--secret", "")
	c.ok("tenant", "set", "default", "--secret", "KEY=the-second-key")
	c.sh("true") // the worker has the new settings
	live.exec(`test "${#KEY} $GONE" = "14 " && ! grep -qs GONE[=] /proc/*/environ`)
	live.exec(`echo 1 >f; git add f; git commit -qm "With $KEY and $(cat /tmp/old)"`)
	snapshot := strings.TrimSpace(c.ok("branch", "snapshot", live.id))
	c.ok("tenant", "set", "default", "--secret", "")
	if receipt := c.run("! git log | grep key", "--from", snapshot); receipt.Outcome != api.Committed || !strings.HasPrefix(receipt.Message, "With *** and ***") {
		t.Errorf("a run from the snapshot ended with %v", receipt)
	}
}

func TestAnEarlierCheckPassesOnWhatALaterOneLeaves(t *testing.T) {
	c := up(t, oneOfEach...)
	for _, test := range []struct{ own, required, failure, runs string }{
		{"test -e d/old", "rm -f d/old", "The check", ""},
		{"grep -q 1 new", "echo 2 >new", "The check", ""},
		{"test -x tool", "chmod -x tool", "The check", ""},
		{"test ! -e d/e/f", "mkdir -p d/e; touch d/e/f", "The check", ""},
		{`test "$(ls d)" = old`, "touch d/more", "The check", ""},
		{"! grep -r bad d", "echo bad >d/old", "The check", ""},
		{"git diff --quiet HEAD~1 -- d", "echo 2 >d/old", "The check", ""},
		{"! branchyard context get flag", "branchyard context put flag 1", "The check", ""},
		{"grep -q 1 new && sed -i s/1/11/ new", "echo 2 >new", "The check", ""},
		{"test ! -s tool && touch tool", "echo 2 >tool", "The check", ""},
		{"test ! -s tool && chmod 700 tool && : >tool", "echo 2 >tool", "The check", ""},
		{"touch made && test ! -s made", "echo 2 >made", "The check", ""},
		{"test -x tool && echo 1 >tool", "chmod -x tool", "The check", ""},
		{"touch notes", "date +%N >>notes", "", "own required own"},
		{": >emptied", "date +%N >>emptied", "", "own required own required"},
		{"echo 1 >d/old", "date +%N >d/old", "", "own required own required"},
		{"cat new", "echo 2 >new", "", "own required own"},
		{"cat new", "date +%N >report", "", "own required"},
		{"echo own >>log", "echo required >>log", "", "own required"},
		{"cat new; echo raw >new", "echo formatted >new", "", "own required own required"},
	} {
		c.sh("rm -rf d new; mkdir d; echo 1 >d/old; touch tool; chmod +x tool")
		c.ok("tenant", "set", "red", "--allow-apply", "--required-check", "")
		dry := c.run("echo 1 >new", "--tenant", "red", "--dry-run")
		c.ok("tenant", "set", "red", "--required-check", "echo ran:required; "+test.required)
		receipt := decode[*api.Receipt](t, c.try("apply", dry.Id, "--json", "--tenant", "red", "--check", "echo ran:own; "+test.own).stdout)
		if (receipt.Outcome == api.Committed) != (test.failure == "") || !strings.HasPrefix(receipt.Detail, test.failure) {
			t.Errorf("%+v ended with %v", test, receipt)
		} else if test.failure == "" {
			var runs []string
			for _, word := range strings.Fields(c.ok("logs", receipt.Id)) {
				if name, found := strings.CutPrefix(word, "ran:"); found {
					runs = append(runs, name)
				}
			}
			if got := strings.Join(runs, " "); got != test.runs {
				t.Errorf("%+v ran %s", test, got)
			}
		}
	}
}
