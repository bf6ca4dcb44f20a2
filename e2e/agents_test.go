package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// A tenant's runs on one worker share a build cache, and nothing else. That is how these tests let an
// agent know that its rival has committed.
const awaitRival = `echo ready; until [ -e "/cache/signal.$BRANCHYARD_RUN" ]; do sleep 0.02; done`

// race starts a script, commits a rival once the script reaches awaitRival, and returns the script's receipt.
func (c *cluster) race(id, script, rival string, flags ...string) *api.Receipt {
	c.t.Helper()
	c.ok(slices.Concat([]string{"run", "--detach", "--id", id}, flags, []string{"--", "sh", "-ec", script})...)
	c.awaitOutput(id, "ready")
	c.sh(rival, "--id", id+"-rival")
	c.sh(`touch "/cache/signal.` + id + `"`)
	defer c.tellChecks(id)()
	return c.receipt(id)
}

// ended fails the test unless a receipt has this outcome and reason, and returns its detail.
func ended(t *testing.T, receipt *api.Receipt, outcome, reason string) string {
	t.Helper()
	if receipt.Outcome != outcome || receipt.Reason != reason {
		t.Fatalf("got %v, want %s %s", receipt, outcome, reason)
	}
	return receipt.Detail
}

// aborts runs a command that starts a run, which must abort for this reason, and returns its receipt.
func (c *cluster) aborts(reason string, args ...string) *api.Receipt {
	c.t.Helper()
	receipt := decode[*api.Receipt](c.t, c.exits(1, append(args, "--json")...).stdout)
	ended(c.t, receipt, api.Aborted, reason)
	return receipt
}

const agentRules = `
[[merge]]
path = "NEWS"
rule = "append"
[[merge]]
path = "list"
rule = "lines"
`

func TestRewritesInTheMountMerge(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("NEWS", "old\n", "list", "a\nb\nc\nd\ne\n", "n", "0\n")
	c.setPolicy(agentRules)
	receipt := c.race("edit", "echo ours >> NEWS; sed -i s/a/A/ list; "+awaitRival, "echo rival >> NEWS; sed -i s/e/E/ list")
	if receipt.Attempts != 1 || fmt.Sprint(receipt.Merged, receipt.Excused) != "[NEWS list] [NEWS list]" {
		t.Fatalf("got %v", receipt)
	}
	c.prints("old\nrival\nours\n", "cat", "NEWS")
	c.prints("A\nb\nc\nd\nE\n", "cat", "list")

	// A file that is first read late is read at a newer snapshot.
	if receipt := c.race("late", awaitRival+"; sleep 0.3; n=$(cat n); echo $((n+1)) > n", "echo 10 > n"); receipt.Attempts != 1 {
		t.Fatalf("got %v", receipt)
	}
	c.prints("11\n", "cat", "n")
}

func TestRepair(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("NEWS", "", "n", "0\n")
	c.setPolicy(agentRules)
	const work = `n=$(cat n); echo $((n+1)) > n; echo "$BRANCHYARD_RUN $BRANCHYARD_ATTEMPT" | tee costly >> NEWS; ` + awaitRival

	receipt := c.race("command", work, "echo 10 > n; echo rival >> NEWS", "--repair", `cat; n=$(cat $BRANCHYARD_STALE); echo $((n+1)) > n`)
	if receipt.Outcome != api.Committed || receipt.Repairs != 1 || receipt.ConflictAborts != 1 {
		t.Fatalf("got %v", receipt)
	}
	contains(t, c.ok("logs", "command"), "by run command-rival\n--- a/n\n", "-0\n+10\n")
	c.prints("11\n", "cat", "n")
	c.prints("rival\ncommand 1\n", "cat", "NEWS")

	// A repair that does not look at what is stale would lose the increment.
	if receipt := c.race("lazy", work, "echo 20 > n", "--repair", "true"); receipt.Repairs != 0 || receipt.Attempts != 2 {
		t.Fatalf("got %v", receipt)
	}
	c.prints("21\n", "cat", "n")
	c.prints("lazy 2\n", "cat", "costly")

	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("the rest needs Python")
	}
	const python = `
import os, socket
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
replies = link.makefile("rb")
def call(*fields):
    link.sendall(b" ".join(b"%d" % len(f) for f in fields) + b"\n" + b"".join(fields))
    status, *result = [replies.read(int(n)) for n in replies.readline().split()]
    assert status == b"ok", result
    return result
call(b"expect_repair")
call(b"counter_add", b"runs", b"1")
while True:
    n = int(open("n").read())
    call(b"write", b"n", b"%d\n" % (n + 1))
    os.system(os.environ["WAIT"])
    print(call(b"submit")[:3], flush=True)
`
	receipt = c.race("socket", `python3 -c "$AGENT"`, "echo 30 > n", "-e", "AGENT="+python, "-e", "WAIT="+awaitRival)
	if receipt.Outcome != api.Committed || receipt.Repairs != 1 {
		t.Fatalf("got %v: %s", receipt, c.try("logs", "socket").stderr)
	}
	contains(t, c.ok("logs", "socket"), fmt.Sprintf("[b'n', b'%d', b'socket-rival']", receipt.Conflicts[0].Version))
	c.prints("31\n", "cat", "n")
	c.prints("1\n", "counter", "get", "runs")
}

func TestReservingUpFrontLosesNoAttempt(t *testing.T) {
	c := up(t)
	c.put("dir/n", "0\n")
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if receipt := c.run(`n=$(cat dir/n); echo $((n+1)) > dir/n`, "--reserve", "dir/*"); receipt.Attempts != 1 {
				t.Errorf("got %v", receipt)
			}
		})
	}
	group.Wait()
	c.prints("8\n", "cat", "dir/n")
}

func TestWaitingForAReservationUsesNoTimeLimit(t *testing.T) {
	c := up(t)
	c.ok("run", "--detach", "--id", "holder", "--reserve", "n", "--timeout", "4s", "--", "sh", "-c", "echo ready; sleep 600")
	c.awaitOutput("holder", "ready")
	receipt := c.run("echo 1 > n", "--reserve", "n", "--timeout", "2s")
	ended(t, receipt, api.Committed, "")
	if holder := c.receipt("holder"); holder.Reason != api.ReasonTimeLimit || holder.EndedUnixNs > receipt.EndedUnixNs {
		t.Fatalf("the holder got %v, and the other %v", holder, receipt)
	}
}

func TestRacingReceiversGetOneMessageEach(t *testing.T) {
	c := up(t)
	c.sh("for i in 0 1 2 3 4 5 6 7 8 9; do branchyard message send box $i; done")
	got := make([]string, 10)
	var group sync.WaitGroup
	for i := range got {
		group.Go(func() { got[i] = strings.TrimSpace(c.try("message", "receive", "box").stdout) })
	}
	group.Wait()
	if slices.Sort(got); strings.Join(got, " ") != "0 1 2 3 4 5 6 7 8 9" {
		t.Fatalf("they received %q", got)
	}
}

func TestExploreThenApply(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("NEWS", "old\n", "src/a", "a\n", "src/gone", "", "doc/x", "x\n")
	c.setPolicy(agentRules)
	c.ok("tenant", "set", "red", "--max-reads", "8")
	c.sh("for i in 1 2 3 4 5 6 7 8 9; do echo $i > doc/$i; done")
	red := c.as("red")
	const explore = "cat doc/* >/dev/null || true; echo A > src/a; rm src/gone; ln -s a src/link; echo ours >> NEWS; branchyard counter add n 1"
	contains(t, ended(t, red.run(explore), api.Aborted, api.ReasonReadQuota), `"cat"`, "--dry-run")
	red.sh(explore, "--dry-run", "--id", "plan")
	c.prints("a\n", "cat", "src/a")

	c.sh("echo rival >> NEWS; echo y > doc/x", "--id", "rival")
	red.aborts(api.ReasonForbidden, "apply", "plan")
	c.ok("tenant", "set", "red", "--allow-apply", "--max-reads", "0")
	if conflict := red.aborts(api.ReasonConflict, "apply", "plan", "--depends", "doc/**").Conflicts[0]; conflict.Path != "doc/x" || conflict.Run != "rival" {
		t.Fatalf("the conflict is %v", conflict)
	}
	red.aborts(api.ReasonCheckFailed, "apply", "plan", "--check", "grep -q a src/link")
	receipt := decode[*api.Receipt](t, red.ok("apply", "plan", "--depends", "src", "--check", "grep -q A src/link", "--json"))
	if receipt.AppliedFrom != "plan" {
		t.Fatalf("got %v", receipt)
	}
	c.prints("old\nrival\nours\n", "cat", "NEWS")
	c.prints("1\n", "counter", "get", "n")
	c.exits(1, "cat", "src/gone")
	red.aborts(api.ReasonAlreadyDone, "apply", "plan")

	// A run that used up its attempts keeps its work too.
	lost := c.race("lost", "cat doc/x; echo work > result; "+awaitRival, "echo z > doc/x", "--max-attempts", "1")
	contains(t, ended(t, lost, api.Aborted, api.ReasonConflict), "lost-rival", "apply lost")
	red.exits(1, "apply", "lost")
	c.ok("apply", "lost")
	c.prints("work\n", "cat", "result")
}

func TestTheOperatorsCheckHasOnlyItsTenantsRights(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("secret/file", "hidden\n")
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue", "--read-prefix", "open")
	c.sh("branchyard context put private/red/key mine; branchyard message send red mine", "--tenant", "red")
	c.sh("mkdir open; echo work > open/result", "--tenant", "blue", "--dry-run", "--id", "plan")
	for _, check := range []string{
		"branchyard context get private/red/key", "branchyard message receive red", "cat secret/file", "git log -p | grep hidden",
	} {
		c.aborts(api.ReasonCheckFailed, "apply", "plan", "--check", check)
	}
	c.ok("apply", "plan", "--check", "test -f open/result")
}

func TestRevert(t *testing.T) {
	c := up(t)
	c.put("NEWS", "old\n", "a", "1\n", "d/file", "x\n")
	c.setPolicy(agentRules)
	c.sh("echo bad >> NEWS; echo 2 > a; rm -r d; echo now a file > d; branchyard counter add n 5; branchyard context put k v", "--id", "bad")
	c.sh("echo good >> NEWS")
	c.ok("revert", "bad")
	contains(t, c.sh("cat NEWS a d/file; branchyard counter get n; ! branchyard context get k"), "old\ngood\n1\nx\n0\n")

	c.ok("tenant", "set", "blue")
	blue := c.as("blue")
	since := fmt.Sprint(blue.run("echo 2 > a").Version - 1)
	blue.sh("echo 3 > a; echo new > b", "--id", "second")
	c.sh("echo mine > b", "--id", "other")
	if conflict := c.aborts(api.ReasonConflict, "revert", "--all-of", "blue", "--since", since).Conflicts[0]; conflict.Path != "b" || conflict.Run != "other" {
		t.Fatalf("the conflict is %v", conflict)
	}
	c.ok("revert", "other")
	c.ok("revert", "--all-of", "blue", "--since", since)
	c.prints("1\n", "cat", "a")
	c.exits(1, "cat", "b")
	c.ok("verify")
}

func TestATenantsGuards(t *testing.T) {
	c := up(t)
	c.put("src/a", "a\n", "vault/key", "k\n")
	const secret = "hunter2-very-secret"
	c.ok("tenant", "set", "red", "--read-prefix", "src", "--write-prefix", "src/out", "--secret", "KEY="+secret,
		"--required-check", `test -z "$SKIP" && ! grep -rq BAD src`)
	red := c.as("red")

	contains(t, red.sh("ls; ! cat vault/key 2>&1; mkdir src/out; echo ok > src/out/x", "-e", "SKIP=1"), "src\n", "Permission denied")
	contains(t, ended(t, red.run("echo b > src/a"), api.Aborted, api.ReasonForbidden), `"src/a"`)
	ended(t, red.run("echo BAD > src/out/x"), api.Aborted, api.ReasonCheckFailed)
	red.exits(1, "append", "src/out/x", "BAD")
	c.prints("ok\n", "cat", "src/out/x")

	red.sh(`printf %.7s "$KEY"; printf '%s\n' "${KEY#???????}"; echo "$KEY" >&2 # `+secret, "--id", "leak", "-m", secret)
	logs := red.exits(0, "logs", "leak")
	if shown := logs.stdout + logs.stderr + red.ok("receipt", "leak", "--json"); strings.Contains(shown, "hunter2") || logs.stdout != "***\n" {
		t.Fatalf("the secret shows: %s", shown)
	}
}

func TestARunGetsItsEnvironmentAndInput(t *testing.T) {
	c := up(t)
	command := c.command(t.Context(), "run", "-i", "-e", "GREETING=hello", "--", "sh", "-c", `echo "$GREETING $(cat)" > out`)
	command.Stdin = strings.NewReader("world")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.prints("hello world\n", "cat", "out")
}

func TestAStoppingWorkerFinishesItsRuns(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("run", "--detach", "--id", "slow", "--", "sh", "-c", "echo started; sleep 2; echo done > out")
	c.awaitOutput("slow", "started")
	c.ok("node", "stop", "worker-1")
	ended(t, c.receipt("slow"), api.Committed, "")
}
