package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// Each snapshot goes on in its own cluster, after a restore, and after a restore of that. Git must say the same each time.
func TestARestoredSnapshotHasItsGitState(t *testing.T) {
	c, origin := upSmall(t), t.TempDir()
	shell(t, origin, `git init -q -b main; mkdir -p a/deep b c; for f in top a/f a/deep/f b/f c/f; do seq 9 > $f; done
		printf '*.log\n.wt/\n' > .gitignore; git add .; git commit -qm First`)
	c.ok("import", origin)
	c.sh("echo second >> a/deep/f; mkdir d; echo new > d/f", "-m", "Second")
	const edit = "sed -i 1s/1/mine/ a/f; "
	stories := []struct{ before, after string }{
		{edit + "git commit -qam One; echo staged >> top; git add top; echo loose >> top", "git log -p origin/main..; git diff --cached; git diff"},
		{"mkdir mine; touch mine/kept mine/x; git add mine/kept; echo mine/ >> .git/info/exclude", "git ls-files mine; git check-ignore mine/x"},
		{edit + "git stash -q; echo u > c/u; echo more >> top; git stash -qu", "git stash pop -q; git stash pop -q; git diff; cat c/u"},
		{"git switch -qc side; " + edit + "git commit -qam Side; git switch -q main", "git merge -q side; cat a/f"},
		{"git worktree add -q .wt/x -b x; cd .wt/x; " + edit + "git commit -qam Tree", "git -C .wt/x status -s; git -C .wt/x show; git cherry-pick x >/dev/null; cat a/f"},
		{"git checkout -q HEAD~1", "ls; git checkout -q main; cat a/deep/f d/f"},
		{"git switch -qc side; " + edit + "git commit -qam Side; git switch -q main; sed -i 1s/1/other/ a/f; git commit -qam Other; git merge side || true",
			"git status -s; git checkout -q --theirs a/f; git commit -qam Both; cat a/f"},
		{"git mv c e; git commit -qm Moved; git checkout -q HEAD~2 -- a/deep/f", "git diff --cached; git reset -q --hard; git show --stat --format=%s"},
	}
	snapshots := make([]string, len(stories))
	for i, story := range stories {
		snapshots[i] = c.snapshot("(" + story.before + ") >&2; mkdir -p mine; branchyard snapshot --keep mine")
	}
	c.sh("echo rival >> b/f; mkdir g; echo rival > g/f", "-m", "Rival")
	goOn := func(i int) string {
		script := "branchyard refresh >/dev/null; " + stories[i].after + "; git status -s; cat b/f g/f"
		return c.sh(script, "--dry-run", "--from", snapshots[i])
	}
	var wanted []string
	for i := range stories {
		wanted = append(wanted, goOn(i))
	}
	withoutIDs := func(text string) string { return commitHeaders.ReplaceAllString(text, "") }
	for round := range 2 {
		var said string
		if c, said = c.restored(); strings.Contains(said, "left out") {
			t.Fatal(said)
		}
		if round == 1 {
			c.sh("branchyard counter add n 1")
		}
		for i, want := range wanted {
			t.Run(fmt.Sprint(round, " ", i), func(t *testing.T) { sameAsGit(t, withoutIDs(goOn(i)), withoutIDs(want)) })
		}
	}
}

var commitHeaders = regexp.MustCompile(`(?m)^(commit|Date:) .*`)

func TestNoRestoredSnapshotUndoesACommitThatItHadTakenIn(t *testing.T) {
	c := upSmall(t)
	c.put("dir/util", "base\n", "vendor/z", "1\n")
	b := c.open()
	b.exec("git rev-parse HEAD > /tmp/base; tar cf /tmp/copy dir")
	c.sh("echo rival >> dir/util")
	c.ok("branch", "refresh", b.id)
	snapshot := strings.TrimSpace(c.ok("branch", "exec", b.id, "--", "branchyard", "snapshot", "--keep", "/tmp"))
	c.ok("branch", "close", b.id)
	c, _ = c.restored()
	for _, back := range []string{
		"/usr/bin/git reset --hard $(cat /tmp/base)", "/usr/bin/git checkout $(cat /tmp/base) -- dir", "tar xf /tmp/copy",
		"tar xf /tmp/copy -C /tmp; echo mine >> /tmp/dir/util; tar -cC /tmp dir | tar -x",
	} {
		if receipt := c.run(back+"; ! grep rival dir/util", "--from", snapshot); receipt.Reason != api.ReasonGitUndo {
			t.Errorf("after `%s`, got %v", back, receipt)
		}
	}
	c.sh("mkdir /tmp/vendor; echo 2 > /tmp/vendor/z; tar -cC /tmp vendor | tar -x; echo mine >> dir/util; git commit -qam Mine", "--from", snapshot)
	c.prints("base\nrival\nmine\n", "cat", "dir/util")
}

func TestASourceThatChangedBeforeABackupStaysNewerThanASnapshotsOutput(t *testing.T) {
	c := upSmall(t)
	c.put("source", "old\n")
	snapshot := c.snapshot("cp source output; branchyard snapshot")
	c.put("source", "newer\n")
	c, _ = c.restored()
	c.sh("branchyard refresh; test source -nt output", "--from", snapshot)
}
