package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/known"
)

const emptyTree = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"

// lookAndRefresh has an open branch run a script, lands a change, and returns what a refresh then reports.
func (c *cluster) lookAndRefresh(look, change string) string {
	c.t.Helper()
	id := strings.TrimSpace(c.ok("branch", "open"))
	defer c.ok("branch", "close", id)
	c.ok("branch", "exec", id, "--", "sh", "-ec", look)
	c.sh(change)
	return c.ok("branch", "refresh", id)
}

func TestWhatGitShowsWithoutNamingItIsARead(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	for _, look := range [][2]string{
		{"git show", "d/e/g.go"},
		{"git log -p v1..HEAD", "a/b/f"}, // which is still as the imported pack has it
		{"git log -p -- a top", "a/b/f"},
		{"git log -p --invert-grep --grep top", "d/f"},
		{"git diff v1 HEAD", "d/f"},
		{"git format-patch --stdout v1", "far/x/y/f"},
		{"git log --oneline -u", "late/in/f"},
		{"git diff " + emptyTree + " HEAD -- z", "z/f"},
		{"git diff --name-only " + emptyTree + " HEAD -- z", "z/new"},
		{"git grep line HEAD -- a", "a/f.go"},
		{"seq -f 'line %g of still/f' 9 > copy; git add copy; git grep line HEAD -- still", "still/f"},
		{"git ls-tree HEAD a/b/c/", "a/b/c/f.go"},
		{"git ls-files -s far", "far/x/y/f"},
		{"git ls-tree --name-only HEAD", "new"},
		{"git show HEAD:d", "d/new"},
		{"git cat-file -p 'HEAD^{tree}'", "newer"},
		{"git diff --raw v1 HEAD", "d/f"},
		{"git diff-tree -r v1 HEAD", "a/b/f"},
		{"git diff-index -z v1", "top"},
		{"git log --raw --abbrev=4 --no-renames", "far/x/y/f"},
		{"git rev-list --objects -1 HEAD", "still/f"},
		{"git rev-list --objects -1 HEAD", "still/listed"},
		{"git ls-tree $(git rev-parse HEAD:d)", "d/f"},
		{"git ls-tree --name-only HEAD:a b/", "a/b/new"},
		{"git ls-tree -r $(git rev-parse HEAD:far) x", "far/x/y/f"},
		{"git show $(git rev-parse --short HEAD:z)", "z/newer"},
		{"git cat-file -p $(git log -1 --format=%T)", "top"},
		{"echo HEAD:d/absent | git cat-file --batch-check", "d/absent"},
		{"git rev-parse HEAD:d/e | git cat-file --batch >/dev/null", "d/e/g.go"},
		{"cd a; printf 'contents HEAD:./b' | git cat-file --batch-command >/dev/null", "a/b/newer"},
		{"/usr/bin/git ls-files", "far/new"},
		{"git diff --raw --output=/tmp/ids v1 HEAD", "d/f"},
		{"git fast-export --no-data HEAD", "d/f"},
		{"git branch other; git reflog --raw other", "d/f"},
		{"echo :0:z/f | git cat-file --batch-check | grep blob", "z/f"},
		{"git diff --name-only v1 -- still", "still/f"},
		{"git diff --name-only HEAD~1 still", "still/new"},
		{"git diff-tree -r --name-only 0000001..HEAD", ".gitignore"},
		{"git diff --name-only v1:far HEAD:far", "far/x/y/f"},
		{"git ls-tree HEAD far/", "far/x/y/f"},
		{"git rev-parse 'HEAD^{tree}'", "far/x/y/f"},
		{"git reset --soft v1; git diff --cached --name-only", "still/f"},
		{"git reset -q v1; git status -s -- still", "still/f"},
		{"git checkout -q v1; git reset --soft main; git status -s", "still/f"},
		{"git checkout -qb old v1; git commit --allow-empty -m Mine; git diff --name-only old main", ".gitignore"},
		{"git checkout -q HEAD~1; git checkout main -- $(git show --name-only --format= main); git status -s", ".gitignore"},
		{"git checkout v1 -- a/b/c; git status -s", "a/b/c/new"},
		{"export GIT_INDEX_FILE=/tmp/index; git read-tree v1; git diff --cached --name-only", ".gitignore"},
		{"echo $(git rev-parse HEAD v1) | git diff-tree --stdin --name-only", ".gitignore"},
		{"/usr/bin/git rev-parse v1:still HEAD:still", "still/f"},
		{"git show 0000001~1", "a/b/f"},
		{"git diff --raw v1 0000001~1", "a/b/f"},
		{"echo 'HEAD^{/:*}:z/absent' | git cat-file --batch-check", "z/absent"},
	} {
		if c.lookAndRefresh(look[0], "echo 2 >> "+look[1]) == "" {
			t.Errorf("`%s` does not depend on %s", look[0], look[1])
		}
	}
	const looks = "echo 1 >> top; git add top; git status; git diff HEAD; git log --stat -S line; git show; git ls-tree HEAD z/\n" +
		"git diff --raw v1 HEAD -- z; git rev-parse HEAD:z; git diff --stat v1 0000001 -- far; git diff origin/main; git fetch origin main; echo HEAD:z/f | git cat-file --batch"
	if got := c.lookAndRefresh(looks, "echo 3 | tee -a a/b/f d/f far/x/y/f d/newest"); got != "" {
		t.Errorf("commands that show none of these files depend on:\n%s", got)
	}
}

// The branch passes a commit while its repository stays behind. What git shows then must not be what that replaced.
func TestGitShowsNoFileThatTheRunHasSeenChange(t *testing.T) {
	c := up(t, "--workers", "1")
	for id, rival := range map[string]string{"rewritten": "echo new > dir/f", "deleted": "rm dir/f"} {
		c.put("dir/f", "old\n", "dir/g", "other\n")
		const work = "\n[ $BRANCHYARD_ATTEMPT -gt 1 ] || branchyard message receive go --wait 5m; git log -1 -p -- dir > seen"
		receipt := c.race(id, "git status >&2; "+awaitRival+work, rival+"; branchyard message send go now")
		if got := c.ok("cat", "seen"); receipt.Outcome != api.Committed || !strings.Contains(got, "\n-old\n") {
			t.Errorf("%s: the run ended as %v, and committed:\n%s", id, receipt, got)
		}
		c.run("branchyard message receive go")
	}
}

func TestASixthAttemptIsShownCurrentFilesByGit(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "old\n", "names/0", "")
	c.ok("run", "--detach", "--id", "last", "--", "sh", "-ec", `n=$BRANCHYARD_ATTEMPT; git status >&2
		[ $n = 6 ] || rg --files names >/dev/null
		echo ready $n; until [ -e /cache/go-$n ]; do sleep 0.02; done
		if [ $n = 6 ]; then git log -1 -p -- dir; fi > seen`)
	for n := 1; n <= 6; n++ {
		c.awaitOutput("last", fmt.Sprint("ready ", n))
		if n < 6 {
			c.put(fmt.Sprint("names/", n), "")
		} else {
			c.put("dir/f", "new\n")
		}
		c.sh(fmt.Sprint("touch /cache/go-", n))
	}
	receipt := c.receipt("last")
	if receipt.Outcome != api.Committed || receipt.ConflictAborts != 5 {
		t.Fatalf("got %v", receipt)
	}
	contains(t, c.ok("cat", "seen"), "+new")
}

func TestAStashFromBeforeARefreshUndoesNoCommit(t *testing.T) {
	c := upSmall(t)
	c.put("dir/mine", "1\n", "dir/theirs", "1\n")
	id := strings.TrimSpace(c.ok("branch", "open"))
	exec := func(script string) string { t.Helper(); return c.ok("branch", "exec", id, "--", "sh", "-ec", script) }
	exec("echo stashed > dir/mine; git stash -q")
	c.put("dir/theirs", "rival\n")
	c.ok("branch", "refresh", id)
	for _, command := range []string{"checkout stash -- .", "restore --source=stash@{0} dir", "reset --hard stash"} {
		contains(t, exec("git "+command+" 2>&1 || true; cat dir/theirs"), "git stash apply", "rival\n")
	}
	for _, command := range []string{"checkout stash -- dir/mine", "stash pop --index -q"} {
		sameAsGit(t, exec("git reset -q --hard; git "+command+"; cat dir/*"), "stashed\nrival\n")
	}
	c.ok("branch", "close", id)
}

func TestASnapshotKnowsThatGitsFilesAreInThePast(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	first := strings.TrimSpace(c.ok("branch", "open"))
	defer c.ok("branch", "close", first)
	c.ok("branch", "exec", first, "--", "sh", "-ec", "git checkout -q v1; git reset --soft main")
	id := strings.TrimSpace(c.ok("branch", "open", "--from", strings.TrimSpace(c.ok("branch", "snapshot", first))))
	defer c.ok("branch", "close", id)
	c.ok("branch", "exec", id, "--", "git", "status", "-s")
	c.sh("echo 2 >> still/new")
	contains(t, c.ok("branch", "refresh", id), "still/new")
}

func TestWhatGitShowsCountsTowardTheQuotaOfReads(t *testing.T) {
	c := upSmall(t)
	c.sh("for n in $(seq 30); do echo $n > $n; done")
	c.ok("tenant", "set", "frugal", "--max-reads", "20")
	receipt := c.run("git log -p || true", "--tenant", "frugal")
	if receipt.Outcome != api.Aborted || !strings.Contains(receipt.Detail, "git") {
		t.Errorf("got %v", receipt)
	}
}

func TestACheckDoesNotPassOnACloneThatFailed(t *testing.T) {
	c := upSmall(t)
	c.put("dir/f", "1\n")
	for _, source := range []string{".", "file:///workspace"} {
		c.ok("tenant", "set", "default", "--required-check", "git clone "+source+" /tmp/c; ! grep -r SECRET /tmp/c/dir")
		ended(t, c.run("echo SECRET > dir/f"), api.Aborted, "check_failed")
	}
}

// The reader holds git up within the first file, until the second has changed.
func TestLongOutputOfGitGoesOnWhenAFileChangesUnderIt(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("first", "1\n")
	c.sh("seq 200000 > a; echo old > z")
	const show = "git grep --threads=1 -h . HEAD" // a comparison with the past would have read z already
	const reader = "{ dd bs=1000 count=300 iflag=fullblock > /tmp/diff; " + awaitRival +
		"\nbranchyard message receive go --wait 5m </dev/null; cat >> /tmp/diff; }"
	const script = "branchyard refresh; " + show + " | " + reader + "; " + show + " | cmp - /tmp/diff"
	receipt := c.race("long", script+"; tail -n1 /tmp/diff > seen", "echo new > z; branchyard message send go now")
	if receipt.Outcome != api.Committed || receipt.Attempts != 1 {
		t.Fatalf("got %v\n%s", receipt, c.ok("logs", "long"))
	}
	c.prints("new\n", "cat", "seen")
}

// askCatFileLate has one cat-file answer a question from before a rival's commit, and one from after it.
func askCatFileLate(c *cluster, id, first, question, rival string) *api.Receipt {
	const script = `%s; rm -f /tmp/answers; { echo HEAD; until [ -s /tmp/answers ]; do sleep 0.02; done
		{ %s
		[ $BRANCHYARD_ATTEMPT -gt 1 ] || branchyard message receive go --wait 5m; } >&2
		echo %s; } | git cat-file --batch > /tmp/answers; cp /tmp/answers seen`
	return c.race(id, fmt.Sprintf(script, first, awaitRival, question), rival+"; branchyard message send go now")
}

func TestARunningCatFileGivesNoAnswerThatTheRunHasSeenChange(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "old\n")
	for id, question := range map[string]string{"listed": "HEAD:dir", "created": "HEAD:dir/created"} {
		receipt := askCatFileLate(c, id, "true", question, "echo fresh | tee dir/fresh-"+id+" > dir/"+id)
		if got := c.ok("cat", "seen"); receipt.Outcome != api.Committed || !strings.Contains(got, "fresh") {
			t.Errorf("%s: the run ended as %v, and committed %q", id, receipt, got)
		}
		c.run("branchyard message receive go")
	}
}

func TestARunningCatFileGoesOnWhenAFileChangesUnderIt(t *testing.T) {
	c := up(t, "--workers", "1")
	for id, asked := range map[string][2]string{"path": {"HEAD:dir/f", "fresh"}, "staged": {":dir/f", "fresh"}, "id": {"$old", "old"}} {
		c.put("dir/f", "old\n")
		const first = "branchyard refresh; old=$(echo old | git hash-object --stdin); git -C dir status"
		receipt := askCatFileLate(c, id, first, asked[0], "echo fresh > dir/f")
		if receipt.Outcome != api.Committed || receipt.Attempts != 1 {
			t.Fatalf("got %v\n%s", receipt, c.try("logs", id).stderr)
		}
		if got := c.ok("cat", "seen"); strings.Count(got, "\ncommitter ") != 1 || !strings.HasSuffix(got, "\n"+asked[1]+"\n\n") {
			t.Errorf("%s: the answers are:\n%s", id, got)
		}
	}
}

func TestKnownAnotherProgramFailsOnAFileThatHasJustChanged(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "old\n")
	const work = "\nbranchyard message receive go --wait 5m; echo asking; /usr/bin/git cat-file -p HEAD:dir/f > seen"
	receipt := c.race("late", "branchyard refresh; git status; "+awaitRival+work, "echo fresh > dir/f; branchyard message send go now")
	if receipt.Outcome == api.Committed {
		contains(t, c.ok("cat", "seen"), "fresh")
	} else {
		contains(t, c.try("logs", "late").stdout, "asking")
	}
	known.Issue(t, receipt.Outcome == api.Committed, receipt)
}

// Git maps its objects. Abbreviating an id lists a folder of them, and the last commands add to those folders.
func TestOneGitCommandTakesNoObjectFromAnother(t *testing.T) {
	c := upSmall(t)
	c.sh("mkdir a b; seq 200000 > a/large; for n in $(seq 100); do echo a$n > a/$n; echo b$n > b/$n; done")
	const script = `object=.git/branchyard/objects/files/$(git rev-parse HEAD:a/large | sed 's,..,&/,')
		exec 3< $object
		git ls-tree --abbrev HEAD a/ >&2; git ls-tree HEAD b/ >&2; git rev-parse HEAD
		cmp - $object <&3`
	c.sh(script)
}

// readLoose is a library that reads one object's file, and nothing else of the repository.
const readLoose = `loose() { f=$(git rev-parse $1 | sed 's,..,&/,'); cat .git/objects/$f || cat .git/branchyard/objects/files/$f; } >/dev/null
	`

func TestATreeThatAnotherProgramOpensIsARead(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	const commit = "echo mine >> d/f; git commit -qam Mine; "
	const history = "GIT_ALTERNATE_OBJECT_DIRECTORIES=/workspace/.git/branchyard/objects/history "
	const hook = `printf '#!/bin/sh\n/usr/bin/git ls-tree HEAD z/' > .git/hooks/pre-commit; chmod +x .git/hooks/*; `
	for _, look := range [][2]string{
		{"/usr/bin/git ls-tree HEAD still/", "still/new"}, // which is as it was imported
		{"/usr/bin/git ls-tree HEAD", "new"},
		{"/usr/bin/git ls-tree HEAD d/", "d/f"},
		{"/usr/bin/git ls-tree v1 a/b/", "a/b/new"},
		{"/usr/bin/git cat-file -e HEAD:d/absent || true", "d/absent"},
		{"git diff --stat v1 HEAD -- a/b/f; git diff HEAD~1; /usr/bin/git ls-tree HEAD a/", "a/cached"},
		{"loose HEAD:far/x", "far/x/new"},
		{commit + "/usr/bin/git ls-tree HEAD d/", "d/new"},
		{commit + "loose HEAD:d", "d/newer"},
		{commit + "loose HEAD:", "newer"},
		{"echo mine >> z/f; git stash -q; loose stash:z", "z/new"},
		{"echo mine >> z/f; git add z; loose $(git write-tree):z", "z/newer"},
		{hook + commit, "z/newest"},
		{"/usr/bin/git ls-files -s", "a/f.go"},
		{"ln .git/index .git/twin; GIT_INDEX_FILE=.git/twin /usr/bin/git ls-files -s", "a/f.go"},
		{"/usr/bin/git rev-parse HEAD:far", "far/x/y/f"},
		{"/usr/bin/git ls-tree HEAD d/", "d/e/g.go"},
		{commit + "/usr/bin/git ls-tree HEAD~1", "a/f.go"},
		{history + "/usr/bin/git ls-tree --name-only HEAD still/", "still/newer"},
		{history + "git grep line HEAD -- still", "still/f"},
		{history + "git -c branchyard.history grep line HEAD -- a", "a/b/f"},
		{"sed -i s/files/history/ .git/objects/info/alternates; git grep line HEAD -- still", "still/f"},
		{"cat .git/branchyard/objects/history/pack/*.pack >/dev/null", "still/f"},
		{"git worktree add -q /tmp/other; ls /tmp/other/a", "a/new"},
	} {
		if c.lookAndRefresh(readLoose+look[0], "echo 2 >> "+look[1]) == "" {
			t.Errorf("`%s` does not depend on %s", look[0], look[1])
		}
	}
	if c.lookAndRefresh("/usr/bin/git ls-tree HEAD d/", "chmod +x d/f") == "" {
		t.Error("a tree is no read of its files' modes")
	}
	if got := c.lookAndRefresh("test -e .git/index", "echo 3 >> z/f"); got != "" {
		t.Errorf("finding the index depends on:\n%s", got)
	}
	const looks = commit + "/usr/bin/git log; /usr/bin/git describe --tags; git -c alias.l=log l --stat; git blame top\n" +
		"git rev-parse --git-path index; git worktree list"
	if got := c.lookAndRefresh(looks, "echo 3 | tee -a a/f.go a/other d/e/g.go d/e/other d/other other"); got != "" {
		t.Errorf("commands that open none of these directories depend on:\n%s", got)
	}
	t.Run("KnownLookingAtObjectsIsARead", func(t *testing.T) {
		got := c.with(t).lookAndRefresh(commit+"du -a .git", "echo 4 | tee -a a/f.go a/other d/e/g.go d/e/other")
		known.Issue(t, got == "", got)
	})
}

func TestATreeIsAReadAgainAfterARefresh(t *testing.T) {
	c := upSmall(t)
	c.put("dir/f", "1\n")
	id := strings.TrimSpace(c.ok("branch", "open"))
	defer c.ok("branch", "close", id)
	for range 3 {
		c.ok("branch", "exec", id, "--", "/usr/bin/git", "ls-tree", "HEAD", "dir/")
		c.sh("echo 1 >> dir/new")
		contains(t, c.ok("branch", "refresh", id), "new")
	}
}

func TestAnotherProgramIsShownNoListingThatTheRunHasSeenChange(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "1\n")
	const wait = "\n[ $BRANCHYARD_ATTEMPT -gt 1 ] || branchyard message receive go --wait 5m\n"
	const list = "echo HEAD:dir | /usr/bin/git cat-file --batch > seen" // which exits 0 if it cannot open the tree
	for id, script := range map[string]string{
		"plain":     "git status >&2; " + awaitRival + wait + list,
		"refreshes": "branchyard refresh; git rev-parse HEAD:dir/f; " + awaitRival + wait + list + " || { git status; " + list + "; }",
	} {
		receipt := c.race(id, script, "touch dir/"+id+"; branchyard message send go now")
		if got := c.ok("cat", "seen"); receipt.Outcome != api.Committed || !strings.Contains(got, id) {
			t.Errorf("%s: the run ended as %v, and committed:\n%s", id, receipt, got)
		}
		c.run("branchyard message receive go")
	}
}

func TestARepairShowsAnotherProgramTheNewListing(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "1\n")
	for id, list := range map[string]string{"tree": "/usr/bin/git ls-tree HEAD dir/", "index": "/usr/bin/git ls-files -s"} {
		list += " > seen"
		receipt := c.race(id, list+"; "+awaitRival, "touch dir/"+id, "--repair", list)
		if got := c.ok("cat", "seen"); receipt.Repairs != 1 || !strings.Contains(got, "dir/"+id) {
			t.Errorf("%s: the run ended as %v, and committed:\n%s", id, receipt, got)
		}
	}
}

// The rival goes back to content that git has served, and the repository moves with the repair.
func TestGitPaysNothingThatARepairOwes(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("f", "1\n")
	c.put("f", "2\n")
	receipt := c.race("idle", "git show > seen; "+awaitRival, "echo 1 > f", "--repair", "true")
	if got := c.ok("cat", "seen"); !strings.Contains(got, "\n+1\n") {
		t.Errorf("the run ended as %v, and committed:\n%s", receipt, got)
	}
}
