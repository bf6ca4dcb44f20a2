package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// refresh asks an open branch to refresh, and returns what it prints.
func (b openBranch) refresh(arguments ...string) string {
	b.t.Helper()
	return b.ok(append([]string{"branch", "refresh", b.id}, arguments...)...)
}

// awaitFile is a script that waits, as an agent between turns does, until a refresh tells it of a path.
func awaitFile(path string) string {
	return fmt.Sprintf("test ! -e %[1]s; echo waiting\n"+
		"until test -e %[1]s; do sleep 0.02; branchyard refresh; done\n", path)
}

func TestRefresh(t *testing.T) {
	c := up(t)
	c.setPolicy("[[merge]]\npath = \"text\"\nrule = \"lines\"\n")

	t.Run("keeps processes, scratch and edits", func(t *testing.T) {
		c := c.with(t)
		c.put("src/a", "old\n", "src/gone", "x\n", "text", "a\nb\nc\nd\ne\n", ".gitignore", "*.o\n")
		b := c.open()
		b.exec(`ls src; cat src/gone; test ! -e src/new; cp src/a a.o; sed -i s/a/A/ text; echo paid > work
			sleep 1000 < src/a & echo $! > /tmp/pid; grep -r old src`)
		if got := b.refresh(); got != "" {
			t.Errorf("nothing has changed, and it printed %q", got)
		}
		c.sh("echo longer > src/a; rm src/gone; echo y > src/new; sed -i s/e/E/ text; echo 1 > unread", "--id", "rival")
		b.exec("touch a.o") // as a build would, from the old source
		got := b.refresh()
		contains(t, got, "# src/a was changed", "by run rival", "-old\n+longer\n")
		contains(t, got, "-gone\n+new\n", "+y\n", "-e\n+E\n", "-src/a:old")
		if strings.Contains(got, "unread") || b.refresh() != "" {
			t.Errorf("it told of something twice, or of what was not read:\n%s", got)
		}
		b.prints("a\nnew\nlonger\nold\nold\nA\nb\nc\nd\nE\n1\n",
			b.script("ls src; cat src/a /proc/$(cat /tmp/pid)/fd/0 a.o text unread; test src/a -nt a.o")...)
		contains(t, b.refresh(), "a program that opened src/a before it changed has read its old bytes")
		if receipt := b.commit(0); receipt.Attempts != 1 || receipt.Refreshes != 2 {
			t.Errorf("got %v", receipt)
		}
		c.prints("paid\n", "cat", "work")
	})

	t.Run("goes on validating what it told of", func(t *testing.T) {
		c := c.with(t)
		c.put("told", "0\n")
		b := c.open()
		b.exec("cp told copy")
		c.put("told", "1\n")
		contains(t, b.refresh(), "+1\n")
		c.put("told", "2\n")
		b.loses("told")
		contains(t, b.refresh(), "-1\n+2\n") // which stands for reading it again
		b.commit(0)

		b = c.open()
		b.exec("touch searched; rg -l 'fo[u]nd' || true")
		c.put("first", "found\n")
		contains(t, b.refresh(), "+first\n")
		c.put("second", "found\n")
		b.loses("search:fo[u]nd")
		c.ok("branch", "close", b.id)
	})

	t.Run("hands a displaced edit back", func(t *testing.T) {
		c := c.with(t)
		c.put("n", "0\n")
		b := c.open()
		b.exec("echo ours > n")
		c.put("n", "theirs\n")
		stale := decode[*api.Refreshed](t, b.refresh("--json")).Stale
		if len(stale) != 1 || !stale[0].Dropped {
			t.Fatalf("got %v", stale)
		}
		contains(t, stale[0].Diff, "-0\n+theirs\n")
		contains(t, stale[0].OwnDiff, "-0\n+ours\n")
		b.prints("theirs\n", b.script("cat n; echo both > n")...)
		if receipt := b.commit(0); receipt.ConflictAborts != 1 || receipt.Conflicts[0].Path != "n" {
			t.Errorf("got %v", receipt)
		}

		listed := c.open()
		listed.exec("branchyard context list d/; branchyard context put d/k ours")
		c.ok("context", "put", "d/k", "theirs")
		contains(t, listed.refresh(), "Your change to context:d/k was dropped", "+ours\n")
		if receipt := listed.commit(0); receipt.ConflictAborts != 1 {
			t.Errorf("got %v", receipt)
		}

		last := c.open("--max-attempts", "1")
		last.exec("echo kept > n")
		c.put("n", "again\n")
		c.exits(1, "branch", "refresh", last.id)
		contains(t, c.ok("diff", last.id), "+kept\n")
	})

	t.Run("is not stopped early", func(t *testing.T) {
		c := c.with(t)
		c.put("input", "1\n")
		c.ok("run", "--detach", "--id", "agent", "--", "sh", "-ec", "echo started; branchyard refresh; cp input output\n"+
			awaitFile("go")+"cp input output")
		c.awaitOutput("agent", "waiting")
		c.put("input", "2\n")
		c.awaitOutput("agent", "+2")
		c.put("go", "")
		if receipt := c.receipt("agent"); receipt.Attempts != 1 || receipt.Refreshes != 2 {
			t.Errorf("got %v", receipt)
		}
		c.prints("2\n", "cat", "output")
	})

	t.Run("goes on after a commit is turned back", func(t *testing.T) {
		c := c.with(t)
		c.put("count", "1\n")
		gate := newGate()
		c.ok("run", "--detach", "--id", "late", "--", "sh", "-ec", `memory=kept; branchyard refresh
			echo $(($(cat count) + 1)) > count; echo waiting; `+gate.script()+`
			until branchyard submit; do echo "exit $? $memory"; echo $(($(cat count) + 1)) > count; done`)
		c.awaitOutput("late", "waiting")
		c.put("count", "5\n")
		gate.open(t)
		if receipt := c.receipt("late"); receipt.ConflictAborts != 1 || receipt.Refreshes != 1 {
			t.Errorf("got %v", receipt)
		}
		contains(t, c.ok("logs", "late"), "-1\n+5\n", "-1\n+2\n", "exit 6 kept\n")
		c.prints("6\n", "cat", "count")
	})

	t.Run("summarizes, and names every path", func(t *testing.T) {
		c := c.with(t)
		const rewrite = "mkdir -p many; for n in $(seq 100); do seq $n %d > many/file$n; done"
		c.sh(fmt.Sprintf(rewrite, 200))
		b := c.open()
		b.exec("cat many/* > /dev/null")
		c.sh(fmt.Sprintf(rewrite, 300))
		got := b.refresh()
		for n := 1; n <= 100; n++ {
			contains(t, got, fmt.Sprintf("# many/file%d ", n))
		}
		if len(got) > 8200 {
			t.Errorf("it printed %d bytes", len(got))
		}
		contains(t, b.refresh("--last", "many/file99"), "+201\n", "+300\n")
		c.exits(2, "branch", "refresh", b.id, "many/file99")
		b.commit(0)
	})

	t.Run("shows the head when nothing is stale", func(t *testing.T) {
		c := c.with(t)
		c.put("seen", "0\n", "unseen", "0\n")
		b := c.open()
		b.exec("cat seen")
		c.put("seen", "1\n")
		contains(t, b.refresh(), "+1\n")
		c.sh("echo 1 > unseen; branchyard context put unseen 1", "-m", "Unseen")
		b.prints("1\n1", b.script("branchyard refresh; cat unseen; branchyard context get unseen | tr -d '\\n'")...)
		c.sh("touch later", "-m", "Later")
		contains(t, c.ok(b.script("branchyard refresh; git log -1 --oneline")...), "Later")
		if got := b.refresh(); got != "" {
			t.Errorf("it printed %q", got)
		}
		b.commit(0)
	})

	t.Run("repeats a result that was not heard", func(t *testing.T) {
		c := c.with(t)
		const deaf = `python3 -c '
import os, select, socket
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
link.shutdown(socket.SHUT_RD)
link.sendall(b"7\nrefresh")
closed = select.poll()
closed.register(link, select.POLLHUP)
closed.poll()'`
		c.put("missed", "0\n")
		b := c.open()
		b.exec("cat missed")
		c.put("missed", "1\n")
		b.exec(deaf)
		contains(t, b.refresh(), "-0\n+1\n")
		c.put("missed", "2\n")
		b.exec(deaf)
		contains(t, b.loses("missed").Stale[0].Diff, "-1\n+2\n")
		b.exec("true")
		b.commit(0)

		gate := newGate()
		c.ok("run", "--detach", "--id", "deaf", "--", "sh", "-ec",
			"branchyard refresh; cp missed heard; grep -q 2 heard || exit 0; "+gate.script()+"; "+deaf)
		gate.await(t)
		c.put("missed", "3\n")
		gate.open(t)
		c.receipt("deaf")
		c.prints("3\n", "cat", "heard")
	})

	t.Run("repeats a result that it could not pass on", func(t *testing.T) {
		c := c.with(t)
		c.put("relayed", "0\n")
		b := c.open()
		b.exec("cat relayed")
		const event = `echo '{"hook_event_name": "PostToolUse"}' | `
		for i, fail := range []func(){
			func() { b.exec("! branchyard refresh > /dev/full") },
			func() { b.exec(event + "branchyard refresh --hook > /dev/full || true") },
			func() {
				reader, gone := io.Pipe()
				reader.Close()
				if c.client(func(*client.Options) {}).Branch(b.id).RefreshTo(t.Context(), gone) == nil {
					t.Error("it wrote to a closed pipe")
				}
			},
		} {
			c.put("relayed", fmt.Sprintln(i+1))
			fail()
			contains(t, b.refresh(), fmt.Sprintf("-%d\n+%d\n", i, i+1))
			if got := b.refresh(); got != "" {
				t.Errorf("it repeated %q", got)
			}
		}
		b.commit(0)

		gate := newGate()
		c.ok("run", "--detach", "--id", "unprinted", "--", "sh", "-ec", "branchyard refresh; cp relayed copied; "+
			"grep -q 3 copied || exit 0; "+gate.script()+"; branchyard refresh > /dev/full || true")
		gate.await(t)
		c.put("relayed", "4\n")
		gate.open(t)
		c.receipt("unprinted")
		c.prints("4\n", "cat", "copied")
	})

	t.Run("prints diffs byte for byte", func(t *testing.T) {
		c := c.with(t)
		c.put("Makefile", "all:\n")
		b := c.open()
		b.exec(`printf '\tours\tx\f\n' >> Makefile`)
		c.sh(`printf '\ttheirs \377\n' >> Makefile`)
		contains(t, b.refresh(), "+\ttheirs \xff\n", "+\tours\tx\f\n")
		b.commit(0)
	})

	t.Run("obeys prefixes that were set since the read", func(t *testing.T) {
		c := c.with(t)
		c.put("hidden/read", "needle\n", "hidden/written", "0\n", "shown/a", "needle\n")
		c.ok("tenant", "set", "narrowed")
		b := c.open("--tenant", "narrowed")
		b.exec("ls . hidden; branchyard context list ''; rg needle; cat hidden/read; echo ours > hidden/written")
		c.ok("tenant", "set", "narrowed", "--read-prefix", "shown/")
		c.put("hidden/read", "needle SECRET\n", "hidden/written", "SECRET\n", "hidden/SECRET", "needle\n",
			"shown/a", "needle 2\n")
		c.sh("touch SECRET; branchyard context put private/default/key SECRET")
		eventually(t, "the prefix binds", func() bool {
			return c.ok(b.script("cat hidden/other$$ 2>&1 | grep -c denied || true")...) == "1\n"
		})
		got := b.refresh()
		contains(t, got, "+shown/a:needle 2\n", "# hidden/read was changed", "Your change to hidden/written was dropped")
		if strings.Contains(got, "SECRET") {
			t.Errorf("it printed:\n%s", got)
		}
		b.commit(0)
	})

	t.Run("as a hook", func(t *testing.T) {
		c := c.with(t)
		b := c.open()
		b.exec("test ! -e hooked")
		c.put("hooked", "news\n")
		hook := func(event string) string {
			return c.ok(b.script("echo '" + event + "' | branchyard refresh --hook")...)
		}
		const event = `{"hook_event_name": "PostToolUse"}`
		if got := hook(`{"hook_event_name": "PostToolUse", "agent_id": "helper"}`); got != "" {
			t.Errorf("a nested agent was given %q", got)
		}
		contains(t, hook(event), `{"hookSpecificOutput":{"additionalContext":"Other`, `+news\n`,
			`"hookEventName":"PostToolUse"`)
		if got := hook(event); got != "" {
			t.Errorf("it printed %q", got)
		}
		b.commit(0)
	})

	contains(t, c.exits(2, "refresh").stderr, "branch refresh")
	c.ok("tenant", "set", "checked", "--required-check", "branchyard refresh")
	contains(t, c.exits(1, "run", "--tenant", "checked", "--", "touch", "x").stderr, "a check cannot refresh")
	c.ok("verify")
}

func TestRefreshFromGoAndPython(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	c.python(`
from branchyard.cluster import Cluster
cluster = Cluster.from_environment()
with cluster.open() as branch:
    branch.exec("echo ours > n")
    assert not branch.refresh()
    cluster.start("echo theirs > n", id="rival").wait()
    (change,), summary = branch.refresh()
    assert (change.path, change.run, change.dropped) == ("n", "rival", True) and "+ours" in change.own_diff, change
    assert "+theirs" in summary and branch.commit().refreshes == 1`)

	gate := newGate()
	c.ok("run", "--detach", "--id", "typed", "--", "python3", "-c", `
import branchyard, os
branch = branchyard.Branch()
assert not branch.refresh()
branch.read("n")
os.system("`+gate.script()+`")
(change,), summary = branch.refresh()
assert "+again" in change.diff and change.diff in summary and not change.dropped
branch.write("copy", branch.read("n"))
branch.submit_or_refresh()`)
	gate.await(t)
	c.put("n", "again\n")
	gate.open(t)
	if receipt := c.receipt("typed"); receipt.Version == 0 || receipt.Attempts != 1 {
		t.Errorf("got %v: %s", receipt, c.ok("logs", "typed"))
	}

	b := c.open()
	b.exec("cat n")
	c.put("n", "last\n")
	refreshed := succeeds(c.client(func(*client.Options) {}).Branch(b.id).Refresh(t.Context()))(t)
	contains(t, refreshed.Summary, "-again\n+last\n")
	contains(t, refreshed.Stale[0].Diff, "-again\n+last\n")
	b.commit(0)
}

// Agents that all rewrite one file displace each other's edits as they refresh, while other programs of theirs go on
// reading.
func TestRefreshingRivalsAllLand(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	const agents = 8
	for i := range agents {
		c.ok("run", "--detach", "--id", fmt.Sprint("agent-", i), "--", "sh", "-ec", `echo PAID; branchyard refresh
			(for miss in $(seq 1000); do sleep 0.01; test -e $miss || true; done) &
			count() { echo $(($(cat n) + 1)) > n; }
			count; echo done > $BRANCHYARD_RUN; rg -l done > /dev/null
			for turn in 1 2 3 4 5; do sleep 0.1; news=$(branchyard refresh); case $news in *"change to n was"*) count; esac; done
			until news=$(branchyard submit); do case $news in *"change to n was"*) count; esac; done`)
	}
	for i := range agents {
		id := fmt.Sprint("agent-", i)
		receipt, log := c.receipt(id), c.ok("logs", id)
		if receipt.Version == 0 || receipt.ConflictAborts > 5 || log != "PAID\n" {
			t.Errorf("got %v, and the log %q", receipt, log)
		}
	}
	c.prints(fmt.Sprintln(agents), "cat", "n")
	c.ok("verify")
}

func TestARefreshAfterALapsedHoldIsNoAbort(t *testing.T) {
	c := up(t)
	c.put("n", "0\n", "unread", "0\n")
	b := c.open()
	b.exec("echo ours > n")
	c.put("n", "1\n")
	contains(t, b.refresh(), "was dropped") // the next attempt holds n, and does not write it
	c.sh("echo 2 > n; echo 2 > unread")
	b.prints("1\n0\n", b.script("cat n unread")...)
	contains(t, b.refresh(), "-1\n+2\n")
	b.exec("cp n copy")
	if receipt := b.commit(0); receipt.ConflictAborts != 1 {
		t.Errorf("got %v", receipt)
	}
	c.prints("2\n", "cat", "copy")
}

func TestARefreshOfAnOverriddenFifthAttemptIsNoAbort(t *testing.T) {
	c := up(t)
	older, younger := c.open(), c.open()
	for round := range 4 {
		older.exec("echo ours > a")
		younger.exec("echo ours > b")
		c.sh(fmt.Sprintf("echo %d | tee a b", round))
		c.exits(6, "branch", "commit", older.id) // or the fifth attempt would hold no reads
		c.exits(6, "branch", "commit", younger.id)
		older.refresh()
		younger.refresh()
	}
	younger.exec("test ! -e new; touch other")
	older.exec("touch new")
	older.commit(0)
	contains(t, younger.refresh(), "# new was changed")
	receipt := younger.commit(0)
	if receipt.ConflictAborts != 4 {
		t.Errorf("the refresh counted as an abort: %v", receipt)
	}
}

// fifthAttemptAfterQuickRefreshes returns a branch whose first attempt took twice as long as its next three together.
func fifthAttemptAfterQuickRefreshes(t *testing.T, c *cluster) openBranch {
	for first := 5 * time.Second; ; {
		b := c.open()
		time.Sleep(first)
		began := time.Now()
		for range 4 {
			b.exec("cat library > ours")
			c.sh("date +%s%N > ours")
			contains(t, b.refresh(), "was dropped")
		}
		rest := time.Since(began)
		if 2*rest <= first {
			return b
		}
		c.ok("kill", b.id)
		first = 3 * rest
	}
}

func TestAFifthAttemptAfterARefreshParksNoWriterOfWhatItOnlyRead(t *testing.T) {
	c := up(t)
	c.put("library", "0\n")
	writer := c.open() // a younger run would pass any holder as urgent
	b := fifthAttemptAfterQuickRefreshes(t, c)
	writer.exec("echo 1 > library")
	writer.commit(0)
	contains(t, b.refresh(), "-0\n+1\n")
	b.exec("cat library > ours")
	if receipt := b.commit(0); receipt.ConflictAborts != 4 {
		t.Errorf("got %v", receipt)
	}
	c.prints("1\n", "cat", "ours")
}
