package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// shell runs a script in dir, outside any sandbox, with an identity for git.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = dir
	command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null",
		"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.com")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

func TestGitRoundTrip(t *testing.T) {
	c := up(t)
	repo := writeFiles(t, "a", "1\n", "b", "1\n", "dir/c", "1\n", "gone", "1\n")
	shell(t, repo, "git init -q -b main; ln -s a link; git add .; git commit -qm first; echo x > untracked")
	c.ok("import", repo)
	c.prints("a\nb\ndir/\ngone\nlink\n", "ls")

	c.sh("echo agent > a; chmod +x a; mkdir .GIT; echo x > .GIT/config", "--id", "edit", "-m", "Edit a")
	shell(t, repo, "echo person > b; git rm -rq gone dir; echo file > dir; git add b dir; git commit -qm second")
	c.ok("import", repo)
	c.prints("agent\n", "cat", "a")
	c.prints("person\n", "cat", "b")
	c.prints("file\n", "cat", "dir")
	c.exits(1, "cat", "gone")

	shell(t, repo, "git checkout -qb clash; echo person > a; echo more > b; git commit -qam third; git checkout -q main")
	contains(t, c.exits(1, "import", repo, "--rev", "clash").stderr, "conflict", "edit")
	c.prints("person\n", "cat", "b")

	contains(t, c.ok("export", "--git", repo), "skipped .GIT/config", "added 3 commits")
	c.sh("echo later > new")
	contains(t, c.ok("export", "--git", repo), "added 1 commit ")
	contains(t, shell(t, repo, "git fsck --strict; git merge-base --is-ancestor main branchyard; git log branchyard"), "Edit a", "Branchyard-Run: edit")
	contains(t, c.exits(1, "export", "--git", repo, "--branch", "main").stderr, "not exported from this cluster")

	// A person builds on the exported trunk while it moves on.
	shell(t, repo, "git checkout -qb feature branchyard; echo feature > a; git commit -qam feature")
	c.sh("echo latest > new")
	c.ok("import", repo)
	c.prints("feature\n", "cat", "a")
	c.prints("latest\n", "cat", "new")

	fresh := filepath.Join(t.TempDir(), "fresh")
	c.ok("export", "--git", "--squash", fresh)
	c.sh("rm b")
	c.ok("export", "--git", fresh)
	if got := strings.Fields(shell(t, fresh, "git fsck --strict; git status --short; git rev-list --count HEAD; ls; ./a 2>/dev/null || cat link")); strings.Join(got, " ") != "2 a dir link new feature" {
		t.Errorf("got %q", got)
	}
}
