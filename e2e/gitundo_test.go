package e2e

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// None of these asks to undo a commit that lands after the first. Their capitals are drawn as those of gitSteps are.
var (
	gitOpenings = []string{
		"git status", "git log", "git reset --hard HEAD~1", "echo N >> FILE; git commit -a --amend -m N", "git checkout -b early OLD",
		"echo N >> FILE; git commit -am N", "git log -p",
	}
	gitMarkings = `git fetch origin main; git tag -f light; git tag -fam N heavy; git update-ref refs/own/mark HEAD; git branch -f side
		git rev-parse HEAD > /tmp/id; git write-tree > /tmp/tree; git commit-tree -p HEAD -m N $(cat /tmp/tree) > /tmp/made`
	gitMarks = []string{
		"FETCH_HEAD", "light", "heavy", "own/mark", "side", "main", "apart", "$(cat /tmp/id)~0", "$(cat /tmp/tree)", "$(cat /tmp/made)",
		"ORIG_HEAD", "stash", "origin/main", "HEAD",
	}
	gitWork = []string{
		gitMarkings, "echo N >> FILE", "sed -i 1iN FILE; git commit -am N", "git stash", "git stash pop", "git reset --hard",
		"git reset --hard MARK", "git reset MARK; git checkout .", "git checkout -f MARK", "git restore --source MARK .",
		"git checkout MARK -- FILE", "git read-tree -u --reset MARK", "git branch bN MARK; git switch bN", "git merge --no-edit MARK",
		"git update-ref HEAD MARK; git reset --hard", "git rebase MARK || git rebase --abort", "git rebase HEAD MARK || git rebase --abort",
		"git checkout -B back && git checkout OLD && git checkout back", "git revert --no-edit OLD || git revert --abort",
		"git checkout -B back; git bisect start HEAD v1; git bisect bad; git bisect reset",
		"cd /tmp/apart && sed -i 1iN FILE && git commit -am N && cd /workspace && git merge --no-edit apart",
	}
)

// Each rival adds a line of its own. The branch passes some unasked, and others in a refresh.
func TestRandomGitCommandsUndoNoRival(t *testing.T) {
	c := upSmall(t)
	c.deepClone()
	c.ok("policy", "set", writeFiles(t, "policy", "[[merge]]\npath = \"d/f\"\nrule = \"lines\"\n")+"/policy")
	files := []string{"top", "d/f", "a/b/f", "far/x/y/f", "late/in/f", "still/f", "d/new"}
	words := regexp.MustCompile(`FILE|OLD|MARK|N\b`)
	seeds := []uint64{1, 2, 3, 4}
	for range *gitSequences {
		seeds = append(seeds, rand.Uint64())
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(list ...string) string { return list[random.IntN(len(list))] }
		id := strings.TrimSpace(c.ok("branch", "open"))
		var story strings.Builder
		act := func(n int, step string) {
			file := pick(files...)
			step = words.ReplaceAllStringFunc(step, func(word string) string {
				old := pick("0000001~1", "0000001", "0000002")
				return map[string]string{"FILE": file, "OLD": old, "MARK": pick(gitMarks...), "N": fmt.Sprint(n)}[word]
			})
			fmt.Fprintf(&story, "$ %s\n%s", step, c.try("branch", "exec", id, "--", "sh", "-c", step).stderr)
		}
		if random.IntN(4) > 0 { // so that a conflict does not stop it
			act(0, "branchyard refresh")
		}
		act(0, pick(gitOpenings...)+"; git worktree add -b apart /tmp/apart; "+gitMarkings)
		rivals := map[string]string{}
		for n := 1; n <= 9; n++ {
			if n%3 == 1 {
				line, file := fmt.Sprintf("rival-%d-%d", seed, n), pick(files...)
				rivals[line] = file
				c.sh(fmt.Sprintf("echo %s >> %s; branchyard message send %[1]s landed", line, file))
				fmt.Fprintln(&story, line, "lands in", file)
				act(n, pick("branchyard refresh", "branchyard refresh", "branchyard message receive "+line+" --wait 1m"))
			}
			act(n, pick(gitWork...))
		}
		if refreshed := c.try("branch", "refresh", id); refreshed.code != 0 {
			contains(t, refreshed.stderr, "lost work to a conflict") // so none of it lands
			clear(rivals)
			t.Log("seed", seed, "ended in a conflict")
		}
		for line, file := range rivals {
			if !strings.Contains(c.try("branch", "exec", id, "--", "cat", file).stdout, line) {
				t.Errorf("seed %d: %s is gone from %s after\n%s", seed, line, file, &story)
				break
			}
		}
		c.ok("branch", "close", id)
	}
}

// In each case a rival changes the last line of ruled and of plain, between the agent's two scripts.
func TestGitKeepsBothSidesOverARefresh(t *testing.T) {
	c := upSmall(t)
	c.ok("policy", "set", writeFiles(t, "policy", "[[merge]]\npath = \"ruled\"\nrule = \"lines\"\n")+"/policy")
	const refused = `refused() { "$@" 2>&1 | grep -q "other runs' commits"; }; `
	const mine = "echo mine > last; git commit -am Mine; git rev-parse HEAD~ HEAD > /tmp/ids"
	const clash = "git switch -c side; sed -i s/9/mine/ plain; git commit -am Mine; git switch main"
	for _, test := range []struct{ before, after, want string }{
		{"sed -i s/1/mine/ ruled; git commit -am Mine", "git status -s; git reset -q --hard; head -1 ruled", "mine\n"},
		{"sed -i s/1/mine/ ruled; git add ruled", "git checkout -q .; head -1 ruled", "mine\n"},
		{clash, "refused git switch side; refused git rebase main side; ! git merge side >&2; grep mine plain", "mine\n"},
		{"git reset --hard HEAD~1", "git status -s; refused git reset --hard HEAD~1; refused git revert HEAD; cat last", "old\n"},
		{"git commit --amend -m Mine; git checkout HEAD~1", "git checkout -q main; git status -s; cat last", "new\n"},
		{"git bisect start HEAD HEAD~2", "git status -s; git bisect reset >&2; cat last", "new\n"},
		{"git worktree add -f /tmp/w main", "(cd /tmp/w; echo mine > last; git commit -qam Mine; git branch w); git merge -q --no-edit w", ""},
		{"git worktree add -b w /tmp/w", "(cd /tmp/w; echo mine > last; git commit -qam Mine); refused git reset --hard w", ""},
		{"git worktree add -b w /tmp/w", "(cd /tmp/w; git reset -q; refused git reset --soft main; git rebase -q main; git reset -q main)", ""},
		{"git rev-parse HEAD > /tmp/id", "git worktree add -q /tmp/w; (cd /tmp/w; id=$(cat /tmp/id); git restore -s $id last; refused git restore -s $id $PWD)", ""},
		{mine, "set $(cat /tmp/ids); refused git revert $1..; refused git revert ^$2~ HEAD; git revert -n $1..$2; cat last", "new\n"},
		{mine, "git -c sequence.editor=true rebase -qi origin/main; git revert -n origin/main..; cat last", "new\n"},
		{"git rev-parse HEAD > /tmp/id; git config alias.co checkout", "refused git co $(cat /tmp/id)", ""},
		{"git rev-parse HEAD > /tmp/id; echo mine > last", "git checkout $(cat /tmp/id) last; cat last", "new\n"},
	} {
		c.sh("seq 9 | tee ruled > plain; echo old > last")
		c.sh("echo new > last")
		id := strings.TrimSpace(c.ok("branch", "open"))
		c.ok("branch", "exec", id, "--", "sh", "-ec", "branchyard refresh; "+test.before)
		c.sh("sed -i s/9/rival/ ruled plain")
		c.ok("branch", "refresh", id)
		got := c.try("branch", "exec", id, "--", "sh", "-ec", refused+test.after+"; grep -h rival ruled plain")
		if got.stdout != test.want+"rival\nrival\n" {
			t.Errorf("after `%s`, `%s` printed:\n%s%s", test.before, test.after, got.stdout, got.stderr)
		}
		c.ok("branch", "close", id)
	}
}

func TestGitTakesBackNoCommitThatItHasNotShown(t *testing.T) {
	c := upSmall(t)
	c.put("f", "1\n")
	for id, command := range map[string]string{"revert": "git revert HEAD", "reset": "git reset --hard HEAD~1"} {
		work := "branchyard refresh; git log -1; " + awaitRival + "\nbranchyard message receive go --wait 5m; " + command + " || true"
		c.race(id, work, "echo rival > "+id+"; branchyard message send go now")
		c.prints("rival\n", "cat", id)
	}
}

func TestAHooksIndexDoesNotOutliveItsCommand(t *testing.T) {
	c := upSmall(t)
	c.put("dir/f", "old\n")
	c.sh(`printf '#!/bin/sh\nenv -u GIT_INDEX_FILE /usr/bin/git status' > .git/hooks/pre-commit; chmod +x .git/hooks/*
		echo new > dir/f; git commit -am New; /usr/bin/git checkout -- .`)
	c.prints("new\n", "cat", "dir/f")
}

// The snapshot has passed the rival's commit, and nothing has made the repository follow.
func TestGitDropsNoLineOfAFileThatIsNewerThanItKnows(t *testing.T) {
	c := upSmall(t)
	for id, command := range map[string]string{
		"moved":  "git mv dir/f dir/moved; git commit -m Move; git reset --hard",
		"nested": "git -c alias.try='!echo mine >> dir/f; git checkout dir/f' try || true; mv dir/f dir/nested",
	} {
		c.put("dir/f", "1\n")
		const passes = "\n[ $BRANCHYARD_ATTEMPT -gt 1 ] || branchyard message receive $BRANCHYARD_RUN --wait 5m; "
		c.race(id, "git status; "+awaitRival+passes+command, "echo rival >> dir/f; branchyard message send "+id+" now")
		contains(t, c.ok("cat", "dir/"+id), "rival")
	}
}
