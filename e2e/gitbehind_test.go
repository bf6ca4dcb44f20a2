package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// Between the two scripts, a rival changes the last line of f and adds a file, and the branch refreshes.
func TestACopyFromBeforeARefreshUndoesNoRival(t *testing.T) {
	c := upSmall(t)
	const (
		own  = "git -c user.name=A -c user.email=a@example.com --git-dir /tmp/own --work-tree /workspace "
		save = "git init -q --bare /tmp/own; " + own + "add -A; " + own + "commit -qm Checkpoint; "
		edit = "sed -i 1s/1/mine/ f; "
	)
	for _, test := range []struct {
		before, after string
		lands         bool
	}{
		{before: save, after: own + "reset --hard"},
		{before: edit + save, after: save + own + "reset --hard HEAD~1; rm -f new"},
		{before: edit + "cp .git/index /tmp/i; GIT_INDEX_FILE=/tmp/i git add -A", after: "GIT_INDEX_FILE=/tmp/i git checkout-index -af"},
		{before: "git archive HEAD > /tmp/tar", after: "rm f; tar -xf /tmp/tar"},
		{before: save, after: own + "reset --hard; echo rival >> f; sed -i /20/d f", lands: true},
		{before: save, after: "sed -i s/rival/both/ f; " + save + edit + own + "reset --hard", lands: true},
		{before: "sed -i s/20/mine/ f; tar -cf /tmp/tar f", after: "tar -xf /tmp/tar"},
		{before: edit + "tar -cf /tmp/tar f; echo more >> f", after: "tar -xf /tmp/tar"},
		{before: "sed -i s/20/mine/ f; tar -cf /tmp/tar f; echo more >> f", after: "tar -xf /tmp/tar"},
		{before: edit + save, after: "GIT_DIR=/tmp/own git show HEAD:f > f"},
		{before: "cat f", after: "sed s/rival/both/ f > /tmp/f; tar -C /tmp -c f | tar -x", lands: true},
		{before: "git archive HEAD > /tmp/tar", after: "mkdir /tmp/x; tar -C /tmp/x -xf /tmp/tar; cp -r /tmp/x/. ."},
		{before: edit + "cp f /tmp/f", after: "mv /tmp/f f; echo more >> f"},
		{before: "cp f /tmp/f", after: "cat /tmp/f > f"},
		{before: "cp f f.bak", after: "mv f.bak f"},
		{before: "cp f f.bak", after: "cp f.bak f"},
		{before: "cat f; echo other > /tmp/f", after: "cp /tmp/f f", lands: true},
		{before: "cat f", after: "sed s/rival/20/ f > /tmp/f; cp /tmp/f f", lands: true},
		{before: "cat f", after: "sed -i s/rival/20/ f", lands: true},
		{before: save, after: own + "stash; " + own + "stash pop", lands: true},
	} {
		c.sh("seq 20 > f; rm -f new")
		id := strings.TrimSpace(c.ok("branch", "open"))
		c.ok("branch", "exec", id, "--", "sh", "-ec", "branchyard refresh; "+test.before)
		c.sh("sed -i s/20/rival/ f; echo rival > new")
		c.ok("branch", "refresh", id)
		snapshot := strings.TrimSpace(c.ok("branch", "snapshot", id, "--keep", "/tmp"))
		want := map[bool]string{false: api.ReasonGitUndo, true: api.ReasonDryRun}[test.lands]
		if got := c.run(test.after, "--dry-run", "--from", snapshot); got.Reason != want || !got.ChangesKept {
			t.Errorf("after `%s`, a snapshot and `%s`, got %v", test.before, test.after, got)
		}
		c.ok("branch", "exec", id, "--", "sh", "-ec", test.after)
		if got := c.try("branch", "commit", "--json", id); (got.code == 0) != test.lands || !test.lands && !strings.Contains(got.stdout, want) {
			t.Errorf("after `%s` and `%s`, got %v", test.before, test.after, got)
		}
	}
}

func TestAHeadThatLacksTheTrunksCommitsUndoesThemOnlyIfAsked(t *testing.T) {
	c, origin := upSmall(t), t.TempDir()
	shell(t, origin, "git init -q -b main; seq 20 > f; git add .; git commit -qm First")
	c.ok("import", origin)
	shell(t, origin, "git switch -qc feature; echo mine > g; git add .; git commit -qm Feature; git switch -q main")
	c.sh("echo rival >> f")
	c.ok("run", "--dry-run", "--id", "visit", "--", "git", "checkout", "HEAD~1")
	c.aborts(api.ReasonGitUndo, "apply", "visit", "--id", "refused")
	c.ok("apply", "refused")
	for want, steps := range map[string][]string{
		api.ReasonGitUndo: {
			"git switch feature", "/usr/bin/git reset --hard up/feature", "git checkout HEAD~1; echo mine >> f; git commit -am Mine",
			"git checkout HEAD~1; git switch -c fix", "git switch --orphan new", "git switch feature; git reset --soft HEAD~1; git commit -m Again",
			"git checkout 0000001; git switch feature", "git -c sequence.editor='sed -i 1ibreak' rebase -i HEAD~1",
			"git checkout HEAD~1; rm -rf .git", "git switch feature; mv .git /tmp/away; git init", "git checkout HEAD~1; mv .git old.git; rm -r old.git",
		},
		"": {
			"git switch feature; git merge --no-edit origin/main", "git switch feature; git checkout main -- f", "git checkout 0000001",
			"git switch -c old 0000001", "git reset --hard HEAD~1", "sed -i s/rival/mine/ f; git commit -a --amend -m Mine",
			"git checkout --orphan new; sed -i s/rival/mine/ f; git commit -am Mine", "git reset --hard $(git rev-parse --short=5 HEAD~1)",
			"git reset --hard origin/HEAD~1", "git switch feature; git merge --squash main; sed -i s/rival/mine/ f",
			"git reset $(git commit-tree -p HEAD~1 -m Squashed HEAD^{tree}); sed -i s/rival/mine/ f; git commit -am Mine",
			"git switch feature; git merge --no-commit main; sed -i s/rival/mine/ f",
			"git checkout 0000001; rm -rf .git", "git checkout HEAD~1; rm .git/config; git checkout main; rm -rf .git; sed -i /rival/d f",
			"git checkout HEAD~1; rm -rf .git; echo rival >> f; sed -i 1d f",
		},
	} {
		for _, step := range steps {
			c.sh("seq 20 > f; rm -f g")
			c.sh("echo rival >> f")
			if got := c.run(fetching(t, origin) + step); got.Reason != want || got.ChangesKept != (want != "") {
				t.Errorf("after `%s`, got %s: %s", step, got.Reason, got.Detail)
			}
		}
	}
}

func TestWorkThatIsPutAsideIsKeptAndNamed(t *testing.T) {
	c := upSmall(t)
	c.sh("echo old > code; echo build/ > .gitignore")
	const clone = "git config --global user.name A; git config --global user.email a@example.com; git init -q /tmp/lib; cd /tmp/lib; " +
		"touch l; git add .; git commit -qm First; git clone -q . /workspace/build/dep; cd /workspace/build/dep; echo mine > l; "
	keeper := regexp.MustCompile("only in (.+) is kept for .branchyard diff (aside-[0-9a-f]+)")
	for work, place := range map[string]string{
		"echo mine > code; git stash":   "stash",
		"echo mine > new; git stash -u": "stash",
		"git switch -c side; echo mine > code; git commit -am Mine; git switch main": "side",
		clone + "git commit -qam Mine":                                          "build/dep",
		"git switch -d; echo mine > code; git commit -am Mine; git switch main": "[0-9a-f]{12}",
		"echo mine > code; git add code; echo old > code":                       "index",
		"git switch -c side; git commit --allow-empty -m Side; git switch main; echo mine > code; git merge --no-ff --no-commit --autostash side": "stash",
		clone + "true": "",
		"echo mine > new; git stash -u; git stash apply; git add .; git commit -m New": "",
	} {
		receipt := c.run("rm -f new; git add -A; git commit -q --allow-empty -m Start; " + work)
		named := keeper.FindStringSubmatch(ended(t, receipt, api.Committed, ""))
		if (named == nil) != (place == "") || named != nil && (!regexp.MustCompile("^"+place+"$").MatchString(named[1]) || !strings.Contains(c.ok("diff", named[2]), "+mine")) {
			t.Errorf("after `%s`, got %v", work, receipt)
		}
	}
}

func TestAComparisonOfTwoFoldersIsARead(t *testing.T) {
	c := upSmall(t)
	c.put("api/v1/f", "1\n", "copy/v1/f", "1\n")
	for id, look := range map[string]string{
		"diff": "git diff --quiet HEAD:api HEAD:copy", "range": "git diff --quiet HEAD:api..HEAD:copy",
		"plumbing": "git diff-tree --quiet -r HEAD:api HEAD:copy", "copied": "git read-tree --prefix=third/ HEAD:api",
	} {
		if receipt := c.race(id, look+" || true; echo > "+id+"; "+awaitRival, "echo > api/v1/"+id); receipt.Attempts != 2 {
			t.Errorf("after `%s`, got %v", look, receipt)
		}
	}
}
