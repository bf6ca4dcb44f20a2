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
	const script = `git log --name-status --format=%s; git ls-files ':(icase)*SUB'; git ls-tree -r HEAD; /usr/bin/git status -s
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

func (c *cluster) actsAsAClone(origin string, scripts ...string) {
	c.t.Helper()
	for _, script := range scripts {
		script = "set +e; exec 2>&1; " + script + "; echo exit $?; git status -s"
		if got, want := c.sh(script, "--dry-run"), shell(c.t, c.t.TempDir(), "git clone -q "+origin+" .; "+script); got != want {
			c.t.Errorf("`%s` printed:\n%s\nand in a clone:\n%s", script, got, want)
		}
	}
}

func TestAnIntentToAddLosesNothingOfTheIndex(t *testing.T) {
	c := upSmall(t)
	const edit, intend = "echo new > d/new.c; echo 1 >> a/f.go; ", "git add -N d/new.c; "
	c.actsAsAClone(c.deepClone(),
		edit+intend+"git reset -q -- '*.md'",
		edit+intend+"git commit -qm Mine a/f.go",
		edit+intend+"git checkout -q -- '*.go'",
		edit+intend+"git add '*.go'",
		edit+intend+"git update-index --again",
		edit+intend+"git add a; git commit -qm Mine",
		edit+intend+"git commit -qam Mine",
		edit+intend+"git reset -q",
		edit+"git add -N '*.c'",
		edit+"git add .; git reset -qN -- '*.c'",
	)
}

func TestGitSearchesOnlyWhatItTracks(t *testing.T) {
	c := upSmall(t)
	const ask = "; git ls-files; git grep -c line; git grep -o own; git -C d grep --untracked -l line; git -C d ls-files; git ls-files -co --exclude-standard | sort"
	c.actsAsAClone(c.deepClone(),
		"echo own line | tee new d/new d/added d/meant; git add d/added; git add -N d/meant"+ask,
		"rm d/f"+ask,
		"git rm -q d/f; echo own line > d/f"+ask,
		"git reset -q v1"+ask,
		"echo own line | tee new d/added; /usr/bin/git add d/added"+ask,
		"echo own line | tee new d/added; (export GIT_INDEX_FILE=$PWD/.git/mine; git read-tree HEAD; git add d"+ask+")",
		`printf '#!/bin/sh\necho own > d/made; git add d; git ls-files d; git grep own' > .git/hooks/pre-commit
			chmod +x .git/hooks/pre-commit; echo 1 >> top; git commit -qam Mine`,
		"echo 1 > d/f; git stash -q; echo 2 > d/f; git commit -qam Two; git stash pop >/dev/null; git ls-files",
	)
}
