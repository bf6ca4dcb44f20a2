package e2e

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func TestTheGitCallsOfAgentsAndToolsWork(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	c.sh(`echo new >> top; echo n > d/n; exec >/dev/null
		git stash; test "$(tail -n1 top)" = edited; git stash pop; test "$(tail -n1 top)" = new
		git log --all --oneline --graph --decorate --since=2020-01-01 --until=now --all-match --grep=e --grep=d -i
		git log --all -p -S edited; git branch -a --contains HEAD~4; git remote -v; git tag; git fetch; git pull
		git fetch origin main; git diff FETCH_HEAD; git checkout -qb fix; git merge-base main HEAD; git show 0000002
		git ls-files --other --modified --exclude-standard; git ls-files --unmerged; git rev-parse --absolute-git-dir
		git diff-tree -r --name-only --no-commit-id -z --merge-base --end-of-options main HEAD
		git stash store -q "$(git stash create)"; git diff-index --binary --no-ext-diff "$(git write-tree)" --
		git worktree add -q /tmp/other HEAD~1; git -C /tmp/other checkout -q HEAD~1; test ! -e /tmp/other/late`, "--dry-run")
}

func TestAnotherGitCommitsAsTheAgent(t *testing.T) {
	c := upSmall(t)
	const script = `/usr/bin/git commit -q --allow-empty -m One; git config --global user.name Ada
		/usr/bin/git commit -q --allow-empty -m Two; git log -2 --format='%an <%ae>'`
	sameAsGit(t, c.sh(script), "Ada <agent@branchyard.invalid>\nagent <agent@branchyard.invalid>\n")
}

// Hooks, aliases and git's own children reach git by its own folder, and must not read the tree either.
func TestGitDependsOnlyOnWhatARunChanges(t *testing.T) {
	c := up(t, "--workers", "1")
	c.deepClone()
	const work = `printf '#!/bin/sh\ngit status -s; echo hooked >> z/f; git add -A' > .git/hooks/pre-commit; chmod +x .git/hooks/*
		{ echo 1 >> a/b/f; echo 1 > a/new; echo 1 > d/x.log; git -c alias.st=status st; git stash -u; git stash pop
		git checkout -qb fix; git commit -am One; echo 2 > a/two; git add .; git commit -m Two
		git checkout -q main; git merge fix; git diff-index --quiet HEAD; git clean -fd; git reset --hard; git log --stat; } >&2; `
	receipt := c.race("tidy", work+awaitRival, "echo 2 | tee -a top a/f.go a/b/c/f.go still/f d/f rival a/rival a/b/rival d/rival")
	if receipt.Outcome != api.Committed || receipt.Attempts != 1 || receipt.Message != "One\n\nTwo" || receipt.Ignored != 1 {
		t.Fatalf("got %v", receipt)
	}
	contains(t, c.ok("cat", "z/f"), "hooked")
}

func TestWhatGitShowsOfAFileIsARead(t *testing.T) {
	c := up(t, "--workers", "1")
	c.deepClone()
	c.sh("cp top far/twin")
	for id, look := range map[string][2]string{
		"show":    {"git show HEAD:d/f", "d/f"},
		"batch":   {"echo HEAD:a/b/f | git cat-file --batch", "a/b/f"},
		"blame":   {"git blame a/f.go", "a/f.go"},
		"direct":  {"/usr/bin/git archive HEAD still", "still/f"},
		"earlier": {"git cat-file -p v1:z/f; git cat-file -p HEAD:z/f", "z/f"},
		"twin":    {"git cat-file -p HEAD:top; git cat-file -p HEAD:far/twin", "far/twin"},
		"lines":   {"git log -L1,1:d/e/g.go", "d/e/g.go"},
		"by-id":   {"git show $(git ls-tree HEAD late/in/ | cut -c13-52)", "late/in/f"},
		"entry":   {"git ls-tree HEAD a/b/c/f.go", "a/b/c/f.go"},
		"absent":  {"git cat-file -e HEAD:z/new || true", "z/new"},
		"listed":  {"git ls-tree -r --name-only HEAD", "far/x/new"},
		"packed":  {"git archive HEAD still", "still/new"},
		"names":   {"git ls-files -s d", "d/e/new"},
	} {
		if receipt := c.race(id, "{ "+look[0]+"; } > "+id+"; "+awaitRival, "echo 2 >> "+look[1]); receipt.Attempts != 2 {
			t.Errorf("after `%s` and a change to %s, got %v", look[0], look[1], receipt)
		}
	}
}

func TestGitMovesWithARefresh(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	id := strings.TrimSpace(c.ok("branch", "open"))
	exec := func(script string) string { t.Helper(); return c.ok("branch", "exec", id, "--", "sh", "-ec", script) }
	exec(`git rev-parse HEAD > /tmp/start; echo stashed >> z/f; git stash -q; git checkout -qb fix
		echo mine >> d/f; git commit -qam Mine; echo staged >> a/f.go; git add a; cat top`)
	c.sh("echo rival | tee -a top d/e/g.go d/new", "-m", "Rival")
	c.ok("branch", "refresh", id)
	const questions = "log -2 --format=%s; $git status -s; $git diff --name-only origin/main HEAD; $git show main:d/new"
	for _, git := range []string{"/usr/bin/git", "git"} {
		sameAsGit(t, exec("git="+git+"; $git "+questions), "Mine\nRival\nM  a/f.go\nd/f\nrival\n")
	}
	contains(t, exec(`git reset --hard "$(cat /tmp/start)" 2>&1 || true`), "other runs' commits")
	sameAsGit(t, exec("git reset -q --hard; git checkout -q main; git stash pop -q; tail -qn1 top d/f z/f"), "rival\nedited\nstashed\n")
	const want = "  fix\n* main\n M z/f\n"
	for _, keep := range []string{".git", "/tmp"} {
		snapshot := strings.TrimSpace(c.ok("branch", "snapshot", id, "--keep", keep))
		sameAsGit(t, c.sh("git branch; git status -s; git log --all -p >/dev/null", "--dry-run", "--from", snapshot), want)
	}
	c.ok("branch", "close", id)
}

func TestAResetAfterARefreshKeepsOthersCommits(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	works := map[string]string{
		"HEAD":   "git commit -qa --amend -m Amended",
		"backup": "git commit -qam Mine; git tag backup; git tag -am Note annotated; git tag file HEAD:d/f",
	}
	// The last amends a commit whose own change is next to the rival's.
	for _, target := range []string{"HEAD", "backup", "HEAD"} {
		work := works[target]
		id := strings.TrimSpace(c.ok("branch", "open"))
		c.ok("branch", "exec", id, "--", "sh", "-ec", "echo mine >> d/f; "+work)
		c.sh("echo " + target + " >> z/f")
		c.ok("branch", "refresh", id)
		got := c.ok("branch", "exec", id, "--", "sh", "-ec", "git status -s; git reset -q --hard "+target+"; tail -qn1 d/f z/f")
		sameAsGit(t, got, "mine\n"+target+"\n")
		c.ok("branch", "close", id)
	}
}

func TestGitPicksSeveralCommitsInOneCommand(t *testing.T) {
	c := upSmall(t)
	origin := c.deepClone()
	const edit = "GIT_SEQUENCE_EDITOR='sed -i 1s/pick/edit/' git rebase -i HEAD~3; git commit --amend -m New; git rebase --continue"
	for _, work := range []string{
		edit,
		"for f in d/f z/f still/f; do echo mine >> $f; git commit -am $f; done; " + edit,
		"git revert --no-edit HEAD~3..HEAD",
	} {
		script := "{ " + work + "; } >/dev/null 2>&1; git status -s; git log -4 --format=%s --stat"
		sameAsGit(t, c.sh(script, "--dry-run"), shell(t, t.TempDir(), "git clone -q "+origin+" .; "+script))
	}
}

// Claude Code turns replacements off when it calls git. Unless told not to, it also reads the whole of any repository.
func TestClaudeCodesOwnUseOfGit(t *testing.T) {
	c := upSmall(t)
	c.put("dir/f", "1\n")
	got := c.sh(`echo 2 > dir/f; GIT_NO_REPLACE_OBJECTS=1 git status -s; git --no-replace-objects status -s
		git -c core.useReplaceRefs=false status -s; echo $CLAUDE_CODE_BASH_EDIT_DIFF`, "--dry-run")
	sameAsGit(t, got, strings.Repeat(" M dir/f\n", 3)+"0\n")
}

// The snapshot has advanced since git was first run, and git must not take the rival's line for the agent's.
func TestGitNeverUndoesACommitThatTheRunHasPassed(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("dir/f", "1\n")
	const work = "\nbranchyard message receive go --wait 5m; echo mine >> dir/f; git diff --numstat > seen; git checkout -q dir"
	receipt := c.race("late", "git status >&2; "+awaitRival+work, "echo rival >> dir/f; branchyard message send go now")
	if got := c.ok("cat", "dir/f") + c.ok("cat", "seen"); receipt.Attempts != 1 || got != "1\nrival\n1\t0\tdir/f\n" {
		t.Errorf("got %q, and %v", got, receipt)
	}
}

func TestProgramsFindTheRepositoryByThemselves(t *testing.T) {
	c := upSmall(t)
	origin := c.deepClone()
	const script = `cat .git/HEAD; cd a/b; echo 1 >> f; echo 1 >> ../../z/f; git add f; /usr/bin/git status -s
		/usr/bin/git add ../../z; /usr/bin/git rm -qr ../../far; git status -s; /usr/bin/git commit -qm Direct; git status -s
		/usr/bin/git log --format=%s --stat; /usr/bin/git describe --tags --abbrev=0
		cd ../..; rm -rf .git; git init -q; git add top; git ls-files --stage`
	sameAsGit(t, c.sh(script, "--dry-run", "-e", "EMAIL=a@b", "-e", "GIT_AUTHOR_NAME=a", "-e", "GIT_COMMITTER_NAME=a"),
		shell(t, t.TempDir(), "git clone -q "+origin+" .; "+script))
}

func TestARunSeesTheImportedHistory(t *testing.T) {
	c := upSmall(t)
	repo := writeFiles(t, "open/f", "1\n", "closed/f", "secret\n")
	shell(t, repo, `git init -q -b main; head -c 5000000 /dev/urandom > large; git add .; git commit -qm 'A secret'
		git tag -am One v1; git rm -q large; echo 2 >> open/f; git commit -qam Second`)
	c.ok("import", repo)
	const questions = "git log --stat; git blame open/f; git describe; git show v1:large | cksum; git cat-file -p v1:large | cksum"
	sameAsGit(t, c.sh(questions, "--dry-run"), shell(t, repo, questions))

	shell(t, repo, "echo 3 >> open/f; git commit -qam Third; echo 4 >> open/f; git commit -qam Fourth")
	c.ok("import", repo)
	sameAsGit(t, c.sh(questions, "--dry-run"), shell(t, repo, questions))
	c.sh("echo 1 > mine")
	shell(t, repo, "echo 5 >> open/f; git commit -qam Fifth")
	c.ok("import", repo)
	blame := shell(t, repo, "git blame open/f")
	sameAsGit(t, c.sh("git blame open/f", "--dry-run"), blame)

	c.ok("tenant", "set", "red", "--read-prefix", "open")
	first := strings.TrimSpace(shell(t, repo, "git rev-parse v1^{}"))
	const key = "private/(branchyard)/git-history/manifest"
	got := c.as("red").sh("exec 2>&1; git log --all -p; git show " + first + " || cat .git/branchyard/objects/history/pack/* || true")
	if strings.Contains(got, "secret") || strings.Contains(got, "PACK") {
		t.Errorf("a tenant with a read prefix saw:\n%s", got)
	}
	contains(t, c.sh("branchyard context put '"+key+"' x 2>&1 || true"), "may not use")

	file := filepath.Join(t.TempDir(), "backup")
	c.ok("backup", file)
	c.ok("import", repo, "--no-history")
	if got := c.sh("git log --all --format=%s", "--dry-run"); strings.Contains(got, "secret") {
		t.Errorf("after --no-history, a run saw:\n%s", got)
	}
	restored := newCluster(t)
	restored.ok("up", "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1")
	restored.ok("restore", file)
	sameAsGit(t, restored.sh("git blame open/f", "--dry-run"), blame)
}

func TestAFilesHistoryReachesPastTheNewestVersions(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	c.sh("echo again >> top", "-m", "Again")
	var fillers sync.WaitGroup
	cluster := c.client(func(*client.Options) {})
	for range 32 {
		fillers.Go(func() {
			for range 33 {
				add := []*api.Effect{{Kind: api.Effect_KIND_COUNTER_ADD, Key: "n", Amount: 1}}
				if _, err := cluster.Run(t.Context(), &api.RunSpec{Effects: add}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	fillers.Wait()
	c.sh("echo last >> top", "-m", "Last")
	got := c.sh(`git log --format=%s; git log --format=%s top; git blame --line-porcelain top | grep ^summary | uniq
		git show --name-only --format=%s "$(git log --format=%h --grep Edit top)"`, "--dry-run")
	sameAsGit(t, got, "Last\nVersions 1 to 512, as one commit\nThird\nSecond\nFirst\nLast\nAgain\nEdit 2\nFirst\n"+
		"summary First\nsummary Edit 2\nsummary Again\nsummary Last\nEdit 2\n\nd/e/g.go\ntop\n")

	const old = "old=$(git log -1 --format=%H far/x/y/f); "
	got = c.sh(old+`git merge-base --is-ancestor $old HEAD; git branch --contains $old; git log --format=%s $old.. -- far/x/y/f z/f
		git branch fix $old; git worktree add -q /tmp/w fix; (cd /tmp/w; echo mine >> z/f; git commit -qam Mine)
		git log --format=%s main..fix; git merge -q --no-edit fix; git diff --name-only origin/main`, "--dry-run")
	sameAsGit(t, got, "* main\nMine\nz/f\n")

	// One commit has one id, whichever file's log shows it, and those of any two files are in order.
	c.sh(old+`test $old = $(git log -1 --format=%H far/x/y/f z/f); test $(git log -1 --format=%H d/e/g.go) = $(git log --format=%H --grep Edit top)
		newer=$(git log --format=%H --grep Again top); git merge-base --is-ancestor $old $newer; test $(git merge-base $newer $old) = $old
		test $(git log --format=%s | wc -l) = 5; git merge-base --is-ancestor v1 $newer`, "--dry-run")

	id := strings.TrimSpace(c.ok("branch", "open"))
	defer c.ok("branch", "close", id)
	c.ok("branch", "exec", id, "--", "sh", "-ec", old+"git switch -c fix $old; echo mine >> z/f; git commit -am Mine; git switch main")
	c.sh("echo rival >> d/e/g.go")
	c.ok("branch", "refresh", id)
	const merge = `exec 2>&1; /usr/bin/git log --format=%s main..fix
		/usr/bin/git merge -q --no-edit fix; git diff --name-only origin/main`
	snapshot := strings.TrimSpace(c.ok("branch", "snapshot", id))
	sameAsGit(t, c.ok("branch", "exec", id, "--", "sh", "-ec", merge), "Mine\nz/f\n")
	sameAsGit(t, c.sh(merge, "--dry-run", "--from", snapshot), "Mine\nz/f\n")
}
