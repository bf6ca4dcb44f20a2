package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestACheckFailsIfGitLeavesItsQuestionUnanswered(t *testing.T) {
	c := upSmall(t)
	c.sh("echo true > tool.sh; seq 1300000 > large")
	const breaks = `echo "if then (" > tool.sh; echo token >> large`
	for _, gate := range []string{
		"git ls-tree -r --name-only HEAD | grep sh$ | xargs -r -n1 sh -n",
		"git cat-file -p HEAD:tool.sh | sh -n",
		"git diff --name-only HEAD^! | xargs -r -n1 sh -n",
		"git diff --name-only origin/master...HEAD | xargs -r -n1 sh -n",
		"git show --format= --name-only --diff-filter=M | xargs -r -n1 sh -n",
		"git log -1 --format=%P | xargs -I@ git diff --name-only @ | xargs -r -n1 sh -n",
		"! git grep -q token HEAD",
		"! git diff origin/main | grep -q ^+token",
		"! git diff --name-only -Gtoken origin/main | grep -q .",
	} {
		c.ok("tenant", "set", "default", "--required-check", gate)
		receipt := c.run(breaks)
		if receipt.Reason != api.ReasonCheckFailed {
			t.Fatalf("under `%s`, broken code ended %v", gate, receipt)
		}
		if strings.Contains(gate, "master") {
			contains(t, receipt.Detail, `got no answer from "git diff"`)
		} else {
			c.sh("echo true >> tool.sh") // so the gate failed for the code, and not for want of an answer
		}
	}

	c.ok("tenant", "set", "default", "--required-check", `git describe; git rev-parse --git-dir; git fetch
		git show origin/main:new; git show HEAD:missing; git grep absent; git rev-parse -q --verify develop
		git diff --name-only origin/main && git diff --check origin/main -- ':!large'`)
	c.sh("git ls-tree develop || echo more >> large; touch new")
	c.ok("tenant", "set", "default", "--required-check", "git diff --check origin/main")
	c.sh("echo 'large -diff' > .gitattributes")
	c.sh("echo more >> large; head -c 9000000 /dev/zero > binary")
}

func TestAChecksDiffsAreThoseOfAClone(t *testing.T) {
	c := upSmall(t)
	clone := c.cloneWithHistory()
	const attributes = `echo 'a whitespace=tab-in-indent' > .gitattributes
		printf 'c whitespace=-trailing-space\nd -diff\n' > dir/.gitattributes
		`
	const change = `printf '\tx\n' >> a; echo 'x ' | tee -a dir/c >> dir/d; mv moved dir/; rm swap; mkdir swap; echo f > swap/f
		`
	script := "echo == check\n"
	for _, question := range []string{
		"git diff --check origin/main", "git diff --check origin/main HEAD -- dir", "git diff --numstat HEAD~1",
		"git diff --name-only origin/main -- ':(attr:-diff)'", "git status --porcelain",
		"git show --format= --name-only", "git show --pretty=format: --name-status", "git log -2 --format= --name-only",
		"git log -2 --pretty=format: --name-only", "git log -1 --format='100%% %s %q'",
		"git diff-tree --no-commit-id --name-status -r HEAD", "git diff-tree -r -M --name-status origin/main HEAD",
		"git diff-tree -r --check origin/main HEAD", "cd dir; git diff-tree --no-commit-id --name-only -r HEAD",
		"git diff-index --quiet HEAD --", "git diff-files --quiet", "git diff-index --cached --name-only origin/main",
		"echo 9 >> b; git diff-index HEAD", "cd dir; git diff-files --name-only", "git diff-index --cached --quiet HEAD",
	} {
		script += fmt.Sprintf("echo %q; (%s) 2>&1 || echo exit $?\n", question, question)
	}
	c.sh(attributes, "-m", "Attributes")
	c.ok("tenant", "set", "default", "--required-check", script)
	want := shell(t, clone, attributes+`git add -A; git commit -qm Attributes; git update-ref refs/remotes/origin/main HEAD
		`+change+"git add -A; git commit -qm Change; "+script)
	sameAsGit(t, afterMark(c.sh(change, "-m", "Change")), afterMark(want))
}
