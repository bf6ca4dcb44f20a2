package e2e

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// Edits take their new names from a few, so that two branches and the untracked files often meet.
var (
	sideEdits = []string{
		"echo N >> FILE", "sed -i 1iN FILE", "rm FILE", "chmod +x FILE", "rm -r DIR", "mv DIR moved", "mv FILE DIR/NAME", "mv DIR/* z/",
		"echo N > DIR/NAME", "echo N > DIR/NAME", "mkdir -p DIR/NAME; echo N > DIR/NAME/f", "mkdir -p moved; echo N > moved/NAME",
		"ln -sfn N DIR/NAME", "rm FILE && mkdir FILE && echo N > FILE/f", "rm -r DIR && echo N > DIR", "echo N > FILE~HEAD", "echo N > DIR/x.log",
	}
	sourceSteps = []string{
		"git checkout -q side", "git switch -q side", "git switch -q main", "git checkout -q -", "git checkout -qb newN side", "git checkout -q REV",
		"git merge -q --no-edit side", "git merge -q --no-edit side", "git merge -q --no-edit main", "git merge -q --squash side",
		"git merge --abort", "git merge -q --ff-only side", "git -c merge.directoryRenames=true merge -q --no-edit side",
		"git -c merge.autoStash=true merge -q --no-edit side", "git -c pull.twohead=subtree merge -q --no-edit side",
		"git cherry-pick side", "git revert --no-edit side", "git revert --no-edit REV", "git reset -q --hard side", "git reset -q side",
		"git reset -q --hard REV", "git stash -q; git switch -q side; git stash pop -q", "git stash -q; git checkout -q REV; git stash apply -q",
		"git pull -q --rebase origin main", "git pull -q --no-rebase --no-edit origin main",
		"git checkout -qb oldN REV; echo N >> FILE; git commit -qam N; git pull -q --rebase origin main",
		"git checkout -qf side", "git checkout -qB other side", "git add -A; git commit -qm N", "git checkout FILE", "git reset FILE", "git tag side REV; git checkout -q side",
		"git rebase -q side", "git rebase -q side", "git rebase -q REV", "git -c merge.directoryRenames=true rebase -q side",
		"git rebase -q main", "git rebase --abort", "git add -A; GIT_EDITOR=true git rebase --continue",
	}
)

// A command that keeps its sparse checkout must end as in a clone, whatever its commits and the untracked files have.
func TestRandomCheckoutsAndMergesActAsInAClone(t *testing.T) {
	c := upSmall(t)
	origin := c.deepClone()
	const state = `echo exit $?; git status --porcelain; git ls-files -s; git log -1 --format=%s
		/usr/bin/find . -name .git -prune -o ! -type d -printf '%p %y %l\n' | sort
		/usr/bin/find . -name .git -prune -o -type f -print0 | sort -z | xargs -0 /bin/grep -H ''; echo ====`
	words := regexp.MustCompile(`FILE|DIR|REV|NAME|N\b`)
	for _, seed := range sequenceSeeds(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(list ...string) string { return list[random.IntN(len(list))] }
		files, dirs := []string{pick(gitFiles...), pick(gitFiles...), pick(gitFiles...)}, []string{pick(gitDirs...), pick(gitDirs...)}
		edit := func() string { return pick(sideEdits...) }
		steps := []string{
			"git checkout -qb side", edit(), pick("git add -A; git commit -qm Early", "true"), edit(), "git add -A; git commit -qm Side; git checkout -q main",
			edit(), pick("git add -A; git commit -qm Early", "true"), edit(), "git add -A; git commit -qm Main",
		}
		for range 3 {
			steps = append(steps, pick(edit(), edit(), "true"), pick("git add -A", "git reset -q --soft HEAD~1", "true", "true"), pick(sourceSteps...), pick(sourceSteps...))
		}
		script := "set +e; export LC_ALL=C\n"
		for n := range steps {
			drawn := map[string]string{"FILE": pick(files...), "DIR": pick(dirs...), "REV": pick(gitRevs...), "NAME": pick("p", "q"), "N": fmt.Sprint(n)}
			steps[n] = words.ReplaceAllStringFunc(steps[n], func(word string) string { return drawn[word] })
			if script += "(" + steps[n] + ") >/dev/null 2>&1\n"; strings.HasPrefix(steps[n], "git") {
				script += state + "\n"
			}
		}
		got := gitIDs.ReplaceAllString(c.sh(script, "--dry-run"), "ID")
		if want := gitIDs.ReplaceAllString(shell(t, t.TempDir(), "git clone -q "+origin+" .;"+script), "ID"); got != want {
			t.Errorf("seed %d, after\n%s", seed, strings.Join(steps, "\n"))
			sameAsGit(t, got, want)
		}
	}
}

// Git's own trace tells how many entries it has read from an index.
func TestGitReadsNoIndexOfEveryFileForCommitsThatItNames(t *testing.T) {
	c := upSmall(t)
	const untouched = 100
	c.sh(fmt.Sprintf("mkdir a b far; echo 1 | tee a/f b/f b/g; cd far; seq %d | xargs touch", untouched))
	c.sh("echo 0 >> b/g")
	output := c.sh(`export GIT_TRACE2_PERF=/tmp/trace
		{ git checkout -b side; echo 2 >> a/f; git commit -am Side; git checkout main; git merge side; git reset --hard HEAD~1
		echo 2 >> b/f; git commit -am Main; git merge --no-commit side; git merge --abort; git cherry-pick side; git revert --no-edit HEAD
		echo 3 >> b/f; git stash; git switch -c other main; git stash pop; git checkout b/f; git switch -; git merge -m Both side
		git switch other; git rebase side; git rebase side; git switch side; git rebase other
		git pull --rebase origin main; git switch -c late origin/main; git reset --hard HEAD~1; echo 4 >> b/f; git commit -am Late; git pull --rebase origin main; } >&2
		grep -o 'read/cache_nr:.*' /tmp/trace | cut -d: -f2 | sort -n | tail -1`, "--dry-run")
	if most, err := strconv.Atoi(strings.TrimSpace(output)); err != nil || most >= untouched {
		t.Errorf("the largest index had %q entries", output)
	}
}

// A sparse checkout would end otherwise in each of these.
func TestGitHasEveryFileWhereItsSourcesDoNotBoundIt(t *testing.T) {
	c := upSmall(t)
	origin := c.deepClone()
	sides := func(theirs, ours string) string {
		return "git checkout -b side; " + theirs + "; git add -A; git commit -m Side; git checkout main; " + ours + "; git add -A; git commit --allow-empty -m Main; "
	}
	for _, step := range []string{
		sides("echo 1 > d/new", "true") + "echo precious > d/new; git checkout side",
		sides("echo 1 > d/new", "true") + "mkdir -p d/new/in; echo precious > d/new/in/f; git merge side",
		sides("mkdir d/new; echo 1 > d/new/f", "true") + "echo precious > d/new; git cherry-pick side",
		sides("mkdir d/new; echo 1 > d/new/f", "true") + "echo precious > d/new; git add d; git switch side",
		sides("mkdir d/new; echo 1 > d/new/f", "true") + "echo precious > d/new; git add d; git merge --ff-only side",
		sides("mv z moved", "mkdir z/new; echo 1 > z/new/f") + "git merge side",
		sides("mv z moved", "mkdir z/new; echo 1 > z/new/f") + "git rebase side",
		sides("echo 1 > d/new", "echo 1 > d/other") + "echo precious > d/new; git rebase side",
		sides("mkdir d/new; echo 1 > d/new/f", "echo 1 > d/new") + "echo precious > d/new~HEAD; git merge side",
		"echo 'top merge=own' > .git/info/attributes; git config merge.own.driver 'echo precious > d/new'; " +
			sides("echo 1 | tee -a top d/new", "echo 2 >> top") + "git merge side",
		"git branch both origin/main~1; git tag both; git checkout both",
	} {
		script := "if { " + step + "; } >/dev/null 2>&1; then echo done; fi; git status -s; /usr/bin/find . -name .git -prune -o -type f -exec cksum {} + | sort"
		if got, want := c.sh(script, "--dry-run"), shell(t, t.TempDir(), "git clone -q "+origin+" .; "+script); got != want {
			t.Errorf("after `%s`", step)
			sameAsGit(t, got, want)
		}
	}
}

func TestGitFailsIfItTakesFilesFromAnotherCommitThanItNamed(t *testing.T) {
	c := upSmall(t)
	c.sh("mkdir near far; echo 1 | tee top near/f far/f")
	contains(t, c.sh(`git checkout -qb side; echo 2 > near/f; git commit -qam Side; git checkout -q main
		blob=$(echo 2 | git hash-object -w --stdin); far=$(printf '100644 blob %s\tf\n' $blob | git mktree)
		git update-ref refs/replace/$(git rev-parse side^{tree}) $(printf '040000 tree %s\t%s\n' $far far $far near | git mktree)
		if git checkout -q side 2>&1; then echo done; fi`, "--dry-run"), `"far/f" was not written`)
}

func TestAFetchNeedsNoIndexOfEveryFile(t *testing.T) {
	c := upSmall(t)
	c.sh("mkdir far; touch top far/f")
	contains(t, c.sh("GIT_TRACE2_PERF=/tmp/trace git fetch; grep ' start .* remote-branchyard ' /tmp/trace", "--dry-run"), "index.sparse=true")
}
