package e2e

import "testing"

func TestSubmodulesStayInARunsCommits(t *testing.T) {
	c := upSmall(t)
	origin := writeFiles(t, "lib/a", "1\n", "top", "1\n")
	shell(t, origin, `git init -q -b main; git init -q ../sub; git -C ../sub commit -q --allow-empty -m Sub
		for path in lib/sub only/deep/sub; do git -c protocol.file.allow=always submodule -q add ../sub $path; done
		git add .; git commit -qm First`)
	c.ok("import", origin)
	c.sh("echo 2 > lib/a", "-m", "Second")
	shell(t, origin, "echo 2 > lib/a; git commit -qam Second")
	const script = `git log --name-status --format=%s; git ls-tree -r HEAD; /usr/bin/git status -s
		echo 3 > lib/a; echo 3 > lib/b; git stash -qu; git status -s; git stash pop -q; git add -A; git commit -qm Third
		git checkout -q HEAD~2; git checkout -q main; git rebase -qf HEAD~1; git reset -q --hard; git status -s
		git diff --name-status HEAD~2`
	sameAsGit(t, c.sh(script+"; git submodule update --init", "--dry-run"), shell(t, t.TempDir(), "git clone -q "+origin+" .; "+script))
}

func TestAConfinedTenantsGitKnowsItsScratch(t *testing.T) {
	c := upSmall(t)
	c.put(".gitignore", "*.o\n", "app/f", "1\n")
	c.ok("tenant", "set", "team", "--read-prefix", "app")
	const script = "touch 'app/[a] b.o' app/new; git add -A; git clean -fdq; git status -s; ls app"
	sameAsGit(t, c.sh(script, "--tenant", "team"), "A  app/new\n[a] b.o\nf\nnew\n")
}
