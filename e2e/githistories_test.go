package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	gitSeed  = flag.Uint64("git-seed", 1, "the first seed of TestImportsAgreeWithGitMerge")
	gitSeeds = flag.Uint64("git-seeds", 3, "how many seeds it tries")
)

// A history is a repository and a workspace that change at random. The branch "trunk" is what real git makes of the same steps.
type history struct {
	*cluster
	random   *rand.Rand
	repo     string
	branches []string
	landed   string
	words    int
	// exports says whether the history has any. Git cannot then forget a reverted import, which is an export's parent.
	exports bool
	tally   map[string]int
}

var historyPaths = []string{"a", "b", "B", "c", "d/a", "d/b", "d/e/f", "d", "c/x", "sp ace", "new\nline", "\"q\\", "\xff\xfe", ":(glob)*", "-n", "é"}

// An import that lands must give the tree that git merge gives. One that conflicts must conflict in git too,
// at the least when git neither follows renames nor merges lines.
func TestImportsAgreeWithGitMerge(t *testing.T) {
	t.Parallel()
	for seed := *gitSeed; seed < *gitSeed+*gitSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{cluster: upSmall(t), random: rand.New(rand.NewPCG(seed, 0)), repo: t.TempDir(), branches: []string{"b0"}, landed: "b0", tally: map[string]int{}}
			h.exports = seed%3 != 0
			h.setPolicy("[[merge]]\npath = '*'\nrule = 'lines'\n")
			h.git("init -q -b b0 --object-format=" + []string{"sha1", "sha256"}[seed%2])
			for range 12 {
				h.change()
			}
			h.commit()
			h.git("branch trunk")
			h.ok("import", h.repo)
			steps := []func(){h.develop, h.combine, h.work, h.export, h.land, h.land, h.land}
			for range 50 {
				pickOne(h, steps)()
			}
			if t.Log("tally", h.tally); h.tally["merged"] == 0 {
				t.Error("no import changed anything")
			}
		})
	}
}

func pickOne[T any](h *history, choices []T) T { return choices[h.random.IntN(len(choices))] }

func (h *history) git(arguments string) string {
	h.t.Helper()
	return strings.TrimSpace(shell(h.t, h.repo, "git "+arguments))
}

// tries reports whether a git command succeeds, and leaves no merge under way.
func (h *history) tries(arguments string) bool {
	return !strings.HasSuffix(h.git(arguments+" || { git reset -q --hard; git cherry-pick --quit; git rebase --abort || true; echo FAILED; }"), "FAILED")
}

func (h *history) word() string {
	h.words++
	return fmt.Sprintf("%d %x", h.words, h.random.Uint64())
}

func (h *history) commit() { h.git("add -A; git commit -q --allow-empty -m '" + h.word() + "'") }

// change makes one change to the working tree. One that does not fit, such as a file under a file, fails and is left out.
func (h *history) change() {
	path, other := filepath.Join(h.repo, pickOne(h, historyPaths)), filepath.Join(h.repo, pickOne(h, historyPaths))
	info, err := os.Lstat(path)
	switch kind := h.random.IntN(10); {
	case err != nil:
		if _ = os.MkdirAll(filepath.Dir(path), 0o777); kind == 0 {
			_ = os.Symlink(h.word(), path)
			return
		}
		var text string
		for range 12 {
			text += h.word() + "\n"
		}
		_ = os.WriteFile(path, []byte(text), 0o666)
	case kind < 2 || !info.Mode().IsRegular():
		_ = os.RemoveAll(path)
		if kind == 0 {
			_ = os.Symlink(h.word(), path)
		}
	case kind == 2:
		_ = os.Chmod(path, info.Mode()^0o111)
	case kind == 3:
		_ = os.Rename(path, other)
	default:
		lines := slices.Collect(strings.Lines(string(succeeds(os.ReadFile(path))(h.t))))
		lines[h.random.IntN(len(lines))] = h.word() + "\n"
		_ = os.WriteFile(path, []byte(strings.Join(lines, "")), 0o666)
	}
}

// branch checks out a new branch at one of the newer ones.
func (h *history) branch() {
	name := fmt.Sprint("b", len(h.branches))
	h.git("checkout -q -b " + name + " " + h.recent())
	h.branches = append(h.branches, name)
}

func (h *history) recent() string { return pickOne(h, h.branches[max(0, len(h.branches)-5):]) }

func (h *history) develop() {
	for h.branch(); ; {
		h.change()
		if h.commit(); h.random.IntN(2) == 0 {
			return
		}
	}
}

// combine makes merges, criss-cross ones among them, and copies of commits, exported ones among them.
func (h *history) combine() {
	other := h.recent()
	h.branch()
	defer h.dropFaithfulCopy()
	h.change()
	if h.random.IntN(4) == 0 {
		h.git("add -A; git commit -q --allow-empty --amend --no-edit")
		return
	}
	h.commit()
	if h.tries(pickOne(h, []string{"merge --no-edit ", "merge --no-edit ", "merge --squash ", "cherry-pick ", "rebase "}) + other) {
		h.commit()
	}
}

// dropFaithfulCopy moves the branch back if it has a copy of an export with the same tree.
// An import knows that the workspace has been there, and git does not.
func (h *history) dropFaithfulCopy() {
	const list = "log --grep=^Branchyard-Hash --format='%T %(trailers:key=Branchyard-Hash,separator=)' "
	exported := h.git(list + "--all --all-match --committer=branchyard.invalid")
	for line := range strings.Lines(h.git(list + "--all-match --committer=example.com")) {
		if strings.Contains(exported, strings.TrimSpace(line)) {
			h.git("reset -q --hard branchyard")
		}
	}
}

// work is an agent's commit.
func (h *history) work() {
	h.git("checkout -q trunk")
	h.change()
	h.commit()
	h.ok("import", "--no-git", "--delete", "--overwrite", h.repo)
}

func (h *history) export() {
	if !h.exports {
		return
	}
	name := fmt.Sprint("b", len(h.branches))
	h.ok("export", "--git", h.repo, "--squash="+fmt.Sprint(h.random.IntN(4) == 0))
	h.git("diff --exit-code trunk branchyard --; git checkout -q trunk; git merge -q -s ours --no-edit branchyard; git branch " + name + " branchyard")
	h.branches = append(h.branches, name)
}

func (h *history) land() {
	branch, id := h.recent(), fmt.Sprint("import", h.random.Uint64())
	if h.random.IntN(3) > 0 {
		pickOne(h, []func(){h.develop, h.combine})()
		branch = h.branches[len(h.branches)-1]
	}
	got := h.try("import", h.repo, "--rev", branch, "--id", id)
	before := h.git("checkout -q trunk; git rev-parse HEAD")
	merge := "-c merge.directoryRenames=false merge --allow-unrelated-histories --no-edit "
	outcome := "conflict"
	switch clean := h.tries(merge + branch); {
	case got.code == 0 && !clean:
		h.t.Fatalf("%s was imported, but git finds a conflict:\n%s", branch, h.git(merge+branch+" || git log --graph --all --format='%h %d %s' --name-status"))
	case got.code == 0 && h.git("diff --name-only "+before) == "":
		outcome = "nothing new"
	case got.code == 0:
		outcome = "merged"
	case !strings.Contains(got.stderr, "aborted (conflict)"):
		h.t.Fatalf("importing %s: %v", branch, got)
	case clean:
		outcome = "only git merges"
		h.git("reset -q --hard " + before + "; echo '* merge=binary' > .git/info/attributes")
		if h.tries(merge + "-s recursive -X no-renames " + branch) {
			h.t.Fatalf("%s needs no merging, but: %s\n%s", branch, got.stderr, h.git("log --graph --all --format='%h %d %s' --name-status"))
		}
		h.git("status; rm .git/info/attributes")
	}
	// Whatever is built on a branch that conflicts will conflict too, so people go back to the last that landed.
	if h.tally[outcome]++; got.code == 0 {
		h.landed = branch
	} else {
		h.branches = append(h.branches, h.landed, h.landed, h.landed)
	}
	h.compare("importing " + branch)
	if outcome == "merged" && h.random.IntN(5) == 0 {
		h.ok("revert", id)
		h.git("reset -q --hard " + before)
		if h.compare("reverting " + branch); h.exports {
			h.ok("import", h.repo, "--rev", branch)
			h.git("reset -q --hard ORIG_HEAD")
			h.compare("importing again " + branch)
		}
	}
}

func (h *history) compare(step string) {
	got, want := h.t.TempDir(), h.t.TempDir()
	h.ok("export", got)
	h.git("-c tar.umask=022 archive trunk | tar -xp -C " + want)
	if !maps.Equal(describeTree(h.t, got), describeTree(h.t, want)) {
		h.t.Fatalf("after %s, the workspace is not git's trunk:\n%s", step, h.git("diff --no-index "+want+" "+got+" || git log --graph --all --format='%h %d %s' --name-status"))
	}
}
