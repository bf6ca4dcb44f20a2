package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// move has the branch's worker stop, and starts it again once the branch has left.
func (c *cluster) move(b openBranch) {
	c.t.Helper()
	from := c.workerOf(b.id)
	c.signal(syscall.SIGTERM, from)
	eventually(c.t, "the branch moves", func() bool { return c.workerOf(b.id).Name != from.Name })
	c.ok("node", "stop", "--kill", from.Name)
	c.ok("node", "start", from.Name)
}

func TestGitOutlastsSnapshotsAndMoves(t *testing.T) {
	c := up(t)
	c.put(".gitignore", "out/\n", "src/a", "a\n", "src/deep/b", "b\n", "hidden/name", "1\n")
	c.sh("echo 2 > hidden/name", "-m", "Change what is hidden")
	const work = `echo more >> src/a; git commit -qam First; echo stashed >> src/deep/b; git stash -q
		echo $BRANCHYARD_RUN > src/staged; git add src/staged`
	const goOn = `git log -1 --format=%s; git diff --cached --name-only; git stash pop -q; git diff --name-only`
	const want = "First\nsrc/staged\nsrc/deep/b\n"

	c.ok("tenant", "set", "red")
	red := c.as("red")
	unconfined := red.snapshot("git tag before; branchyard snapshot")
	c.ok("tenant", "set", "red", "--read-prefix", "src", "--write-prefix", "src")
	got := red.try("run", "--dry-run", "--from", unconfined, "--", "sh", "-c", "git log --all; git ls-tree HEAD")
	if got.code != 0 || strings.Contains(got.stdout, "hidden") || !strings.Contains(got.stderr, "stash were dropped") {
		t.Errorf("with narrower prefixes: %+v", got)
	}
	confined := red.snapshot(work + "; branchyard snapshot")
	if got := red.try("run", "--dry-run", "--from", confined, "--", "sh", "-ec", goOn); got.stdout != want {
		t.Errorf("within prefixes: %+v", got)
	}

	snapshot := c.snapshot(work + "; branchyard snapshot")
	c.sh("echo > src/theirs")
	got = c.try("run", "--from", snapshot, "--", "sh", "-ec", goOn+"; git commit -qam Second")
	if got.code != 0 || got.stdout != want {
		t.Errorf("at a newer head: %+v", got)
	}
	contains(t, c.ok("log", "--json"), `First\n\nSecond`)

	b := c.open()
	b.exec(work + "; mkdir -p out ~/.cache; echo said > ~/chat; truncate -s 300M out/large /tmp/large ~/.cache/large")
	c.ok("retain", "1")
	eventually(t, "the first version is collected", func() bool {
		c.ok("counter", "add", "versions", "1")
		return strings.Contains(c.try("cat", "src/a", "--at", "1").stderr, "older than the history")
	})
	c.move(b)
	got = b.exits(0, b.script(goOn+"; cat ~/chat; git commit -q --amend -m Moved")...)
	contains(t, got.stdout+got.stderr, want+"said\n", "/tmp, ~/.cache, the files that .gitignore ignores")
	c.move(b)
	if receipt := b.commit(0); receipt.Message != "Moved" {
		t.Errorf("got %v", receipt)
	}
}

func TestASnapshotCarriesItsSandbox(t *testing.T) {
	c := up(t)
	first := c.snapshot(`cd /tmp; echo one > a; ln a b; mkdir shut; echo two > shut/c; chmod 0 shut/c shut
		branchyard snapshot --keep /tmp; test "$(stat -c %a shut)" = 0`, "-e", "A=old", "-e", "B=old", "--memory", "128MiB")
	second := c.snapshot("branchyard snapshot --keep /tmp", "--from", first, "-e", "B=new")
	const script = `cd /tmp; echo $A $B >> a; cat b; stat -c %a shut; chmod -R u+rx shut; cat shut/c
		dd if=/dev/zero of=/dev/null bs=200M count=1 2> /dev/null || echo $?`
	const want = "one\nold new\n0\ntwo\n"
	if got := c.try("run", "--id", "small", "--dry-run", "--from", second, "--", "sh", "-ec", script).stdout; got != want+"137\n" {
		t.Errorf("got %q", got)
	}
	if r := c.receipt("small"); r.Outcome != api.Killed || r.Reason != api.ReasonMemoryLimit {
		t.Errorf("the run that lost a process ended %v", r)
	}
	if got := c.sh(script, "--from", second, "--memory", "512MiB"); got != want {
		t.Errorf("with a limit of its own, got %q", got)
	}
}

func TestFollowingALogAcrossAMove(t *testing.T) {
	c := up(t)
	b := c.open()
	followed := make(chan result)
	go func() { followed <- c.try("logs", "-f", b.id) }()
	for range 2 {
		b.exec("for i in $(seq 100000); do echo out $i; echo err $i >&2; sleep 0.001; done &")
		c.move(b)
		b.exec("echo arrived")
	}
	b.commit(0)
	got, want := <-followed, c.exits(0, "logs", b.id)
	if got.stdout != want.stdout || strings.Count(got.stderr, "has moved") != 2 {
		t.Errorf("the follower saw %d arrivals in %d bytes, and the log has %d bytes",
			strings.Count(got.stdout, "arrived"), len(got.stdout), len(want.stdout))
	}
}

func TestARunOutlastsItsSnapshot(t *testing.T) {
	c := up(t)
	c.put("input", "first\n", "deep/unread", "there\n")
	c.sh("echo old > input")
	snapshot := c.snapshot("cp input copy; branchyard snapshot")
	c.sh("echo new > input")
	b := c.open("--from", snapshot)
	b.exec("true")
	c.ok("counter", "add", "versions", "1")
	c.kill(c.leader())
	c.ok("retain", "1")
	awaitCollection := func(version string) {
		eventually(t, "version "+version+" is collected", func() bool {
			c.ok("counter", "add", "versions", "1")
			return strings.Contains(c.try("cat", "input", "--at", version).stderr, "older than the history")
		})
	}
	awaitCollection("1")
	c.prints("old\n", "cat", "input", "--at", "2")
	b.exec("cat deep/unread; branchyard refresh; cp input copy")
	b.commit(0)
	awaitCollection("2")
}
