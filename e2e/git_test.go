package e2e

import (
	"crypto/sha1"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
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

// Each exported commit must hold what the workspace did, whichever way its files and trees were made.
func TestGitExportOfMergedFilesAndWideDirectories(t *testing.T) {
	c := up(t, "--workers", "1")
	operator := c.client(nil)
	wide := func(dir string, first int, remove bool) (files []client.File) {
		for i := first; i < first+4200; i++ {
			files = append(files, client.File{Path: fmt.Sprint(dir, i), Delete: remove, Data: fmt.Append(nil, first+i)})
		}
		return files
	}
	under := func(name string, dirs []client.File) []client.File {
		for i := range dirs {
			dirs[i].Path += name
		}
		return dirs
	}
	importFiles := func(files ...[]client.File) {
		ended(t, succeeds(operator.Import(t.Context(), nil, filesOf(slices.Concat(files...)...)))(t).Receipt, api.Committed, "")
	}
	c.setPolicy(agentRules)
	c.sh("seq 2000 > list; seq 2000 > NEWS; chmod +x NEWS; echo > :w; head -c 9M /dev/zero > large")
	c.sh("echo more >> NEWS; sed -i -e 5d -e s/^1900$/x/ list")
	c.sh("echo again >> NEWS; sed -i -e 1d -e s/^900$/y/ list; rm large")
	importFiles([]client.File{{Path: ":w", Delete: true}, {Path: ":w/kept/a"}, {Path: ":w/gone/a"}}, wide(":w/", 0, false), wide(":w/in/", 0, false),
		under("/a", wide("sub/", 0, false)), under("/b", wide("sub/7/deep/", 0, false)), []client.File{{Path: "sub/4250"}})
	c.sh("rm NEWS; seq 3000 > NEWS; ln -s kept :w/link")
	c.sh("echo last >> NEWS")
	repo := filepath.Join(t.TempDir(), "repo")
	c.ok("export", "--git", repo)
	importFiles(wide(":w/in/", 0, true), []client.File{{Path: ":w/gone/a", Delete: true}, {Path: ":w/in"}}, wide(":w/", 100, false))
	// Subdirectories are added, changed and removed, and one file becomes a directory and one directory a file.
	importFiles(wide("", 0, false), []client.File{{Path: "sub/4250", Delete: true}, {Path: "sub/1/a", Delete: true}, {Path: "sub/2/a", Delete: true}, {Path: "sub/2"}},
		under("/c", wide("sub/", 100, false)), under("/b", wide("sub/7/deep/", 0, true)))
	c.ok("export", "--git", repo)
	c.ok("export", "--git", "--squash", "--branch", "squashed", repo)
	shell(t, repo, "git fsck --strict; git diff --exit-code branchyard squashed")

	commits := strings.Fields(shell(t, repo, "git rev-list --reverse branchyard"))
	if len(commits) != 8 {
		t.Fatalf("it made %d commits", len(commits))
	}
	for i, commit := range commits {
		var want []string
		succeeds(operator.Walk(t.Context(), &api.ExportRequest{At: new(uint64(i + 2))}, func(path string, file *api.File) error {
			mode := file.Entry.Mode
			if mode&syscall.S_IFMT == syscall.S_IFLNK {
				mode = syscall.S_IFLNK
			}
			want = append(want, fmt.Sprintf("%o blob %x\t%s\n", mode, sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(file.Data), file.Data)), path))
			return nil
		}))(t)
		if slices.Sort(want); !slices.Equal(slices.Sorted(strings.Lines(shell(t, repo, "git ls-tree -r "+commit))), want) {
			t.Errorf("the commit of version %d has other files than the workspace had", i+2)
		}
	}
}
