package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// lastRelease is the one from which a rolling upgrade must work.
const lastRelease = "1cf97474"

// releases has the commits whose stored data every later version must open, each with a way to its binary.
var releases = map[string]func() (string, error){
	"eb55a06":   sync.OnceValues(func() (string, error) { return buildRelease("eb55a06") }),
	"9887434":   sync.OnceValues(func() (string, error) { return buildRelease("9887434") }),
	"b275c58":   sync.OnceValues(func() (string, error) { return buildRelease("b275c58") }),
	"fd003297":  sync.OnceValues(func() (string, error) { return buildRelease("fd003297") }),
	"114f150c":  sync.OnceValues(func() (string, error) { return buildRelease("114f150c") }),
	lastRelease: sync.OnceValues(func() (string, error) { return buildRelease(lastRelease) }),
}

// buildRelease builds a release from the repository's history, beside the binary under test.
func buildRelease(release string) (string, error) {
	dir := filepath.Join(filepath.Dir(program), release)
	build := exec.Command("sh", "-ec", `mkdir "$1"; git -C .. archive "$0" | tar -xC "$1"; cd "$1"; go build -trimpath -pgo=off ./cmd/branchyard`, release, dir)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s, which needs a clone with its history: %w\n%s", release, err, output)
	}
	return filepath.Join(dir, "branchyard"), nil
}

// upRelease starts a cluster of a release. It returns that cluster as this version's command line sees it,
// and as the release's does.
func upRelease(t *testing.T, release string, flags ...string) (c, old *cluster) {
	t.Parallel()
	takeClusterSlot(t)
	c = newCluster(t)
	old = c.with(t)
	old.program = succeeds(releases[release]())(t)
	old.ok(append([]string{"up"}, flags...)...)
	return c, old
}

// fillWorkspace stores one of everything.
func fillWorkspace(c *cluster) {
	c.ok("tenant", "set", "red", "--weight", "3")
	c.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n\n[[merge]]\npath = \"*.txt\"\nrule = \"lines\"\n")
	c.ok("import", writeFiles(c.t, "imported/a.txt", "1\n2\n3\n4\n5\n6\n7\n8\n", "imported/gone", "x", "imported/large", strings.Repeat("large\n", 1<<19)))
	c.sh(`echo a > NEWS; mkdir d; printf '\377' > "d/$(printf 'odd\377')"; ln -s NEWS link; chmod 700 NEWS; seq 20000
		branchyard context put k v; branchyard counter add n 5
		for box in red open; do branchyard message send $box one; branchyard message send $box two; done`, "--id", "first", "-m", "Start")
	c.sh("branchyard append NEWS b; sed -i s/4/four/ imported/a.txt; rm imported/gone; branchyard message receive open", "--id", "second")
	c.sh("seq 5000 > red; branchyard counter add n 2", "--id", "tenant", "--tenant", "red")
	c.sh("seq 3000 > kept", "--id", "dry", "--dry-run")
	c.run("echo failing; exit 3", "--id", "failed")
}

// workspaceOf describes what a backup keeps.
func workspaceOf(c *cluster) map[string]string {
	dir := c.t.TempDir()
	c.ok("export", dir)
	all := describeTree(c.t, dir)
	for _, command := range []string{"policy show", "context get k", "counter get n", "message list red", "message list open"} {
		all["$ "+command] = c.ok(strings.Fields(command)...)
	}
	return all
}

// historyOf describes what only a cluster's own folder keeps.
func historyOf(c *cluster) map[string]string {
	all := map[string]string{}
	for _, id := range []string{"first", "second", "tenant", "dry", "failed"} {
		r := c.receipt(id)
		all["receipt "+id] = fmt.Sprint(r.Tenant, r.Outcome, r.Reason, r.ExitCode, r.Fork, r.Version, r.Attempts, r.Message, r.Merged)
		all["logs "+id] = c.ok("logs", id)
		if id != "failed" {
			all["diff "+id] = c.ok("diff", id)
		}
	}
	all["old file"] = c.ok("cat", "imported/gone", "--at", fmt.Sprint(c.receipt("first").Version))
	return all
}

func sameAs(t *testing.T, what string, got, want map[string]string) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Errorf("%s is\n%.300q\nbut the release had\n%.300q", what, got, want)
	}
}

func TestDataOfTheReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for release := range releases {
		t.Run(release, func(t *testing.T) { dataOpensWhole(t, release) })
	}
}

func dataOpensWhole(t *testing.T, release string) {
	c, old := upRelease(t, release)
	fillWorkspace(old)
	red, backup := old.as("red"), filepath.Join(t.TempDir(), "backup")
	old.ok("backup", backup)
	workspace, history := workspaceOf(old), historyOf(old)
	// A crash leaves a run that holds a reservation in the log, and bodies that only the stores' logs have.
	old.ok("run", "--detach", "--id", "live", "--reserve", "NEWS", "--", "sh", "-c", "echo holding; exec sleep 600")
	old.awaitOutput("live", "holding")
	for _, n := range old.nodes() {
		if err := syscall.Kill(n.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	old.ok("down")

	c.ok("up")
	sameAs(t, "the workspace", workspaceOf(c), workspace)
	sameAs(t, "the history", historyOf(c), history)
	if got := c.receipt("live"); got.Outcome != "killed" {
		t.Errorf("the run that was live in the crash is %s", got.Outcome)
	}
	red.program = c.program
	red.prints("one\ntwo\n", "message", "list", "red")
	c.ok("apply", "dry")
	c.ok("revert", "tenant")
	c.sh("test -s kept; test ! -e red; branchyard append NEWS c")
	c.prints("a\nb\nc\n", "cat", "NEWS")
	c.ok("verify")
	c.ok("down")

	restored := newCluster(t)
	restored.ok("restore", backup)
	sameAs(t, "the restored workspace", workspaceOf(restored), workspace)
	contains(t, restored.ok("tenant", "list", "--json"), `"weight":3`)
	restored.ok("verify")
}
