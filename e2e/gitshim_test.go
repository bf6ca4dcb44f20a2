package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// The same edits and questions go to a run and to a real repository, and must print the same.
func TestGitInARunAnswersAsGitDoes(t *testing.T) {
	c := up(t)
	repo := writeFiles(t, ".gitignore", "*.log\n", "a", "1\n", "same", "1\n", "gone", "gone\n", "moved", "moved\n", "crlf", "a\r\nb",
		"dir/b", "1\n", "dir/.gitignore", "build/\n", "dir/run", "run\n", "swap", "file\n", "binary", "\x00\x01")
	shell(t, repo, "git init -q -b main; git add .; git commit -qm First")
	c.ok("import", repo, "-m", "First")
	for i, edit := range []string{"echo 2 >> a", "echo 2 >> dir/b; echo c > dir/c"} {
		message := fmt.Sprintf("Edit %d\n\nIts reason.", i)
		c.sh(edit, "-m", message)
		shell(t, repo, edit+"; git add .; git commit -qm '"+message+"'")
		c.ok("counter", "add", "no-file", "1")
	}

	const edits = `echo 3 >> a; echo 1 > same; rm gone; mv moved dir/; chmod +x dir/run; ln -s a link; printf c >> crlf; printf x >> binary
		mkdir -p new/deep dir/build; echo new | tee new/deep/f 'sp ace é' x.log dir/build/out > /dev/null
		`
	const questions = `
		git status --short; git status --porcelain -b; git status --porcelain=v2 dir; git -c advice.statusHints=false status
		git diff; git diff HEAD --stat; git diff --name-only -- dir; git diff --name-status; git diff -U0 a same; git diff --numstat '*/f'
		git diff --cached; git diff --quiet || echo changed $?; git diff --exit-code same; git --no-pager diff HEAD~2 --stat
		git diff HEAD~2..HEAD^; git diff HEAD HEAD~1 --numstat; git show HEAD:a; git show HEAD:same; git branch --show-current
		git log --format=%s; git log -n 1 --format=%B; git log -2 --pretty=format:%s%x09%b; git log --format=%s -- a
		git log --format=%s --stat -2; git log --format=%s --name-only dir; git show --format=%s HEAD~1; git log --format=%s --reverse HEAD~2..
		git log --oneline --grep 'Edit 1' | cut -d' ' -f2-; git log -1 | grep -v -e ^commit -e ^Author -e ^Date
		git -C dir status -s; cd dir; git diff --stat .; git diff ../a; git rev-parse --show-prefix --is-inside-work-tree --abbrev-ref HEAD
		cd ..; rm swap; mkdir swap; echo f > swap/f; $ADD; git diff HEAD --name-status; git log -1 --stat --pretty=format:%s`
	const script = edits + "git status; ADD='git add -N --ignore-removal .'; $ADD" + questions
	sameAsGit(t, c.sh(script, "--dry-run"), shell(t, t.TempDir(), "git clone -q "+repo+" .; "+script))
}

func TestGitInARunReadsNothing(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put(".gitignore", "*.log\n", "a", "1\n", "b", "1\n", "dir/c", "1\n")
	c.ok("tenant", "set", "frugal", "--max-reads", "2")
	const looks = "git status; git diff --stat dir; git log --stat; git log dir; git rev-parse --show-toplevel; "
	c.sh("echo 2 > a; git log b; "+looks, "--tenant", "frugal")
	if receipt := c.run("git grep --text 1", "--tenant", "frugal"); receipt.Outcome != api.Aborted {
		t.Fatalf("a search that the real git makes, which does read, got %v", receipt)
	}
	receipt := c.race("looker", "echo 3 > a; "+looks+awaitRival, "echo 2 > b; echo 2 > dir/c; echo new > new; echo x >> .gitignore")
	if receipt.Outcome != api.Committed || receipt.Attempts != 1 || !receipt.ReadHistory {
		t.Fatalf("got %v", receipt)
	}
	if receipt := c.race("historian", "echo 4 > a; git log b; "+awaitRival, "echo 3 > b"); receipt.Attempts != 2 {
		t.Fatalf("a run that asked for the history of a file which then changed, got %v", receipt)
	}
}

func TestGitInARunKeepsToReadPrefixes(t *testing.T) {
	c := up(t)
	c.sh("mkdir open closed; echo shown > open/f; echo secret > closed/f", "-m", "Both")
	c.sh("echo secret > closed/g", "-m", "A secret")
	c.ok("tenant", "set", "red", "--read-prefix", "open")
	red := c.as("red")
	got := red.sh(`exec 2>&1; git log -p; git log --stat -- closed closed/f; git diff HEAD; git show 0000002 || git show HEAD:closed/f || true
		python3 -c 'import branchyard; b = branchyard.Branch(); print(b._call("changed", "2")); b._call("sides", "1", "closed/f")' || true`)
	id := strings.TrimSpace(shell(t, ".", "echo secret | git hash-object --stdin"))
	c.sh("git cat-file -p HEAD:closed/f") // so that the worker knows the id
	got += red.sh(fmt.Sprintf(`exec 2>&1; git diff HEAD; git checkout -q main; git cat-file -p %s || git show %[1]s || true
		git ls-tree -rt HEAD; git cat-file --batch-all-objects --batch; /usr/bin/git status -s`, id))
	if contains(t, got, "Both", "+shown", "unknown revision", "[]", "PermissionError"); strings.Contains(got, "secret") || strings.Contains(got, "closed/g") {
		t.Errorf("the tenant saw:\n%s", got)
	}
}

func TestGitInARunLeavesTheRestToGit(t *testing.T) {
	c := up(t)
	c.put("dir/a", "1\n", "go.mod", "module example.com/m\n\ngo 1.21\n", "main.go", "package main\n\nfunc main() { println(`built`) }\n")
	contains(t, c.exits(1, "run", "--", "git", "push").stderr, "lands when the agent exits 0")
	contains(t, c.exits(1, "run", "--", "sh", "-c", "cd /tmp; git -C /workspace sparse-checkout set x").stderr, "does not work")
	contains(t, c.sh(`git --version; git init -q /tmp/r; cd /tmp/r; git -c user.name=a -c user.email=a@b commit -q --allow-empty -m elsewhere
		cd /workspace; git clone -q /tmp/r nested; git -C nested log --format='%s and nested'
		cd dir; echo 2 > a; git diff --binary -- a | git apply -R; cd ..; rm -r nested; test -z "$(git status -s)"; git ls-files '*.go'`),
		"git version", "elsewhere and nested\nmain.go\n")
	if !strings.HasPrefix(strings.TrimSpace(shell(t, ".", "go env GOROOT")), "/usr/") {
		t.Skip("a sandbox does not see this Go toolchain")
	}
	contains(t, c.sh("go build -o /tmp/m . && /tmp/m 2>&1"), "built")
}

func TestGitInARunStagesAndCommitsAsGitDoes(t *testing.T) {
	c := up(t)
	repo := writeFiles(t, ".gitignore", "*.log\n", "a", "1\n", "b", "1\n", "c", "1\n", "gone", "gone\n", "swap", "file\n",
		"dir/x", "x\n", "dir/y", "y\n", "old/p", "p\n", "old/q/r", "r\n", "other/z", "z\n")
	shell(t, repo, "git init -q -b main; git config user.name a; git config user.email a@b; git add .; git commit -qm First")
	c.ok("import", repo, "-m", "First")
	const script = `show() { echo "== $1"; git status -s; git diff --cached --name-status; git log --format=%s; }
		echo 2 >> a; echo 2 >> b; echo new > new; echo x > x.log; git ls-files --others --exclude-standard; git ls-files -m
		git add a c other; show add; git diff --cached; git diff b
		echo 3 >> a; git diff a; git restore a; cat a; git restore --staged a; show unstaged
		git add -A; git commit -m 'One' -m 'Its reason.' | sed 's/main [0-9a-f]*/main/'; show one; git commit -qm none >/dev/null || echo nothing $?
		git rm gone; git rm -rq old; test ! -e old; git mv dir moved; git mv c moved/; show moved
		echo 4 >> b; git rm b 2>/dev/null || echo kept; git rm other 2>/dev/null || echo kept; git mv a b 2>/dev/null || echo kept
		git add missing 2>/dev/null || echo missing; git checkout -q -- b; cat b
		(cd moved; echo 5 >> x; git add .; git commit -qm Two); show two; git show --format=%s --stat HEAD~1; git diff HEAD~2 --name-status
		rm swap; mkdir swap; echo f > swap/f; git add swap; git commit -q --amend -m 'Two, amended'; show amended
		rm a; chmod +x b; git restore .; cat a; test ! -x b; git log --format=%s -- swap
		echo 6 >> b; git commit -qam Three; git reset -q --soft HEAD~1; show soft; git reset -q --hard; show hard
		echo junk > junk; git clean -fq; git ls-files -co --exclude-standard; cat a b moved/*`
	if got, want := c.sh(script, "--id", "committer"), shell(t, repo, script); got != want {
		t.Errorf("git and the run differ:\n%s", shell(t, writeFiles(t, "git", want, "run", got), "diff -u git run || true"))
	}
	if got := c.receipt("committer").Message; got != "One\n\nIts reason.\n\nTwo, amended" {
		t.Errorf("the run's message is %q", got)
	}
	if got := c.run("echo 7 >> a; git commit -qam Mine", "-m", "The caller's").Message; got != "The caller's" {
		t.Errorf("with -m, the run's message is %q", got)
	}
	contains(t, c.exits(1, "run", "--", "sh", "-c", "echo > y.log; git add -f y.log").stderr, "never lands")
	contains(t, c.exits(1, "run", "--", "git", "rm", "--cached", "a").stderr, "not only the index")
}
