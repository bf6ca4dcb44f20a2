package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// restored backs a cluster up, stops it, and returns a new one with what `backup` and `restore` printed.
func (c *cluster) restored() (*cluster, string) {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), "backup")
	said := c.ok("backup", file)
	c.ok("down")
	restored := newCluster(c.t)
	return restored, said + restored.ok("restore", file)
}

func TestEachQueuedRunLandsOnceAcrossARestore(t *testing.T) {
	const count = "branchyard counter add n 1"
	c := up(t)
	c.ok("tenant", "set", "red", "--secret", "KEY=old")
	c.ok("campaign", "start", "over", campaignFile(t, shellLine("early", count)))
	c.ok("campaign", "wait", "over")
	lines := []string{shellLine("gate", "branchyard message receive go --wait 10m"), shellLine("bad", "cat fixed")}
	for i := range 4 {
		lines = append(lines, shellLine(fmt.Sprint("before", i), count), shellLine(fmt.Sprint("after", i), count, "gate"))
	}
	c.ok("campaign", "start", "long", campaignFile(t, lines...))
	for _, id := range []string{"bad", "before0", "before1", "before2", "before3"} {
		c.receipt(id) // most likely before the queue has saved that
	}
	c.ok("run", "--queue", "--tenant", "red", "--id", "single", "--", "sh", "-c", `test "$KEY" = new || sleep 600`)

	c, said := c.restored()
	contains(t, said, "saved the queued runs of default, red", "tenant red is paused")
	c.ok("message", "send", "go", "now")
	counts(t, c.campaign("wait", "long"), 0, 0, 9, 1, 0)
	counts(t, c.campaign("status", "over"), 0, 0, 1, 0, 0)
	c.put("fixed", "")
	c.ok("campaign", "retry", "long")
	counts(t, c.campaign("wait", "long"), 0, 0, 10, 0, 0)
	c.prints("9\n", "counter", "get", "n")

	c.ok("tenant", "set", "red", "--secret", "KEY=new")
	c.ok("tenant", "resume", "red")
	c.endsFor("", c.receipt("single"))
	c.ok("verify")
}

func TestSnapshotsOutliveARestore(t *testing.T) {
	c := up(t)
	c.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	c.put("NEWS", "first\n", "steady", "needle\n", "moves", "old\n", "clash", "base\n", "later", "1\n", "name", "kept\n")
	current := c.snapshot(`cat steady > copy; mv name renamed; echo ours >> NEWS; mkdir ~/chat; echo said > ~/chat/log
		git add -A; git commit -qm Described; branchyard counter add n 1; branchyard snapshot --keep ~/chat`)
	stale := c.snapshot("cat moves > seen; echo ours > clash; branchyard snapshot")
	repaired := c.snapshot("cat moves > seen2; branchyard snapshot")
	goesStale := c.snapshot("cat later > seen3; branchyard snapshot")
	landed := strings.TrimSpace(c.sh("branchyard counter add n 1; branchyard snapshot"))
	c.sh("echo new > moves; echo theirs > clash; echo theirs >> NEWS")
	c.ok("campaign", "start", "heirs", "--from", current, "--parallel", "1", campaignFile(t,
		shellLine("heir", "branchyard message receive go --wait 10m; cat ~/chat/log; git show --name-only"), shellLine("rival", "true")))

	c, said := c.restored()
	contains(t, said, "saved 4 snapshots", "restored 4 snapshots")
	c.ok("append", "NEWS", "restored")
	c.ok("message", "send", "go", "now")
	contains(t, c.endsFor("", c.receipt("heir")).Message, "Described")
	contains(t, c.ok("logs", "heir"), "said", "copy")
	c.endsFor(api.ReasonAlreadyDone, c.receipt("rival"))
	c.prints("first\ntheirs\nrestored\nours\n", "cat", "NEWS")
	c.prints("kept\n", "cat", "renamed")
	c.exits(1, "run", "--from", landed, "--", "true")
	c.prints("2\n", "counter", "get", "n")

	c.put("later", "2\n")
	for i, snapshot := range []string{stale, repaired, goesStale} {
		c.exits(1, "run", "--id", fmt.Sprint("unaware", i), "--from", snapshot, "--", "true")
		c.endsFor(api.ReasonConflict, c.receipt(fmt.Sprint("unaware", i)))
	}
	contains(t, c.sh("branchyard refresh; echo both > clash", "--from", stale), "-old", "+new", "+theirs", "+ours")
	c.prints("old\n", "cat", "seen")
	c.sh("true", "--from", repaired, "--repair", "cp moves seen2")
	c.prints("new\n", "cat", "seen2")
	c.ok("verify")
}

func TestAQueuedRunStaysInItsFamilyAcrossARestore(t *testing.T) {
	c := up(t)
	snapshots := map[string]string{}
	for _, id := range []string{"early", "late"} {
		const script = "branchyard counter add n 1; branchyard snapshot; branchyard message receive $BRANCHYARD_RUN --wait 10m"
		c.ok("campaign", "start", "long", campaignFile(t, shellLine(id, script)))
		c.awaitOutput(id, "snap-")
		snapshots[id] = strings.TrimSpace(c.ok("logs", id))
	}
	c.sh("true", "--from", snapshots["early"])

	c, _ = c.restored()
	c.sh("true", "--from", snapshots["late"])
	c.ok("message", "send", "early", "go")
	c.ok("message", "send", "late", "go")
	counts(t, c.campaign("wait", "long"), 0, 0, 0, 2, 0)
	c.prints("2\n", "counter", "get", "n")
}

func TestARestoredRunIsInItsFamilyWithoutAnotherSnapshot(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "default", "--secret", "CLUSTER=original")
	const script = `branchyard counter add n 1; [ "$CLUSTER" != original ] || branchyard snapshot
		branchyard message receive $BRANCHYARD_RUN --wait 10m`
	c.ok("campaign", "start", "long", campaignFile(t, shellLine("loses", script)))
	c.ok("run", "--queue", "--id", "wins", "--", "sh", "-c", script)
	snapshots := map[string]string{}
	for _, id := range []string{"loses", "wins"} {
		c.awaitOutput(id, "snap-")
		snapshots[id] = strings.TrimSpace(c.ok("logs", id))
	}

	c, _ = c.restored()
	c.ok("tenant", "resume", "default")
	c.sh("true", "--from", snapshots["loses"])
	c.ok("message", "send", "loses", "go")
	c.ok("message", "send", "wins", "go")
	c.endsFor(api.ReasonAlreadyDone, c.receipt("loses"))
	c.endsFor("", c.receipt("wins"))
	c.exits(1, "run", "--from", snapshots["wins"], "--", "true")
	c.prints("2\n", "counter", "get", "n")
}
