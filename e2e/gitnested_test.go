package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// sequenceSeeds returns the first few, and as many fresh ones as the flag asks for.
func sequenceSeeds(fixed uint64) (seeds []uint64) {
	for seed := range fixed {
		seeds = append(seeds, seed+1)
	}
	for range *gitSequences {
		seeds = append(seeds, rand.Uint64())
	}
	return seeds
}

// gitRoutes are the ways in which two scripts' work may land. Each returns the result of its last command.
var gitRoutes = []func(c *cluster, id, first, second string) result{
	func(c *cluster, id, first, second string) result {
		return c.try("run", "--json", "--id", id, "--", "sh", "-ec", first+"\ncd /workspace\n"+second)
	},
	func(c *cluster, id, first, second string) result {
		if dry := c.try("run", "--json", "--id", id, "--dry-run", "--", "sh", "-ec", first+"\ncd /workspace\n"+second); dry.code != 0 {
			return dry
		}
		return c.try("apply", "--json", id)
	},
	func(c *cluster, id, first, second string) result {
		c.ok("branch", "open", "--id", id)
		c.ok("branch", "exec", id, "--", "sh", "-ec", first)
		c.sh("echo " + id + " > rival")
		c.ok("branch", "refresh", id)
		c.ok("branch", "exec", id, "--", "sh", "-ec", second)
		return c.try("branch", "commit", "--json", id)
	},
	func(c *cluster, id, first, second string) result {
		c.ok("branch", "open", "--id", id+"-first")
		c.ok("branch", "exec", id+"-first", "--", "sh", "-ec", first)
		snapshot := strings.TrimSpace(c.ok("branch", "snapshot", id+"-first"))
		c.ok("branch", "close", id+"-first")
		return c.try("run", "--json", "--id", id, "--from", snapshot, "--", "sh", "-ec", second)
	},
}

func (c *cluster) landedFiles() []string {
	return strings.Split(strings.TrimSpace(c.sh("/usr/bin/find . -type f | cut -c3- | LC_ALL=C sort", "--dry-run")), "\n")
}

// An agent makes a tree inside the workspace, may change a file there, and may bring that change over.
func TestRandomNestedTreesLandNoCopyAndLoseNoEdit(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	c.sh("echo /ignored/ >> .gitignore; echo > rival")
	const upstream = `mkdir /tmp/up; git archive HEAD | tar -xC /tmp/up; (cd /tmp/up; git init -q; git add -A; git commit -qm Up; git commit -q --allow-empty -m Later); `
	linked := []string{"GIT worktree add -q PLACE -b side", "GIT worktree add -q --detach PLACE", "echo PLACE >> .git/info/exclude; GIT worktree add -q PLACE -b side"}
	cloned := []string{
		upstream + "GIT clone -q /tmp/up PLACE", upstream + "GIT clone -q file:///tmp/up PLACE; GIT -C PLACE checkout -q HEAD~",
		upstream + "GIT init -q PLACE; GIT -C PLACE pull -q /tmp/up", upstream + "GIT clone -q --depth 1 file:///tmp/up PLACE",
		upstream + "GIT clone -q --separate-git-dir /workspace/.git/apart /tmp/up PLACE",
	}
	for _, seed := range sequenceSeeds(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(list ...string) string { return list[random.IntN(len(list))] }
		id, isLinked := fmt.Sprint("seed-", seed), random.IntN(2) == 0
		making, place, file := pick(cloned...), pick("copy", ".claude/worktrees/fix", "d/in"), pick("top", "d/f", "a/b/f")
		if isLinked {
			making, place = pick(linked...), pick(place, place, "ignored/tree")
		}
		edit := pick("", "sed -i 1iID FILE", "sed -i 1iID FILE", "echo ID > d/ID", "rm d/gone")
		c.sh("echo "+id+" > d/gone", "-m", id)
		second, brought := pick("true", "git status", "git add -u; git clean -fd"), edit != "" && random.IntN(2) == 0
		work := "cd PLACE; echo > build.log; " + edit
		if committed := random.IntN(2) == 0; edit != "" && (committed || brought) {
			work += "; GIT add -A; GIT commit -qm Edit"
			if !brought && !isLinked {
				work += pick("", "; GIT branch kept; GIT checkout -q HEAD~")
			}
		}
		if brought {
			second = "GIT -C PLACE format-patch -1 --stdout | git apply"
			if isLinked {
				second = pick(second, "git merge -q --no-edit $(git -C PLACE rev-parse HEAD)", "git cherry-pick $(git -C PLACE rev-parse HEAD)")
			}
			second += pick("", "; echo more >> FILE", "; git add -u; git commit -q --allow-empty -m Mine; sed -i 1s/ID$/ID-again/ FILE")
		}
		fill := strings.NewReplacer("GIT", pick("git", "/usr/bin/git"), "PLACE", place, "FILE", file, "ID", id)
		first, second := fill.Replace(making+"; "+work), fill.Replace(second)
		route := int(seed % uint64(len(gitRoutes)))
		if route == 2 { // /usr/bin/git reads every file, so the rival's would conflict
			first = "branchyard refresh; " + first
		}
		want := c.landedFiles()
		got := gitRoutes[route](c, id, first, second)
		story := fmt.Sprintf("seed %d, route %d\n%s\n%s\n%s%s", seed, route, first, second, got.stdout, got.stderr)
		switch {
		case edit != "" && !brought:
			if got.code == 0 || !strings.Contains(got.stdout, "nested_edit") || !strings.Contains(got.stdout, place) {
				t.Fatalf("an edit was lost unannounced: %s", story)
			}
			if diff := c.ok("diff", id); strings.Count(diff, "diff --git") != 1 || !strings.Contains(diff, id) || c.try("apply", id).code == 0 {
				t.Fatalf("it should keep just the edit, and no apply land that: %s\n%s", story, diff)
			}
		case got.code != 0:
			t.Fatalf("it did not land: %s", story)
		case strings.HasPrefix(edit, "sed"):
			contains(t, c.ok("cat", file), id)
		case strings.HasPrefix(edit, "echo"):
			want = append(want, "d/"+id)
		case edit != "":
			want = slices.DeleteFunc(want, func(name string) bool { return name == "d/gone" })
		}
		if slices.Sort(want); !slices.Equal(c.landedFiles(), want) {
			t.Fatalf("the workspace has %v, and not %v: %s", c.landedFiles(), want, story)
		}
	}
}

// The new files that land are those that each git lists, and that git lists in a clone.
func TestRandomIgnoreListsHideJustWhatDoesNotLand(t *testing.T) {
	c := upSmall(t)
	for _, seed := range sequenceSeeds(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(list ...string) string { return list[random.IntN(len(list))] }
		dir := fmt.Sprint("s", seed)
		first := "mkdir -p ~/.config/git " + dir + "/sub; (cd " + dir + "; touch a.x b.x c sub/a.x sub/c); " +
			pick("true", "true", "git config --global core.excludesFile '~/list'", "git config core.excludesFile ~/list")
		for range 5 {
			first += fmt.Sprintf("; echo '%s' >> %s", pick("*.x", "!a.x", "sub/", "c", "!c", "/"+dir+"/b.x", "!sub"),
				pick(".git/info/exclude", "~/.config/git/ignore", "~/list", dir+"/.gitignore"))
		}
		list := " ls-files -o --exclude-standard " + dir
		want := shell(t, t.TempDir(), "export HOME=$PWD; unset GIT_CONFIG_GLOBAL XDG_CONFIG_HOME; git init -q r; cd r; "+first+"; git"+list)
		first += "; " + pick("git status", "git add -n .", "git check-ignore c || true")
		second := fmt.Sprintf(`for git in /usr/bin/git git; do test "$($git %s | xargs)" = '%s'; done`, list, strings.Join(strings.Fields(want), " "))
		route := int(seed % uint64(len(gitRoutes)))
		if got := gitRoutes[route](c, dir, first, second); got.code != 0 {
			t.Fatalf("seed %d, route %d: git lists other files than in a clone\n%s\n%s\n%s", seed, route, first, second, got.stdout)
		}
		landed := slices.DeleteFunc(c.landedFiles(), func(name string) bool { return !strings.HasPrefix(name, dir+"/") })
		if !slices.Equal(landed, strings.Fields(want)) {
			t.Fatalf("seed %d, route %d: %v landed, and git listed\n%s%s", seed, route, landed, want, first)
		}
	}
}
