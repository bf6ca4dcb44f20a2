package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

// snapshot returns one of a run that ran a script, and then gave up.
func (c *cluster) snapshot(script string, flags ...string) string {
	c.t.Helper()
	arguments := slices.Concat([]string{"run"}, flags, []string{"--", "sh", "-ec", script + "; exit 9"})
	return strings.TrimSpace(c.exits(1, arguments...).stdout)
}

func (c *cluster) endsFor(reason string, receipt *api.Receipt) *api.Receipt {
	c.t.Helper()
	if receipt.Reason != reason {
		c.t.Fatalf("got %v, want the reason %q", receipt, reason)
	}
	return receipt
}

// workerOf returns the worker that has a live run, or one with no name.
func (c *cluster) workerOf(id string) (worker nodeStatus) {
	c.t.Helper()
	for _, run := range decode[*api.RunList](c.t, c.ok("runs", "--live", "--json")).Live {
		for _, node := range c.withRole("worker") {
			if run.Id == id && run.Worker == node.Name {
				return node
			}
		}
	}
	return worker
}

func TestSnapshots(t *testing.T) {
	c := up(t)
	c.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	c.put(".gitignore", "out/\ncache/\n", "NEWS", "first\n", "src/a", "needle\n", "secret/key", "1\n")

	t.Run("effects and folders", func(t *testing.T) {
		c := c.with(t)
		snapshot := c.snapshot(`echo work > file; echo ours >> NEWS; branchyard context put key value
			mkdir out cache ~/chat; echo built > out/bin; echo big > cache/blob; echo said > ~/chat/log; echo > /tmp/lost
			ln -s log ~/chat/link; branchyard snapshot --keep ~/chat --keep out`)
		c.ok("append", "NEWS", "theirs")
		got := c.sh(`cat file out/bin ~/chat/link; echo $BRANCHYARD_SNAPSHOT; test ! -e cache; test ! -e /tmp/lost`,
			"--from", snapshot)
		if got != "work\nbuilt\nsaid\n"+snapshot+"\n" {
			t.Errorf("got %q", got)
		}
		c.prints("first\ntheirs\nours\n", "cat", "NEWS")
		contains(t, c.ok("context", "get", "key"), "value")
		if runs := c.ok("runs"); strings.Contains(runs, snapshot) {
			t.Errorf("a snapshot is listed as a run: %s", runs)
		}
	})

	t.Run("at most one lands", func(t *testing.T) {
		c := c.with(t)
		parent := c.open()
		parent.exec("branchyard counter add once 1")
		first := strings.TrimSpace(c.ok("branch", "snapshot", parent.id))
		second := c.snapshot("branchyard snapshot", "--from", first, "--id", "gave-up")
		late := c.open("--from", second)
		late.exec("true")
		c.ok("run", "--queue", "--id", "queued", "--from", first, "--", "true")
		var racers sync.WaitGroup
		for i := range 6 {
			racers.Go(func() { c.run("true", "--from", []string{first, second}[i%2], "--id", fmt.Sprint("racer", i)) })
		}
		racers.Wait()
		reasons := map[string]int{}
		for _, id := range []string{"queued", "racer0", "racer1", "racer2", "racer3", "racer4", "racer5"} {
			reasons[c.receipt(id).Reason]++
		}
		if reasons[""] != 1 || reasons[api.ReasonAlreadyDone] != 6 {
			t.Errorf("they ended for %v", reasons)
		}
		c.endsFor(api.ReasonAlreadyDone, parent.commit(1))
		c.endsFor(api.ReasonAlreadyDone, late.commit(1))
		c.endsFor(api.ReasonAlreadyDone, decode[*api.Receipt](t, c.exits(1, "apply", "gave-up", "--json").stdout))
		c.prints("1\n", "counter", "get", "once")
	})

	t.Run("stale reads", func(t *testing.T) {
		c := c.with(t)
		stale := func(name string) string {
			c.sh("echo old > " + name)
			snapshot := c.snapshot(fmt.Sprintf("cp %s %[1]s.copy; echo > %[1]s.kept; branchyard snapshot", name))
			c.sh("echo new > " + name)
			return snapshot
		}
		snapshot := stale("refreshed")
		lost := c.endsFor(api.ReasonConflict, c.run("true", "--from", snapshot))
		if len(lost.Conflicts) != 1 || lost.Conflicts[0].Path != "refreshed" || !lost.ChangesKept {
			t.Errorf("got %v", lost)
		}
		contains(t, c.sh("branchyard refresh; cp refreshed refreshed.copy", "--from", snapshot), "-old", "+new")
		c.sh("true", "--from", stale("repaired"), "--repair", "cp repaired repaired.copy")
		b := c.open("--from", stale("opened"))
		b.loses("opened")
		b.exec("cp opened opened.copy")
		b.commit(0)
		for _, name := range []string{"refreshed", "repaired", "opened"} {
			c.prints("new\n", "cat", name+".copy")
			c.ok("cat", name+".kept")
		}
	})

	t.Run("searches", func(t *testing.T) {
		c := c.with(t)
		const script = "branchyard search needle src > found-$BRANCHYARD_RUN; branchyard snapshot"
		same, changed := c.snapshot(script), c.snapshot(script)
		c.sh("echo hay > src/b")
		c.sh("true", "--from", same)
		c.sh("echo needle > src/b")
		contains(t, c.endsFor(api.ReasonConflict, c.run("true", "--from", changed)).Detail, "needle")
	})

	t.Run("tenants", func(t *testing.T) {
		c := c.with(t)
		c.ok("tenant", "set", "red", "--max-live-runs", "1")
		red := c.as("red")
		snapshot := red.snapshot("cp secret/key src/key; branchyard snapshot")
		contains(t, c.run("true", "--from", snapshot, "--tenant", "default").Detail, "has no snapshot")
		c.ok("tenant", "set", "red", "--write-prefix", "secret")
		contains(t, c.endsFor(api.ReasonForbidden, c.run("true", "--from", snapshot)).Detail, "src/key")
		c.ok("tenant", "set", "red", "--write-prefix", "src", "--read-prefix", "src")
		contains(t, c.endsFor(api.ReasonForbidden, red.run("true", "--from", snapshot)).Detail, "secret")
		c.ok("tenant", "set", "red", "--max-bytes", "1MiB")
		got := red.exits(1, "run", "--", "sh", "-ec", `head -c 2000000 /dev/zero > /tmp/large
			branchyard snapshot --keep /tmp; branchyard snapshot`)
		contains(t, got.stderr, "the snapshot was refused", "bytes")
	})

	t.Run("bad input", func(t *testing.T) {
		c := c.with(t)
		b := c.open()
		contains(t, c.exits(1, "branch", "snapshot", b.id, "--keep", "/usr").stderr, "cannot keep", "/usr")
		contains(t, c.exits(1, "branch", "snapshot", b.id, "--keep", "/tmp/none").stderr, "no such file")
		b.exec("truncate -s 300M /tmp/large")
		contains(t, c.exits(1, "branch", "snapshot", b.id, "--keep", "/tmp").stderr, "over a limit")
		c.ok("branch", "close", b.id)
		contains(t, c.exits(2, "snapshot").stderr, "only inside a run")
		contains(t, c.exits(2, "run", "--from", "", "--", "true").stderr, "--from is empty")
		contains(t, c.endsFor(api.ReasonCannotStart, c.run("true", "--from", b.id)).Detail, "has no snapshot")
	})

	t.Run("Go and Python", func(t *testing.T) {
		c := c.with(t)
		cluster := c.goClient(c.withRole("gateway")...)
		b := succeeds(cluster.Open(t.Context(), &api.RunSpec{TimeoutMs: 600_000}))(t)
		succeeds(b.Exec(t.Context(), []string{"sh", "-c", "echo go > /tmp/trail"}, nil, nil, nil))(t)
		if limit := succeeds(b.Extend(t.Context(), time.Minute))(t); limit != 11*time.Minute {
			t.Errorf("the limit is %v", limit)
		}
		c.python(`
import sys
from branchyard.cluster import Cluster
cluster = Cluster.from_environment()
with cluster.open(from_snapshot=sys.argv[1], timeout=600) as branch:
    assert branch.extend(30) == 630
    branch.exec("echo outside >> /tmp/trail")
    outer = branch.snapshot(keep=["/tmp"])
with cluster.open(from_snapshot=outer) as branch:
    program = "import branchyard; b = branchyard.Branch(); b.snapshot(); print(b.snapshot(keep='/tmp/trail'))"
    inner = branch.exec(["python3", "-c", program]).stdout.decode().strip()
assert cluster.start("cp /tmp/trail trail", from_snapshot=inner, queue=True).wait().committed
`, succeeds(b.Snapshot(t.Context(), "/tmp"))(t))
		c.prints("go\noutside\n", "cat", "trail")
		succeeds(b.Close(t.Context()))(t)
	})

	c.ok("verify")
	t.Run("retain", func(t *testing.T) {
		c := c.with(t)
		snapshot := c.snapshot("echo > collected; branchyard snapshot")
		c.ok("retain", "1")
		eventually(t, "the snapshot is collected", func() bool {
			c.ok("counter", "add", "versions", "1")
			return strings.Contains(c.run("true", "--dry-run", "--from", snapshot).Detail, "older than the history")
		})
	})
}

func TestARestartBeginsAtTheLastSnapshot(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("input", "old\n")
	const agent = `if [ -z "$BRANCHYARD_SNAPSHOT" ]; then
		for step in 1 2; do
			branchyard counter add $BRANCHYARD_RUN 1; echo $step$BRANCHYARD_ATTEMPT > /tmp/step
			branchyard snapshot --keep /tmp/step
		done
	fi
	cp /tmp/step $BRANCHYARD_RUN; echo saved; [ $BRANCHYARD_ATTEMPT -gt 1 ] || sleep 600`
	c.sh(agent, "--detach", "--id", "resumed", "--resume")
	c.sh("cat input; "+agent, "--detach", "--id", "stale", "--resume")
	c.sh(`branchyard counter add afresh 1
		[ $BRANCHYARD_ATTEMPT -gt 1 ] || { branchyard snapshot; echo saved; sleep 600; }`, "--detach", "--id", "afresh")
	for _, id := range []string{"resumed", "stale", "afresh"} {
		c.awaitOutput(id, "saved")
	}
	snapshot := strings.Fields(c.ok("logs", "afresh"))[0]
	c.kill(append(c.withRole("worker"), c.leader())...)
	c.put("input", "new\n")
	c.ok("up")
	for id, step := range map[string]string{"resumed": "21\n", "stale": "22\n"} {
		c.endsFor("", c.receipt(id))
		c.prints(step, "cat", id)
		c.prints("2\n", "counter", "get", id)
	}
	c.endsFor("", c.receipt("afresh"))
	c.endsFor(api.ReasonAlreadyDone, c.run("true", "--from", snapshot))
}

func TestOpenBranchesLeaveAWorkerThatIsStopping(t *testing.T) {
	c := up(t)
	c.put(".gitignore", "out/\n", "input", "old\n")
	b := c.open()
	b.exec(`cp input copy; echo paid; mkdir out; seq 100000 | tee large > out/bin; echo said > ~/chat
		mkfifo pipe /tmp/pipe; branchyard counter add moved 1`)
	c.sh("echo new > input")
	b.loses("input")
	first := c.workerOf(b.id)
	cutOff := make(chan result)
	go func() { cutOff <- c.try(b.script("echo sleeping; sleep 600")...) }()
	c.awaitOutput(b.id, "sleeping")

	c.signal(syscall.SIGTERM, first)
	if got := <-cutOff; got.code != 125 || !strings.Contains(got.stderr, "moved to another worker") {
		t.Errorf("got %+v", got)
	}
	c.ok("node", "stop", "--kill", first.Name)
	got := b.exits(0, b.script("cat ~/chat; cmp large out/bin; test -p pipe")...)
	contains(t, got.stdout+got.stderr, "said", first.Name+" was stopping", "processes were lost")

	// With no other worker, it keeps its processes until one comes.
	second := c.workerOf(b.id)
	b.exec("sleep 600 > /dev/null 2>&1 & echo $! > /tmp/pid")
	c.signal(syscall.SIGTERM, second)
	eventually(t, "the worker is stopping", func() bool { return c.workerOf(b.id).State != "up" })
	if got := b.exits(0, b.script("kill -0 $(cat /tmp/pid)")...); got.stderr != "" {
		t.Errorf("got %+v", got)
	}
	c.ok("node", "start", first.Name)
	eventually(t, "the branch moves back", func() bool { return c.workerOf(b.id).Name == first.Name })
	c.kill(c.leader())

	b.loses("input") // the repair is still owed
	b.exec("cp input copy")
	if receipt := b.commit(0); receipt.Attempts != 2 || receipt.ConflictAborts != 1 || receipt.Repairs != 1 {
		t.Errorf("got %v", receipt)
	}
	c.prints("new\n", "cat", "copy")
	c.prints("1\n", "counter", "get", "moved")
	contains(t, c.ok("cat", "large"), "\n100000\n")
	contains(t, c.ok("logs", b.id), "paid", "sleeping")
	c.ok("verify")
}

func TestExtendingABranch(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "default", "--max-timeout", "1h")
	var b openBranch
	eventually(t, "a branch is extended before its time is up", func() bool {
		b = c.open("--timeout", "2s")
		return c.try("branch", "extend", b.id, "30m").stdout == "its time limit is now 30m2s\n"
	})
	younger := c.open("--timeout", "2s")
	c.endsFor(api.ReasonTimeLimit, c.receipt(younger.id))
	contains(t, c.exits(1, "branch", "extend", younger.id, "1m").stderr, "no longer open")
	contains(t, c.exits(1, "branch", "extend", b.id, "30m").stderr, "1h0m0s")
	contains(t, c.exits(2, "branch", "extend", b.id, "soon").stderr, "not a duration")
	b.exec("echo > work")
	b.commit(0)
}
