package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// An openBranch is a run that a test drives.
type openBranch struct {
	*cluster
	id string
}

func (c *cluster) open(flags ...string) openBranch {
	c.t.Helper()
	return openBranch{c, strings.TrimSpace(c.ok(append([]string{"branch", "open"}, flags...)...))}
}

func (b openBranch) script(script string) []string {
	return []string{"branch", "exec", b.id, "--", "sh", "-ec", script}
}

func (b openBranch) exec(script string) {
	b.t.Helper()
	b.ok(b.script(script)...)
}

// talk starts a script, and returns its streams.
func (b openBranch) talk(script string) (*exec.Cmd, io.WriteCloser, *bufio.Reader) {
	command := b.command(b.t.Context(), b.script(script)...)
	command.Stderr = os.Stderr
	input, output := succeeds(command.StdinPipe())(b.t), succeeds(command.StdoutPipe())(b.t)
	if err := command.Start(); err != nil {
		b.t.Fatal(err)
	}
	return command, input, bufio.NewReader(output)
}

func (b openBranch) commit(code int, flags ...string) *api.Receipt {
	b.t.Helper()
	return decode[*api.Receipt](b.t, b.exits(code, append([]string{"branch", "commit", "--json", b.id}, flags...)...).stdout)
}

// failsACheck asks to commit or mend, and expects to be given a failed check with nothing dropped.
func (b openBranch) failsACheck() {
	b.t.Helper()
	conflict := decode[*api.BranchConflict](b.t, b.exits(7, "branch", "commit", "--mend", "--json", b.id).stdout)
	if conflict.FailedCheck == nil || conflict.Restarted || len(conflict.Stale) > 0 {
		b.t.Fatalf("got %v, want a failed check", conflict)
	}
}

// loses asks to commit, and expects to be told of these stale paths.
func (b openBranch) loses(paths ...string) *api.BranchConflict {
	b.t.Helper()
	conflict := decode[*api.BranchConflict](b.t, b.exits(6, "branch", "commit", "--json", b.id).stdout)
	if !slices.EqualFunc(conflict.Stale, paths, func(s *api.StalePath, path string) bool { return s.Path == path }) {
		b.t.Fatalf("the conflict is %v, want %q", conflict, paths)
	}
	return conflict
}

func TestOpenBranchCommands(t *testing.T) {
	c := up(t)
	b := c.open("-e", "WHO=me", "-m", "at first")
	b.exec(`echo $WHO > file; echo kept > /tmp/scratch; mkfifo /tmp/in /tmp/out
		(while read line < /tmp/in; do echo logged; echo "got $line" > /tmp/out; done) &`)
	b.prints("kept\ngot this\n", b.script("cat /tmp/scratch; echo this > /tmp/in; cat /tmp/out")...)
	if got := b.exits(7, b.script("cat; echo out; echo err >&2; exit 7")...); got.stdout != "out\n" || got.stderr != "err\n" {
		t.Errorf("got %+v", got)
	}
	b.exits(143, b.script("kill $$")...)
	contains(t, b.exits(127, "branch", "exec", b.id, "--", "no-such-program").stderr, "no-such-program")
	b.exits(126, "branch", "exec", b.id, "--", "./file")
	contains(t, b.exits(1, "branch", "exec", b.id, "--", "python3", "-c", "import branchyard; branchyard.Branch().submit()").stderr, "can submit")

	// More than a run's log holds, in both directions at once.
	large := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	cat := c.command(t.Context(), b.script("cat")...)
	cat.Stdin = bytes.NewReader(large)
	if !bytes.Equal(succeeds(cat.Output())(t), large) {
		t.Error("cat changed its input")
	}

	interrupted, _, output := b.talk("echo $$; exec sleep 1000")
	pid := succeeds(output.ReadString('\n'))(t)
	_ = interrupted.Process.Signal(os.Interrupt)
	_ = interrupted.Wait()
	eventually(t, "an interrupted command is gone", func() bool { return b.try(b.script("kill -0 "+pid)...).code == 1 })

	c.exits(1, "cat", "file")
	if receipt := b.commit(0, "-m", "in the end"); receipt.Attempts != 1 || receipt.Message != "in the end" {
		t.Errorf("got %v", receipt)
	}
	c.prints("me\n", "cat", "file")
	contains(t, c.ok("logs", b.id), "kept\n", "logged\n")
	contains(t, b.exits(125, b.script("true")...).stderr, "committed")
	b.commit(0)

	closed := c.open()
	closed.exec("echo later > later")
	if receipt := decode[*api.Receipt](t, c.ok("branch", "close", "--json", closed.id)); receipt.Outcome != api.Aborted || receipt.Reason != api.ReasonClosed {
		t.Errorf("got %v", receipt)
	}
	closed.commit(1)
	c.exits(1, "cat", "later")
	c.ok("apply", closed.id)
	c.prints("later\n", "cat", "later")

	// Its caller vanishes in the middle of a command that has more to say than anyone reads.
	forgotten := c.open("--timeout", "3s")
	vanishing, _, _ := forgotten.talk("touch lost; yes")
	if receipt := c.receipt(forgotten.id); receipt.Reason != api.ReasonTimeLimit || receipt.ChangesKept {
		t.Errorf("got %v", receipt)
	}
	_ = vanishing.Process.Kill()
	_ = vanishing.Wait()
	forgotten.commit(3)

	c.ok("run", "--detach", "--id", "plain", "--", "sleep", "1000")
	contains(t, c.exits(125, "branch", "exec", "plain", "--", "true").stderr, "not an open branch")
	c.ok("kill", "plain")
	c.ok("verify")
}

func TestOpenBranchRepairs(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	const increment = "n=$(cat n); echo $((n+1)) > n"
	b := c.open()
	b.exec(increment + "; echo paid > work; sleep 1000 & echo $! > /tmp/pid")
	c.sh(increment, "--id", "rival")
	if stale := b.loses("n").Stale[0]; stale.Run != "rival" || !strings.Contains(stale.Diff, "-0\n+1\n") {
		t.Errorf("got %v", stale)
	}
	// Asking again without a repair lands nothing, and costs nothing.
	contains(t, c.exits(6, "branch", "commit", b.id).stderr, "\n  n")
	b.exec("kill -0 $(cat /tmp/pid)")
	b.loses("n")
	b.exec(increment)
	if receipt := b.commit(0); receipt.ConflictAborts != 1 || receipt.Repairs != 1 {
		t.Errorf("got %v", receipt)
	}
	c.prints("2\n", "cat", "n")
	c.prints("paid\n", "cat", "work")

	// Both make one directory, which no repair can sort out.
	b = c.open()
	b.exec("mkdir new; echo 1 > new/mine; touch /tmp/scratch")
	c.sh("mkdir new; echo 2 > new/theirs")
	for range 2 {
		if !b.loses("new").Restarted {
			t.Error("the branch did not say that it restarted")
		}
	}
	b.prints("theirs\n", b.script("test -e /tmp/scratch; ls new; echo 1 > new/mine")...)
	b.commit(0)
	c.prints("1\n", "cat", "new/mine")

	b = c.open("--repair", increment)
	b.exec(increment)
	c.sh(increment)
	b.commit(0)
	c.prints("4\n", "cat", "n")

	b = c.open("--max-attempts", "1")
	b.exec(increment)
	c.sh(increment)
	if receipt := b.commit(1); receipt.Reason != api.ReasonConflict || !receipt.ChangesKept {
		t.Errorf("got %v", receipt)
	}

	// Each attempt touches a path that no earlier one did, and a rival goes for it.
	b = c.open()
	for attempt := 1; ; attempt++ {
		script := fmt.Sprintf("for i in $(seq %d); do echo mine >> file$i; done", attempt)
		b.exec(script)
		rival := fmt.Sprint("rival", attempt)
		c.ok("run", "--detach", "--id", rival, "--", "sh", "-c", fmt.Sprintf("echo theirs >> file%d", attempt))
		eventually(t, "the rival lands or waits", func() bool {
			got := c.try("receipt", rival)
			return got.code == 0 || strings.Contains(got.stderr, "parked") || strings.Contains(got.stderr, "waiting")
		})
		if got := c.try("branch", "commit", b.id); got.code == 0 {
			break
		} else if got.code != 6 || attempt == 6 {
			t.Fatalf("attempt %d: %+v", attempt, got)
		}
	}
	c.ok("verify")
}

func TestOpenBranchOfATenant(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	c.ok("tenant", "set", "red", "--weight", "1", "--secret", "KEY=hunter2", "--required-check", "! grep -q bad work")
	c.ok("tenant", "set", "blue", "--weight", "1", "--dry-runs-only", "--write-prefix", "blue")
	red, blue := c.as("red"), c.as("blue")

	b := red.open()
	b.prints("*** *** hunt", b.script("printf '%s hun' $KEY; sleep 0.1; printf 'ter2 hunt'; cat n > work")...)
	contains(t, blue.exits(125, b.script("touch stolen")...).stderr, "there is no run")
	blue.exits(1, "branch", "commit", b.id)
	blue.exits(1, "branch", "close", b.id)
	c.put("n", "hunter2\n")
	contains(t, b.loses("n").Stale[0].Diff, "+***\n")
	c.prints("0\n", b.script("cat work; wc -l < n > work")...) // as the operator
	b.commit(0)
	c.prints("1\n", "cat", "work")

	b = red.open()
	b.exec("echo bad > work")
	if receipt := b.commit(1); receipt.Reason != api.ReasonCheckFailed || !receipt.ChangesKept {
		t.Errorf("got %v", receipt)
	}

	contains(t, blue.exits(1, "branch", "open").stderr, "dry runs")
	b = blue.open("--dry-run")
	b.exec("mkdir blue; echo reviewed > blue/work")
	if receipt := b.commit(0); receipt.Reason != api.ReasonDryRun {
		t.Errorf("got %v", receipt)
	}
	contains(t, c.ok("diff", b.id), "+reviewed")

	// Without cgroups, the allocation fails instead. Either way the branch goes on.
	const hoard = `python3 -c 'b"x" * (400 << 20)' || true`
	c.ok("tenant", "set", "small", "--memory", "128MiB")
	b = c.open("--tenant", "small")
	b.try(b.script(hoard)...)
	b.try("branch", "commit", b.id)
	ended(t, c.receipt(b.id), api.Committed, "")

	// The operator's branch has only the default tenant's rights.
	c.ok("tenant", "set", "default", "--write-prefix", "mine")
	b = c.open()
	b.exec("touch other")
	if receipt := b.commit(1); receipt.Reason != api.ReasonForbidden {
		t.Errorf("got %v", receipt)
	}
}

// A write to the socket of a gateway that has just died raises this signal.
func TestExecOutlivesASignalOfABrokenPipe(t *testing.T) {
	b := up(t).open()
	defer b.try("branch", "close", b.id)
	command, input, output := b.talk("cat")
	for i := range 20 {
		fmt.Fprintln(input, i)
		if got, err := output.ReadString('\n'); got != fmt.Sprintln(i) {
			t.Fatalf("after %d signals, got %q and %v", i, got, err)
		}
		_ = command.Process.Signal(syscall.SIGPIPE)
	}
	input.Close()
	if err := command.Wait(); err != nil {
		t.Error(err)
	}
}

func TestOpenBranchOutlivesGatewaysAndTheLeader(t *testing.T) {
	c := up(t)
	b := c.open()
	command, input, output := b.talk("echo once >> starts; tee copy")
	var sent strings.Builder
	echoes := func(line string) {
		t.Helper()
		fmt.Fprintln(io.MultiWriter(input, &sent), line)
		if got, err := output.ReadString('\n'); got != line+"\n" {
			t.Fatalf("got %q and %v, want %q", got, err, line)
		}
	}
	echoes("at first")
	victims := slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return n.Role != "gateway" })
	for _, n := range victims {
		_ = syscall.Kill(n.PID, syscall.SIGSTOP)
		echoes(n.Name + " is paused")
		_ = syscall.Kill(n.PID, syscall.SIGCONT)
	}
	for _, n := range append(victims, c.leader()) {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
		echoes(n.Name + " is dead")
		c.ok("node", "start", n.Name)
	}
	input.Close()
	if rest, _ := io.ReadAll(output); len(rest) > 0 || command.Wait() != nil {
		t.Errorf("it ended with %q and %v", rest, command.ProcessState)
	}
	_ = syscall.Kill(c.leader().PID, syscall.SIGKILL)
	b.commit(0)
	c.prints("once\n", "cat", "starts")
	c.prints(sent.String(), "cat", "copy")

	// No other worker could know what the branch had done.
	b = c.open()
	b.exec("touch lost")
	worker := decode[*api.RunList](t, c.ok("runs", "--json")).Live[0].Worker
	for _, n := range c.nodes() {
		if n.Name == worker {
			_ = syscall.Kill(n.PID, syscall.SIGKILL)
		}
	}
	if receipt := b.commit(3); receipt.Reason != api.ReasonWorkerLost || receipt.Attempts != 1 {
		t.Errorf("got %v", receipt)
	}
}

func TestPythonOpenBranch(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	c.python(pythonRaises + `
import os
from branchyard.cluster import BranchEnded, Cluster, Completed, NeedsRepair
cluster = Cluster.from_environment()
with cluster.open(env={"WHO": "me"}) as branch:
    assert branch.exec("cat; echo $WHO >&2; exit 3", stdin=iter([b"a", b"", b"b"])) == Completed(3, b"ab", b"me\n")
    large, parts = os.urandom(3 << 20), []
    assert branch.exec(["cat"], stdin=large, on_stdout=parts.append).stdout == b"" and b"".join(parts) == large
    raises(ZeroDivisionError, branch.exec, "cat", stdin=(bytes(1 // n) for n in (1, 0)))

    # A request that arrives again, however late, does nothing again.
    start = {"id": branch.id, "call": "same", "command": ["sh", "-c", "echo once >> n; cat >> n"], "hasInput": True}
    cluster.call("ExecInput", {"id": branch.id, "call": "given up", "kill": True})
    assert cluster.call("Exec", start | {"call": "given up"}) == {"exitCode": 137}
    cluster.call("Exec", start)
    for offset, data, last in (0, "YQ==", False), (0, "YQ==", False), (0, "YWI=", False), (0, "YQ==", False), (2, "", True):
        cluster.call("ExecInput", {"id": branch.id, "call": "same", "offset": offset, "data": data, "last": last})
    while cluster.call("Exec", start) != {"exitCode": 0}:
        pass
    assert cluster.call("Exec", start) == {"exitCode": 0} and branch.exec("cat n").stdout == b"0\nonce\nab"

    cluster.start("echo 1 > n").wait()
    ask = {"id": branch.id, "call": "first"}
    while not cluster.call("Commit", ask):
        pass
    assert [item.path for item in raises(NeedsRepair, branch.commit).stale] == ["n"]
    branch.exec("echo 2 >> n")
    assert "conflict" in cluster.call("Commit", ask)
    assert branch.commit("Done").committed and cluster.read("n") == b"1\n2\n"
    assert raises(BranchEnded, branch.exec, "true").receipt.committed
with cluster.open() as branch:
    pass
assert branch.wait().reason == "closed"`)
}

// A cluster that has landed enough commits lets slow attempts hold their reads, from about a second on.
func TestAnIdleOpenBranchParksNobody(t *testing.T) {
	c := up(t)
	for range 150 {
		c.ok("counter", "add", "warm", "1")
	}
	b := c.open()
	b.exec("test ! -e read; echo work > mine; sleep 3")
	if holding := c.ok("reservations"); strings.Contains(holding, b.id) {
		t.Fatalf("the branch holds its reads:\n%s", holding)
	}
	c.ok("run", "--", "touch", "read")
	b.loses("read")
	b.exec("cat read mine")
	b.commit(0)
}
