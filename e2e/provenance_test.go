package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

const cleaningAttributes = `printf '* text=auto\n*.png filter=lfs -text\n' > .gitattributes`

// importUnclean imports a CRLF file and a picture, in two revisions. Then an agent adds one more of each,
// and attributes under which git would store all four otherwise.
func (c *cluster) importUnclean() (repo string) {
	repo = writeFiles(c.t, "git.bat", "git\r\n")
	shell(c.t, repo, "git init -q -b main; git add .; git commit -qm First")
	c.ok("import", repo)
	shell(c.t, repo, "echo git > git.png; git add .; git commit -qm Second")
	c.ok("import", repo)
	c.sh(`printf 'run\r\n' > run.bat; echo run > run.png; ` + cleaningAttributes)
	return repo
}

// restoredFrom returns a new cluster with the backup that a command line takes.
func (c *cluster) restoredFrom(taker *cluster) *cluster {
	file := filepath.Join(c.t.TempDir(), "backup")
	taker.ok("backup", file)
	taker.ok("down")
	restored := newCluster(c.t)
	restored.ok("up", "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1")
	restored.ok("restore", file)
	return restored
}

// exportsVerbatim checks which files go out with their own bytes, with the history and without.
func (c *cluster) exportsVerbatim(repo, want string) {
	c.t.Helper()
	for branch, flags := range map[string][]string{"whole": nil, "squashed": {"--squash"}} {
		c.ok(append([]string{"export", "--git", repo, "--branch", branch}, flags...)...)
		var verbatim []string
		for _, name := range []string{"git.bat", "git.png", "run.bat", "run.png"} {
			if shell(c.t, repo, "git cat-file blob "+branch+":"+name) == c.ok("cat", name) {
				verbatim = append(verbatim, name)
			}
		}
		if got := strings.Join(verbatim, " "); got != want {
			c.t.Errorf("in the %s export, %q went out as they are, want %q", branch, got, want)
		}
	}
}

func TestARestoreKeepsWhichFilesCameFromGit(t *testing.T) {
	c := upSmall(t)
	c.importUnclean()
	second := c.restoredFrom(c)
	second.exportsVerbatim(t.TempDir(), "git.bat git.png")
	second.sh("echo changed > git.png")
	second.restoredFrom(second).exportsVerbatim(t.TempDir(), "git.bat")
}

func TestARestoreKeepsTheBlobsThatEachReleaseImported(t *testing.T) {
	t.Parallel()
	for release := range releases {
		t.Run(release, func(t *testing.T) {
			c, old := upRelease(t, release, "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1")
			repo := old.importUnclean()
			// Before 0.4, its own backup does not say which files are an agent's. Only the imported revisions can.
			fromOld := c.restoredFrom(old)
			fromOld.exportsVerbatim(repo, "git.bat git.png")
			verbatim := "git.bat git.png run.bat run.png"
			if release == "fd003297" || release == "114f150c" || release == lastRelease {
				verbatim = "git.bat git.png"
			}
			fromOld.exportsVerbatim(t.TempDir(), verbatim)
			fromOld.ok("down")

			c.ok("up")
			c.exportsVerbatim(t.TempDir(), "git.bat git.png")
			c.restoredFrom(c).exportsVerbatim(t.TempDir(), "git.bat git.png")
		})
	}
}
