package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var gitSequences = flag.Int("git-sequences", 0, "how many sequences of git commands to draw from fresh seeds")

// In these, FILE, DIR and REV are drawn at random, and N is the step's number.
var gitSteps = []string{
	"echo N >> FILE", "echo N >> FILE", "sed -i 1iN FILE", "rm FILE", "chmod +x FILE", "echo N > DIR/newN",
	"mkdir -p DIR/madeN/deep; echo N > DIR/madeN/deep/f", "ln -s N DIR/linkN", "echo N > DIR/N.log", "rm -r DIR",
	"rm FILE && mkdir FILE && echo N > FILE/inner", "rm -r DIR && echo N > DIR", "cp FILE DIR/copyN",

	"git status", "git status -s --ignored", "git -C DIR status -s", "git status --porcelain=v2 -uall -- DIR",
	"git add -A", "git add -u", "git add FILE 2>/dev/null", "git add DIR 2>/dev/null", `git add "$PWD"/FILE 2>/dev/null`, "git add -N .",
	"git commit -qm N >/dev/null", "git commit -qam N >/dev/null", "git add -A; git commit -qm N >/dev/null",
	"git commit -qm N FILE >/dev/null", "git commit -q --amend -m N >/dev/null",
	"git diff", "git diff --cached --stat", "git diff REV --name-status", "git diff REV -- DIR", "git diff REV REV --numstat",
	"git diff --cached REV --name-status -- FILE", "git diff REV --stat -- '*.go'", "git diff-tree -r --name-status REV",
	"git update-index -q --refresh; git diff-index --name-status REV", "git update-index -q --refresh; git diff-files --name-only",
	"git stash", "git stash -u", "git stash pop", "git stash pop", "git stash -k", "git stash push DIR", "git stash show --stat",
	"git stash apply --index",
	"git checkout -q REV", "git checkout -q main", "git checkout -qb branchN", "git checkout -qb branchN REV", "git checkout -q -",
	"git checkout -q REV -- FILE", "git checkout -q REV -- .", "git checkout -q -- DIR", "git checkout -q .",
	"git restore FILE", "git restore --staged DIR", "git restore --source=REV DIR",
	"git reset -q", "git reset -q --hard", "git reset -q --hard REV", "git reset -q --soft REV", "git reset -q REV",
	"git reset -q REV -- DIR", "git revert --no-edit REV >/dev/null", "git cherry-pick REV >/dev/null",
	"git merge -q --no-edit REV", "git rebase -q REV || git rebase --abort",
	"git rm -q FILE", "git rm -rqf DIR", "git mv FILE DIR", "git mv DIR movedN", "git clean -fd", "git clean -fdx DIR",
	"git ls-files -s DIR", "git ls-files -mod --exclude-standard", "git ls-files -u", "git ls-files --error-unmatch FILE",
	"git grep -W -c line 2>/dev/null", "git grep -c line REV -- DIR", "git grep -c --cached line",
	"git show REV:FILE", "git show :FILE", "git show --format=%s --stat REV", "git ls-tree -r REV DIR", "git ls-tree --name-only REV:DIR",
	"git cat-file -p REV:FILE", "git rev-parse REV:FILE REV^{tree}", "git blame -s FILE", "git archive REV DIR | tar t",
	"git log --topo-order --format=%s --name-status -- DIR", "git log --topo-order --format=%s -S edited",
	"git log --topo-order --format=%s --follow FILE", "git describe --tags --abbrev=0 --dirty",
	"git diff REV | git apply -R", "git diff REV | git apply -R --index", "git diff --cached $(git write-tree)",
}

var (
	gitFiles = []string{"top", "a/f.go", "a/b/f", "a/b/c/f.go", "a/only/dirs/f", "d/f", "d/e/g.go", "'s p/[x]/f'", "far/x/y/f", "z/f"}
	gitDirs  = []string{"a", "a/b", "a/b/c", "a/only", "d", "d/e", "'s p'", "far", "far/x/y", "z", "late"}
	gitRevs  = []string{"HEAD", "HEAD~1", "HEAD~2", "HEAD^^^", "origin/main", "origin/main~1", "origin/main~4", "main", "v1"}
	// Commits and trees have other ids in a run, and a path may be under another root.
	gitIDs = regexp.MustCompile(`\b[0-9a-f]{7,40}\b|/workspace|/tmp/Test\w+/\d+`)
)

// deepClone gives the cluster three imported commits and three of its own, and returns a repository that has the same.
func (c *cluster) deepClone() string {
	origin := c.t.TempDir()
	script := `git init -q -b main; echo '*.log' > .gitignore; for f in ` + strings.Join(gitFiles, " ") + ` still/f
		do mkdir -p "$(dirname "$f")"; seq -f "line %g of $f" 9 > "$f"; done; git add .; git commit -qm First; git tag v1
		echo edited >> a/b/f; git mv z old; git commit -qam Second; git mv old z; echo edited >> d/f; git commit -qam Third`
	shell(c.t, origin, script)
	c.ok("import", origin)
	edits := []string{"echo edited >> far/x/y/f", "mkdir -p late/in; echo late > late/in/f; rm -r a/only", "echo edited | tee -a top d/e/g.go"}
	for i, edit := range edits {
		c.sh(edit, "-m", fmt.Sprint("Edit ", i))
		shell(c.t, origin, fmt.Sprintf("%s; git add .; git commit -qm 'Edit %d'", edit, i))
	}
	return origin
}

// After each step, what it printed, its exit code, the index and every file must be as in a clone.
func TestRandomGitCommandsActAsInAClone(t *testing.T) {
	c := upSmall(t)
	origin := c.deepClone()
	const state = `git status --porcelain; /usr/bin/find . -name .git -prune -o -type f -exec cksum {} + -o -type l -print | sort`
	words := regexp.MustCompile(`FILE|DIR|REV|N\b`)
	seeds := []uint64{1, 2, 3}
	for range *gitSequences {
		seeds = append(seeds, rand.Uint64())
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(list []string) string { return list[random.IntN(len(list))] }
		var steps []string
		script := "set +e; export LC_ALL=C\n"
		for n := range 14 {
			drawn := map[string]string{"FILE": pick(gitFiles), "DIR": pick(gitDirs), "N": fmt.Sprint(n)}
			step := pick(gitSteps)
			if n%3 == 0 {
				step = pick(gitSteps[:13]) // an edit
			}
			step = words.ReplaceAllStringFunc(strings.Replace(step, "add -N", "add --intent-to-add", 1), func(word string) string {
				drawn["REV"] = pick(gitRevs)
				return drawn[word]
			})
			steps = append(steps, step)
			script += fmt.Sprintf("(%s) 2>&1; echo exit $?; %s; echo ====\n", step, state)
		}
		got := strings.Split(gitIDs.ReplaceAllString(c.sh(script, "--dry-run"), "ID"), "====\n")
		want := strings.Split(gitIDs.ReplaceAllString(shell(t, t.TempDir(), "git clone -q "+origin+" .;"+script), "ID"), "====\n")
		for i := range steps {
			if got[i] != want[i] {
				t.Errorf("seed %d, after\n%s", seed, strings.Join(steps[:i+1], "; "))
				sameAsGit(t, got[i], want[i])
				break
			}
		}
	}
}
