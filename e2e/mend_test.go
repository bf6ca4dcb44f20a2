package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// wantsGood is a check that does all it can to leave a trace before it fails.
const wantsGood = `grep -qx good "$BRANCHYARD_RUN" && exit
echo x >leak; branchyard counter add leaks 1; branchyard message send leaks x
echo "it is not $(echo GOOD | tr A-Z a-z): $KEY"; exit 3`

func TestAFailedCheckGoesBack(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "red", "--allow-apply", "--secret", "KEY=hunter2-hunter2", "--required-check", wantsGood)
	const bad, good, told = `echo agent; echo bad >$BRANCHYARD_RUN; `, `echo good >$BRANCHYARD_RUN`, `grep -q 'it is not good: [*][*][*]$'`
	ends := func(c *cluster, receipt *api.Receipt, reason string, handedBack uint32) {
		c.t.Helper()
		if receipt.Reason != reason || receipt.Checks.GetHandedBack() != handedBack || receipt.Attempts != 1 || receipt.ChangesKept != (reason != "") {
			c.t.Fatalf("want the reason %q after %d failures, and got %v\n%v", reason, handedBack, receipt, c.try("logs", receipt.Id))
		}
	}
	for id, test := range map[string]struct {
		script     string
		flags      []string
		reason     string
		handedBack uint32
		kept       string
	}{
		"submit": {script: bad + `touch /tmp/alive; branchyard submit --mend >/tmp/news || [ $? = 7 ]; grep -q 'required check .* exit code 3' /tmp/news
			test -e /tmp/alive; test ! -e leak; ` + told + ` /tmp/news; ` + good + `; branchyard submit --mend; exit 1`, handedBack: 1},
		"json": {script: bad + `branchyard submit --mend --json | grep -q '"failed_check":{"command":.*"exit_code":3,"name":"required"'; ` + good, handedBack: 1},
		"python": {script: bad + `python3 -c 'from branchyard import Branch; back = Branch().submit_or_mend()
assert back.failed_check[::2] == ("required", 3) and back.failed_check.output in back.summary and not back.changes'; ` + good, handedBack: 1},
		"repair": {script: bad, flags: []string{"--mend", "--repair", `[ "$BRANCHYARD_CHECK $BRANCHYARD_CHECK_EXIT" = "required 3" ] && ` + told + ` && ` + good}, handedBack: 1},
		"auto":   {script: bad, flags: []string{"--auto-apply", "--mend", "--repair", good}, handedBack: 1},

		"same":           {script: bad + `until branchyard submit --mend; do :; done`, reason: api.ReasonCheckFailed, handedBack: 1, kept: "+bad"},
		"endless":        {script: bad + `until branchyard submit --mend; do echo $((n += 1)) >endless; done`, reason: api.ReasonCheckFailed, handedBack: limits.Attempts - 1, kept: "+5"},
		"once":           {script: bad + `branchyard submit --mend || ` + good, flags: []string{"--max-attempts", "1"}, reason: api.ReasonCheckFailed, kept: "+bad"},
		"old-call":       {script: bad + `python3 -c 'from branchyard import Branch; Branch().submit_or_refresh()'; ` + good, reason: api.ReasonCheckFailed, kept: "+bad"},
		"unasked":        {script: bad + `branchyard submit; ` + good, reason: api.ReasonCheckFailed, kept: "+bad"},
		"unasked-repair": {script: bad, flags: []string{"--repair", `[ -z "$BRANCHYARD_CHECK" ] || ` + good}, reason: api.ReasonCheckFailed, kept: "+bad"},
		"idle":           {script: bad, flags: []string{"--mend", "--repair", `echo bad >idle`}, reason: api.ReasonCheckFailed, handedBack: 1, kept: "+bad"},
		"half":           {script: bad, flags: []string{"--mend", "--repair", good + `; exit 1`}, reason: api.ReasonCheckFailed, handedBack: 1, kept: "+bad"},
	} {
		t.Run(id, func(t *testing.T) {
			c := c.with(t)
			ends(c, c.run(test.script, slices.Concat([]string{"--tenant", "red", "--id", id}, test.flags)...), test.reason, test.handedBack)
			if runs := c.agentRuns(id); runs != 1 {
				t.Errorf("the agent ran %d times", runs)
			} else if test.reason == "" {
				c.prints("good\n", "cat", id)
			} else {
				contains(t, c.ok("diff", id), test.kept)
			}
		})
	}

	t.Run("open", func(t *testing.T) {
		c := c.with(t)
		c.ok("branch", "open", "--tenant", "red", "--id", "open")
		c.ok("branch", "exec", "open", "--", "sh", "-c", bad+`sleep 600 >/dev/null 2>&1 & echo $! >/tmp/pid`)
		contains(t, c.exits(7, "branch", "commit", "--mend", "open").stdout, "exit code 3", "it is not good: ***")
		c.ok("branch", "exec", "open", "--", "sh", "-ec", `kill -0 $(cat /tmp/pid); echo worse >open`)
		contains(t, c.exits(7, "branch", "commit", "--mend", "open", "--json").stdout, `"outcome":"check_failed"`, `"exit_code":3`)
		c.ok("branch", "exec", "open", "--", "sh", "-c", good)
		c.ok("branch", "commit", "--mend", "open")
		ends(c, c.receipt("open"), "", 2)

		c.python(pythonRaises + `
from branchyard.cluster import CheckFailed, Cluster
cluster = Cluster.from_environment()
with cluster.open(tenant="red") as branch:
    branch.write(branch.id, b"bad\n")
    check = raises(CheckFailed, branch.commit, mend=True).check
    assert check.exit_code == 3 and check.output.endswith("it is not good: ***\n"), check
    branch.write(branch.id, b"good\n")
    assert branch.commit(mend=True).committed
with cluster.open(tenant="red") as branch:
    branch.write(branch.id, b"bad\n")
    assert branch.commit().reason == "check_failed"
draft, mend = "echo bad >$BRANCHYARD_RUN", "echo good >$BRANCHYARD_RUN"
assert cluster.start(draft, tenant="red", repair=mend).wait().reason == "check_failed"
assert cluster.start(draft, tenant="red", repair=mend, mend=True).wait().committed
`)
		contains(t, c.exits(2, "branch", "open", "--mend").stderr, "repair command")
		branch := succeeds(c.library().Open(t.Context(), &api.RunSpec{Tenant: "red"}))(t)
		c.must(branch.Write(t.Context(), branch.ID, strings.NewReader("bad\n")))
		if _, conflict, err := branch.CommitOrMend(t.Context(), ""); conflict.GetFailedCheck().GetExitCode() != 3 {
			t.Fatalf("the first commit gave %v and %v", conflict, err)
		}
		receipt, _, err := branch.CommitOrMend(t.Context(), "")
		c.must(err)
		ends(c, receipt, api.ReasonCheckFailed, 1)
	})

	t.Run("long output", func(t *testing.T) {
		c := c.with(t)
		c.ok("tenant", "set", "loud", "--secret", "KEY=hunter2-hunter2", "--required-check", `echo first; printf '\377\0\033'; yes "$KEY" | head -c 1600000; echo last; exit 1`)
		c.ok("branch", "open", "--tenant", "loud", "--id", "loud")
		c.ok("branch", "exec", "loud", "--", "touch", "loud")
		said := c.exits(7, "branch", "commit", "--mend", "loud").stdout
		contains(t, said, "\nfirst\n???***\n", "bytes are left out", "***\nlast\n")
		if len(said) > 17<<10 || !utf8.ValidString(said) || strings.Contains(said, "ter2") {
			t.Errorf("it printed %d bytes: %.300q", len(said), said)
		}
		contains(t, c.ok("branch", "close", "loud", "--json"), `"changes_kept":true`)
	})

	c.exits(1, "cat", "leak")
	c.prints("0\n", "counter", "get", "leaks")
	c.as("red").exits(1, "message", "receive", "leaks")
	c.ok("verify")
}

func TestAnAgentThatMendsHoldsUpNobody(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("src/n", "0\n")
	c.ok("tenant", "set", "red", "--required-check", `! grep -r bad src`)
	c.ok("run", "--tenant", "red", "--detach", "--id", "slow", "--", "sh", "-ec",
		`echo bad >src/slow; branchyard submit --mend || echo mending; branchyard message receive go --wait 5m; echo fine >src/slow`)
	c.awaitOutput("slow", "mending")
	contains(t, c.ok("runs", "--live", "--json"), `"place":0`)
	c.sh(`echo 1 >src/n`, "--tenant", "red")
	c.as("red").ok("message", "send", "go", "now")
	if receipt := c.receipt("slow"); receipt.Outcome != api.Committed || receipt.ConflictAborts != 0 {
		t.Errorf("what the failed check read was held against it: %v", receipt)
	}
}

func TestAFailedCheckLeavesNoReservations(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("src/n", "0\n", "input", "0\n")
	c.ok("tenant", "set", "red", "--required-check", `! cat src/* | grep bad`)
	c.sh("for i in $(seq 200); do echo >file$i; done")
	// A run that loses after reading so much reserves all that its next attempt reads.
	c.sh(`cat file* input >/dev/null; echo bad >src/new
		[ $BRANCHYARD_ATTEMPT != 1 ] || { echo ready; sleep 600; }
		branchyard submit --mend || echo mending; branchyard message receive go --wait 5m; echo fine >src/new`, "--tenant", "red", "--detach", "--id", "loser")
	c.awaitOutput("loser", "ready")
	c.sh("echo 1 >input")
	c.awaitOutput("loser", "mending")
	contains(t, c.ok("reservations"), "loser")
	if rival := c.run("echo 1 >src/n"); rival.Outcome != api.Committed || rival.ParkedUs > rival.LevelledUs {
		t.Errorf("a change to what only the failed check had read got %v", rival)
	}
	c.as("red").ok("message", "send", "go", "now")
	if receipt := c.receipt("loser"); receipt.Outcome != api.Committed || receipt.ConflictAborts != 1 {
		t.Errorf("got %v", receipt)
	}
}

func TestAReceiptSplitsItsTimeAndCPU(t *testing.T) {
	c := up(t, "--workers", "1")
	// Each part computes until its own clock shows that it has used this many tenths of a second.
	burn := func(tenths int) string {
		return fmt.Sprintf(`python3 -c 'import time
while time.process_time() < %d / 10: pass'`, tenths)
	}
	c.ok("tenant", "set", "red", "--check-setup", burn(1), "--required-check", burn(2))
	receipt := c.run(burn(3)+"; touch a; branchyard submit --mend", "--tenant", "red", "--id", "split")
	s := decode[struct{ Split api.Split }](t, c.ok("receipt", "split", "--json")).Split
	for i, part := range [][2]uint64{{s.SetupUs, s.SetupCPUUs}, {s.ChecksUs, s.ChecksCPUUs}, {s.AgentUs, s.AgentCPUUs}} {
		if least := uint64(i+1) * 90_000; min(part[0], part[1]) < least {
			t.Errorf("part %d took less than %d µs: %+v", i, least, s)
		}
	}
	took := uint64(receipt.EndedUnixNs-receipt.AcceptedUnixNs)/1000 + receipt.WaitedBeforeUs
	if s.WaitingUs+s.AgentUs+s.SetupUs+s.ChecksUs != took || s.AgentCPUUs+s.SetupCPUUs+s.ChecksCPUUs != receipt.CpuUs {
		t.Errorf("%+v does not add up to %v", s, receipt)
	}
	contains(t, c.ok("receipt", "split"), "  time ", "  CPU ", ", set-up ", ", checks ")
	fromPython := c.python(`import dataclasses, json; from branchyard.cluster import Cluster, Run
print(json.dumps(dataclasses.asdict(Run(Cluster.from_environment(), "split").wait().split)))`)
	if got := decode[api.Split](t, fromPython); got != s {
		t.Errorf("Python has %+v, and Go %+v", got, s)
	}
	if used := c.metric(c.withRole("worker")[0], `branchyard_worker_tenant_cpu_seconds_total{tenant="red"}`); used < 0.54 {
		t.Errorf("the metric has %v s", used)
	}
	if plain := c.run("true"); plain.Checks != nil || plain.Split().AgentUs == 0 {
		t.Errorf("a run with no check has %v", plain)
	}
}
