package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

type loggedCommit struct {
	Version uint64
	Changes []struct{ Key, Kind string }
}

// changesUnder words the changes in a log that lie at or under a path.
func changesUnder(t *testing.T, log, path string) (lines []string) {
	for _, commit := range decode[struct{ Commits []loggedCommit }](t, log).Commits {
		for _, change := range commit.Changes {
			if strings.HasPrefix(change.Key+"/", path+"/") {
				lines = append(lines, fmt.Sprint(commit.Version, " ", change.Kind, " ", change.Key))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func TestTheLogOfADirectoryAgreesWithTheWholeLog(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("d", "first a file")
	c.setPolicy(agentRules)
	for _, script := range []string{
		"rm d; mkdir -p d/sub/deep; echo > d/NEWS; echo > d/sub/deep/x; echo > d/y", "echo > dd", "echo more >> d/NEWS", "echo 2 > d/y",
		"rm -r d/sub; echo > d/sub", "rm d/sub", "mkdir d/sub; echo > d/sub/z", "rm -r d", "mkdir d; echo > d/last", "echo > elsewhere",
	} {
		c.sh(script)
	}
	for _, at := range []string{"4", "6", "9", "12"} {
		want := changesUnder(t, c.ok("log", "--json", "--at", at), "d")
		if got := changesUnder(t, c.ok("log", "d", "--json", "--at", at), "d"); !slices.Equal(got, want) || len(want) < 5 {
			t.Errorf("at version %s the log of d has\n%q, want\n%q", at, got, want)
		}
	}
}

func TestListingKeysOfManyPages(t *testing.T) {
	operator := up(t, "--workers", "1").client(nil)
	var want []string
	for i := range 400 {
		want = append(want, fmt.Sprintf("k/%03d", i))
	}
	for group := range slices.Chunk(append([]string{"j", "l"}, want...), 5) {
		spec := &api.RunSpec{}
		for _, key := range group {
			spec.Effects = append(spec.Effects, effect(api.Effect_KIND_CONTEXT_PUT, key, strings.Repeat(key, 20_000)).Effects...)
		}
		ended(t, succeeds(operator.Run(t.Context(), spec))(t).Receipt, api.Committed, "")
	}
	entries := succeeds(operator.ListContext(t.Context(), "k/", nil))(t)
	if !slices.EqualFunc(entries, want, func(e *api.ContextEntry, key string) bool {
		return e.Key == key && string(e.Value) == strings.Repeat(key, 20_000)
	}) {
		t.Fatalf("it listed %d keys, or wrong ones", len(entries))
	}
}

func TestListingADirectoryOfManyPages(t *testing.T) {
	c := up(t, "--workers", "1")
	c.sh(`mkdir d; cd d; seq -f %0240g 30000 | xargs touch`)
	names := strings.Fields(c.ok("ls", "d"))
	if len(names) != 30000 || !slices.IsSorted(names) || len(slices.Compact(names)) != 30000 {
		t.Fatalf("it listed %d names", len(names))
	}
}

func TestALiveBranchKeepsItsSnapshotUnderAHorizon(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("n", "first\n")
	c.sh("echo second > n")
	c.ok("run", "--dry-run", "--detach", "--id", "slow", "--", "sh", "-ec", awaitRival+"; cat n")
	c.awaitOutput("slow", "ready")
	c.ok("retain", "1")
	collected := func(version string) bool {
		c.ok("append", "n", "later")
		return c.try("cat", "n", "--at", version).code != 0
	}
	eventually(t, "the version before the branch's is collected", func() bool { return collected("1") })
	c.sh(`touch "/cache/signal.slow"`)
	c.receipt("slow")
	c.prints("ready\nsecond\n", "logs", "slow")
	eventually(t, "the branch's version is collected once it has ended", func() bool { return collected("2") })
}

func TestWhatIsKeptAboveAHorizonIsListedAndExported(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("n", "first\n")
	stale := t.TempDir()
	c.ok("export", "--git", stale)
	for range 9 {
		c.ok("append", "n", "later")
	}
	c.ok("retain", "3")
	eventually(t, "version 2 is collected", func() bool {
		c.ok("append", "n", "later")
		return c.try("cat", "n", "--at", "2").code != 0
	})
	c.ok("run", "--id", "newest", "-m", "The newest", "--", "sh", "-c", "echo last > n")
	if commits := decode[struct{ Commits []loggedCommit }](t, c.ok("log", "--json")).Commits; len(commits) < 3 {
		t.Errorf("the log has %v", commits)
	}
	contains(t, c.ok("runs"), "newest")
	contains(t, c.ok("export", "--git", t.TempDir(), "--squash"), "added 1 commit")
	contains(t, c.exits(1, "export", "--git", t.TempDir()).stderr, "older than the history")
	contains(t, c.exits(1, "export", "--git", stale).stderr, "no longer kept")
}
