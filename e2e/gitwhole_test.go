package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// fetching returns a script that gives a run a repository's branches as those of the remote "up", and makes up/feature its upstream.
func fetching(t *testing.T, origin string) string {
	t.Helper()
	packed := shell(t, origin, "tar -cz --exclude hooks .git | base64 -w0")
	return "mkdir -p /tmp/up; echo " + packed + " | base64 -d | tar -xzC /tmp/up; git remote add up /tmp/up; git fetch -q up; git branch -qu up/feature; "
}

// No word of these commands names the commit, whose changes are in folders that the run has not touched.
func TestGitWritesAllOfACommitThatItFindsByItself(t *testing.T) {
	c, origin := upSmall(t), t.TempDir()
	shell(t, origin, `git init -q -b main; for f in top a/b/f gone/deep/f todir/f; do mkdir -p $(dirname $f); echo $f > $f; done; git add .; git commit -qm First`)
	c.ok("import", origin)
	shell(t, origin, `git switch -qc feature; echo new >> a/b/f; rm -r gone todir/f; mkdir -p todir/f new/deep; echo 1 | tee todir/f/g new/deep/f
		git add -A; git commit -qm Feature; git switch -q main`)
	const own = "echo mine >> top; git commit -qam Mine; "
	hook := func(script string) string {
		return "echo '" + script + "' > .git/hooks/pre-rebase; chmod +x .git/hooks/pre-rebase; git rebase"
	}
	for _, step := range []string{
		"git switch feature", "git merge", own + "git rebase -x 'git add top; test -e new/deep/f'", own + "git merge --squash",
		own + hook("git reset -q"), own + hook("git checkout -- top"), own + hook("echo 1 > x; git add x; rm x; git add -A"),
		"git switch feature; git reset --soft main; git stash; git checkout -b new; git stash pop; git reset --hard",
		"git config alias.m merge; git m", "mkdir -p new/deep; echo precious > new/deep/f; git merge",
	} {
		script := "if { " + step + "; } >/dev/null 2>&1; then echo done; fi; git status -s; /usr/bin/find . -name .git -prune -o -type f -exec cksum {} + | sort"
		want := shell(t, t.TempDir(), "git clone -q -o up "+origin+" .; git branch -qu up/feature; "+script)
		if got := c.sh(fetching(t, origin)+script, "--dry-run"); got != want {
			t.Errorf("after `%s`", step)
			sameAsGit(t, got, want)
		}
	}
}

// Git writes a file that nothing had foretold, and that a rival has just changed. The pause makes the branch due to advance.
func TestGitOverwritesNoRivalInAFileThatItFindsByItself(t *testing.T) {
	c := upSmall(t)
	c.sh("mkdir old; seq 20 > old/f")
	c.sh("sed -i 1s/1/bad/ old/f")
	c.sh("mv old new")
	receipt := c.race("revert", "git log; ls old || true; "+awaitRival+"; sleep 1; git revert -n 0000002", "echo rival >> new/f")
	if got := c.ok("cat", "new/f"); receipt.Outcome != api.Committed || strings.Contains(got, "bad") || !strings.Contains(got, "rival") {
		t.Errorf("got %v, and the file has\n%s", receipt, got)
	}
}

// The files lack the agent's commit just as a refresh moves it.
func TestARefreshTakesNothingOutOfACommitUntold(t *testing.T) {
	c := upSmall(t)
	const back = "git checkout HEAD -- f"
	for line, after := range map[int]string{20: back + "; grep -q mine f", 1: back + " 2>&1 | grep -q 'has been taken out'; " + back} {
		c.sh("seq 20 > f")
		id := strings.TrimSpace(c.ok("branch", "open"))
		c.ok("branch", "exec", id, "--", "sh", "-ec", "sed -i 1s/1/mine/ f; git commit -am Mine; git checkout origin/main -- f")
		c.sh(fmt.Sprintf("sed -i %ds/.*/rival/ f", line))
		c.ok("branch", "refresh", id)
		c.ok("branch", "exec", id, "--", "sh", "-ec", after+"; grep -q rival f")
		c.ok("branch", "close", id)
	}
}

func TestAnEditThatOnlyGitHoldsInANestedTreeIsKept(t *testing.T) {
	c, origin := upSmall(t), t.TempDir()
	shell(t, origin, `git init -q -b main; echo .wt/ > .gitignore; echo old > code; git add .
		git update-index --add --cacheinfo 160000,1111111111111111111111111111111111111111,sub; git commit -qm First`)
	c.ok("import", origin)
	const clone = `git config --global user.name A; git config --global user.email a@example.com; git init -q -b main /tmp/lib; cd /tmp/lib
		mkdir src docs; touch src/old src/stays docs/page; git add .; git commit -qm First; git clone -q . /workspace/dep; cd /workspace/dep; `
	const mine = "echo mine >> src/old; git commit -qam Mine; "
	for _, work := range []string{
		"git update-index --cacheinfo 160000,2222222222222222222222222222222222222222,sub",
		"git worktree add .git/wt; echo mine > .git/wt/code",
		"git worktree add .wt/a; echo mine > .wt/a/code; mv .wt/a .wt/b; git worktree prune",
		clone + "git sparse-checkout set src; git rm src/old",
		clone + "echo mine > src/new; git stash -u",
		clone + "echo mine > src/old; git add src; : > src/old",
		clone + mine + "git -C /tmp/lib commit -q --allow-empty -m News; git pull --rebase file:///tmp/lib main",
		clone + mine + "git reflog expire --expire=now --all; git tag v2; git gc",
	} {
		if receipt := c.run(work); receipt.Reason != api.ReasonNestedEdit || !receipt.ChangesKept {
			t.Errorf("after `%s`, got %v", work, receipt)
		}
	}
}

func TestACloneStaysScratchBesideARivalsFile(t *testing.T) {
	c := upSmall(t)
	id := strings.TrimSpace(c.ok("branch", "open"))
	c.ok("branch", "exec", id, "--", "sh", "-ec", `git init -q /tmp/lib; cd /tmp/lib; touch foreign; git add .
		git -c user.name=A -c user.email=a@example.com commit -qm First; git clone -q . /workspace/dep`)
	c.sh("mkdir dep; touch dep/theirs")
	c.ok("branch", "refresh", id)
	c.ok("branch", "commit", id)
	c.prints("theirs\n", "ls", "dep")
}

func TestAListingInAnyCaseDependsOnlyOnWhatItMatches(t *testing.T) {
	c := upSmall(t)
	c.put("far/.Claude/settings", "1\n", "far/other", "1\n", "DOCS/a/index", "1\n")
	const list = "test -e .git/index; git ls-files -- ':(icase)docs' ':(icase,glob)**/.claude/s*' > $BRANCHYARD_RUN; "
	for _, test := range []struct {
		id, rival, want string
		attempts        uint32
	}{
		{"apart", "touch far/new", "DOCS/a/index\nfar/.Claude/settings\n", 1},
		{"matched", "mkdir .claude; touch .claude/Second", ".claude/Second\nDOCS/a/index\nfar/.Claude/settings\n", 2},
	} {
		if receipt := c.race(test.id, list+awaitRival, test.rival); receipt.Attempts != test.attempts {
			t.Errorf("after `%s`, got %v", test.rival, receipt)
		}
		c.prints(test.want, "cat", test.id)
	}
}
