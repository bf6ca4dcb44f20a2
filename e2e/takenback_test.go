package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles(t *testing.T) {
	c := upSmall(t)
	origin := writeFiles(t, "app", "1\n3\n4\n5\n6\n7\n8\n9\n", "older", "1\n", "tidy", "neat\n")
	shell(t, origin, "git init -q -b main; git add .; git commit -qm First; git tag v1; echo 2 > older; git commit -qam Second")
	c.ok("import", origin)
	c.put("rival", "theirs\n")
	const edit = "sed -i 1s/1/one/ app; "
	for _, gate := range []string{
		"git checkout -qf origin/main", "git checkout -qf origin/main; echo built >> app; rm -f new", "git checkout origin/main -- app",
		"git reset -q --hard HEAD~1", "git show HEAD~1:app > app", "git diff origin/main | git apply -R", "git checkout v1 -- older",
		"git restore --source v1 rival", "git -c user.name=c -c user.email=c@c revert -n HEAD",
		"git show origin/main:app > /tmp/base; cp /tmp/base app", "git worktree add -q /tmp/old v1; cp /tmp/old/older .",
		edit + "git diff origin/main HEAD -- app | git apply -R", edit + "git diff HEAD origin/main -- app | patch -p1",
		edit + "git stash -q; git checkout -q origin/main; git stash pop", "git show origin/main:app > /tmp/base; cp /tmp/base app; " + edit,
		"git worktree add -q /tmp/old origin/main; rm new; cp /tmp/old/rival .", "cp app /tmp; git diff origin/main -- app | patch -Rp1 -d /tmp; mv /tmp/app .",
		"git worktree add -q /tmp/old origin/main; old=$(cat /tmp/old/app); echo \"$old\" > app",
	} {
		c.ok("tenant", "set", "default", "--required-check", gate)
		if r := c.run("echo 2 >> app; touch new"); !strings.Contains(r.Detail, "as another commit has it") || r.Reason != api.ReasonCheckFailed || !r.ChangesKept {
			t.Fatalf("under `%s`, the run ended %v", gate, r)
		}
	}
	const format = "git diff origin/main > /tmp/diff; echo neat > tidy"
	for i, gate := range []string{
		"git checkout -q v1 && git checkout -q - && " + format, format + "; git stash -q && git stash pop", format + "; git reset --soft HEAD~1",
		"cp tidy /tmp; git checkout origin/main -- tidy; cp /tmp/tidy .; sed -i 's/ *//' tidy; mkdir dist; git archive HEAD older | tar x -C dist",
		"git checkout -q origin/main && git checkout -q - && " + format + "; git log -1 --format=%s > about",
		"git show --stat HEAD; git format-patch -1 --stdout; git ls-tree -rl origin/main; git archive HEAD > /tmp/tar; sed -i 's/ *//' tidy",
		"git worktree add -q /tmp/old origin/main; sed -i 's/ *//' tidy", "sed -i 's/ *//' tidy; git show origin/main:tidy",
		"git diff --stat origin/main; sed 's/ *//' tidy > /tmp/new; cp /tmp/new tidy",
		format + "; cp tidy /tmp/mine; git show origin/main:app > /tmp/base; cp app /tmp; cp /tmp/base app; echo >> app; cp /tmp/app .",
	} {
		c.ok("tenant", "set", "default", "--required-check", gate)
		c.sh(fmt.Sprintf("echo kept %d > app; echo '  neat' > tidy", i))
		c.prints(fmt.Sprintf("kept %d\n", i), "cat", "app")
		c.prints("neat\n", "cat", "tidy")
	}
	const diff = "git diff origin/main > /tmp/diff; "
	c.ok("tenant", "set", "default", "--required-check", diff+"sed 's/ *//' tidy > /tmp/new; mv /tmp/new tidy")
	c.sh("seq 30 > app; echo '  neat' > tidy")
	c.prints("neat\n", "cat", "tidy")
	for i, gate := range []string{
		"git -c user.name=c -c user.email=c@c rebase --whitespace=fix origin/main",
		diff + "sed 's/ *$//' app > /tmp/app; tar -C /tmp -c app | tar -x",
		diff + `id=$(sed 's/ *$//' app | git hash-object -w --stdin); export GIT_INDEX_FILE=/tmp/index
			git update-index --add --cacheinfo 100644,$id,app; git checkout-index -f app`,
	} {
		c.ok("tenant", "set", "default", "--required-check", gate)
		c.sh(fmt.Sprintf("sed -i '5s/$/  /; 20s/.*/mine%d/' app", i))
		if got := c.ok("cat", "app"); !strings.Contains(got, fmt.Sprint("mine", i)) || strings.Contains(got, " ") {
			t.Errorf("under `%s`, the file is %q", gate, got)
		}
	}
}
