package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// cloneWithHistory gives the cluster three commits, and returns a real clone that has the same.
func (c *cluster) cloneWithHistory() string {
	origin := writeFiles(c.t, ".gitignore", "*.log\nbuild/\n", "a", "1\n", "b", "1\n", "gone", "gone\n", "moved", "moved\n",
		"swap", "file\n", "dir/c", "1\n", "old/only", "1\n", "NEWS", "old\n", "list", "a\nb\nc\nd\ne\n")
	shell(c.t, origin, "git init -q -b main; git add .; git commit -qm First")
	c.ok("import", origin, "-m", "First")
	for message, edit := range []string{"echo 2 >> a", "echo 2 >> dir/c; echo d > dir/d"} {
		c.sh(edit, "-m", fmt.Sprint("Edit ", message))
		shell(c.t, origin, fmt.Sprintf("%s; git add .; git commit -qm 'Edit %d'", edit, message))
		c.ok("counter", "add", "no-file", "1")
	}
	clone := c.t.TempDir()
	shell(c.t, clone, "git clone -q "+origin+" .")
	return clone
}

// afterMark returns what a check printed, if it began with "== check".
func afterMark(output string) string {
	_, checked, _ := strings.Cut(output, "== check\n")
	return checked
}

func sameAsGit(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		dir := writeFiles(t, "git", want, "run", got)
		t.Errorf("git and the run differ:\n%s", shell(t, dir, "diff -u git run || true"))
	}
}

func TestACheckStartsAsCIWould(t *testing.T) {
	c := up(t, "--workers", "1")
	clone := c.cloneWithHistory()
	c.setPolicy(agentRules)
	const rival = "echo rival >> NEWS; sed -i s/e/E/ list; echo 2 >> b"
	const change = `echo 3 >> a; rm gone; rm -r old; mv moved dir/; chmod +x dir/c; ln -s a link; rm swap; mkdir -p swap new/deep
		echo f | tee swap/f new/deep/f > /dev/null; echo ours >> NEWS; sed -i s/a/A/ list
		`
	const litter = `mkdir build empty; echo x | tee x.log build/out /tmp/left ~/left /dev/shm/left; git init -q nested
		git config --global diff.noprefix true; git add a; git commit -qm Staged; sleep 1000 >/dev/null 2>&1 &
		`
	const questions = `echo == check; ask() { echo "$ $*"; "$@" 2>/dev/null || echo "exit $?"; }
		ask git status --porcelain; ask git diff --exit-code; ask git diff --cached --exit-code; ask git diff --exit-code HEAD
		find . -name .git -prune -o -print | sort; ask git ls-files; ask git ls-files --others --exclude-standard
		for base in origin/main main HEAD~1 HEAD^ '@{u}' "$(git merge-base origin/main HEAD)"; do
			git diff --name-status "$base"...HEAD; git diff --stat "$base"; git diff --cached --numstat "$base"
		done
		ask git diff origin/main..HEAD; ask git diff --name-only HEAD...origin/main; ask git show --format=%s --stat
		ask git log --format=%s; ask git log --format=%s origin/main..HEAD; ask git log --format=%s -- a
		ask git log --format=%s -- dir/d; ask git rev-list --count origin/main..HEAD; ask git branch
		for file in a b NEWS list gone x.log; do ask git show HEAD:$file; ask git show origin/main:$file; done
		git show origin/main:a > a; echo back > gone; rm new/deep/f; echo check >> NEWS; sed -i s/A/A/ list; chmod -x dir/c
		mkdir fresh; echo x | tee dir/untracked fresh/file new/file y.log
		ask git status --porcelain; ask git diff; ask git diff --name-status origin/main; ask git show HEAD:a
		ask git diff --name-status origin/main HEAD
		git checkout -q -- .; ask git diff --exit-code; git clean -fdq; ask git status --porcelain; cat a NEWS
		echo 4 >> a; git commit -qam Scratch; ask git log --format=%s origin/main..; git reset -q --hard HEAD~1; cat a
		`
	const leftovers = `test ! -e /tmp/left -a ! -e ~/left -a ! -e /dev/shm/left; if grep -qx sleep /proc/[0-9]*/comm; then exit 1; fi; `
	c.ok("tenant", "set", "red", "--required-check",
		`[ "$BRANCHYARD_RUN" = work ] || exit 0; set -e; exec 2>&1; `+leftovers+questions)
	c.ok("run", "--tenant", "red", "--detach", "--id", "work", "-m", "Change", "--", "sh", "-ec",
		"{ "+change+awaitRival+"\n"+litter+"} >&2")
	c.awaitOutput("work", "ready")
	c.sh(rival, "-m", "Rival")
	c.sh(`touch "/cache/signal.work"`, "--tenant", "red")
	if receipt := c.receipt("work"); receipt.Outcome != api.Committed || receipt.Attempts != 1 {
		t.Fatalf("got %v\n%s", receipt, c.ok("logs", "work"))
	}
	want := shell(t, clone, rival+`; git commit -qam Rival; git update-ref refs/remotes/origin/main HEAD
		git checkout -q -b branchyard/run --track origin/main; `+change+"git add -A; git commit -qm Change; "+questions)
	sameAsGit(t, afterMark(c.ok("logs", "work")), afterMark(want))
}

func TestGatesThatAskGitGiveTheirVerdict(t *testing.T) {
	c := upSmall(t)
	gate := func(check string) { c.ok("tenant", "set", "default", "--required-check", check) }
	fails := func(script string) { t.Helper(); ended(t, c.run(script), api.Aborted, api.ReasonCheckFailed) }

	gate(`set -e; changed=$(git diff --name-only origin/main...HEAD); for f in $changed; do sh -n $f; done`)
	fails(`echo "if then (" > tool.sh`) // in an empty workspace
	c.sh(`echo "echo fine" > tool.sh; echo a > source; echo A > generated`)
	fails(`echo "if then (" > tool.sh; git commit -qam Edit`)

	gate(`tr a-z A-Z < source > generated && git diff --exit-code`)
	fails("echo stale > source; git commit -qam Stale")
	c.sh("echo b > source; echo B > generated")

	gate(`git log -1 --format=%s | grep -q ^fix: && git commit -q --allow-empty -m "The check's"`)
	fails("echo c > source; git commit -qam wip")
	if got := c.run("echo c > source; git commit -qam 'fix: it'").Message; got != "fix: it" {
		t.Errorf("the run's message is %q", got)
	}

	gate("git diff --quiet HEAD~1")
	c.sh("branchyard counter add runs 1")
	gate("git diff --quiet develop")
	fails("branchyard counter add runs 1")
}

// Each question is refused, or has the answer that a clone gives. Most are answered.
func TestEveryRevisionMeansWhatItWouldInAClone(t *testing.T) {
	c := upSmall(t)
	clone := c.cloneWithHistory()
	names := []string{
		"HEAD", "@", "main", "origin/main", "origin/HEAD", "refs/heads/main", "refs/remotes/origin/main", "@{u}",
		"$first", "$short", "$trunk",
	}
	odd := []string{
		"master", "origin/master", "develop", "FETCH_HEAD", "ORIG_HEAD", "HEAD@{1}", "$amended", "$cut", ":/Edit", "HEAD^2",
		"HEAD^!", "^HEAD", "HEAD^{/Ed*}", "HEAD~99999999999999999999", "0000000", "branchyard/run",
	}
	steps := []string{"", "", "~", "^", "~2", "^0", "^1", "~0", "^{commit}", "~1^", "~9"}
	forms := []string{
		"git log --format=%s A", "git log --format=%s A..B", "git log --format=%s A...B", "git show -s --format=%s A",
		"git diff --numstat A", "git diff --numstat A B", "git diff --numstat A...B", "git diff --numstat --cached A",
		"git diff --numstat --merge-base A B", "git show A:a", "git rev-list --count A..B",
		"git merge-base --is-ancestor A B", "subject git merge-base A B", "subject git rev-parse --verify A",
		"git rev-parse --abbrev-ref A",
	}
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(list []string) string { return list[random.IntN(len(list))] }
	var questions []string
	for _, name := range names {
		questions = append(questions, fmt.Sprintf("git log --format=%%s %q", name))
	}
	for _, name := range odd {
		questions = append(questions, fmt.Sprintf("git diff --numstat %q", name))
	}
	for range 60 {
		first, second := `"`+pick(names)+pick(steps)+`"`, `"`+pick(names)+pick(steps)+`"`
		questions = append(questions, strings.NewReplacer("A", first, "B", second).Replace(pick(forms)))
	}
	script := `echo == check; subject() { id=$("$@") && git show -s --format=%s $id; }
		first=$(git rev-parse origin/main~2); short=$(git rev-parse --short origin/main~1); trunk=$(git rev-parse origin/main)
		cut=$(git rev-parse origin/main~1 | cut -c1-39); echo 4 >> b; git commit -qam Draft; amended=$(git rev-parse HEAD)
		echo 5 >> a; git commit -qa --amend -m Amended; echo 6 >> a; git add a; echo 7 >> dir/c` + "\n"
	for _, question := range questions {
		script += fmt.Sprintf("{ %s || echo exit $?; } 2>/dev/null; echo ---\n", question)
	}
	const change = "echo 3 >> a; git commit -qam Change; "
	compare := func(where, got, want string) {
		got, want = gitIDs.ReplaceAllString(got, "ID"), gitIDs.ReplaceAllString(want, "ID") // git repeats a bad revision
		answers, wanted := strings.Split(afterMark(got), "---\n"), strings.Split(afterMark(want), "---\n")
		for i, question := range questions {
			isOdd := i >= len(names) && i < len(names)+len(odd)
			if answers[i] != wanted[i] && (answers[i] != "exit 128\n" || !isOdd && !strings.Contains(wanted[i], "exit 12")) {
				t.Errorf("seed %d, in %s: %s\nprints\n%sand in a clone\n%s", seed, where, question, answers[i], wanted[i])
			}
		}
	}
	compare("a run", c.sh(change+script, "--dry-run"), shell(t, clone, change+script))
	c.ok("tenant", "set", "default", "--required-check", "set -e; "+script)
	const restart = "git reset -q --hard origin/main; git checkout -q -b branchyard/run --track origin/main; "
	compare("a check", c.ok("logs", c.run(change).Id), shell(t, clone, restart+change+script))
}
