package e2e

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var storySeed = flag.Uint64("story-seed", 1, "the seed of the generated stories of requests, or 0 for a fresh one")

func storyRandom(t *testing.T) *rand.Rand {
	seed := cmp.Or(*storySeed, rand.Uint64())
	t.Logf("-story-seed %d", seed)
	return rand.New(rand.NewPCG(seed, 0))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// workspaceFiles returns the head's files. A missing one reads as "".
func (c *cluster) workspaceFiles() map[string]string {
	files := map[string]string{}
	succeeds(c.client(nil).Walk(c.t.Context(), &api.ExportRequest{}, func(path string, file *api.File) error {
		files[path] = string(file.Data)
		return nil
	}))(c.t)
	return files
}

func setOrDelete(files map[string]string, path, content string) {
	if files[path] = content; content == "" {
		delete(files, path)
	}
}

func TestAnExportsNoteCountsOnlyWhereItsFilesCameFrom(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("docs/parser", "broken\n", "docs/manual", "draft\n")
	c.sh("ln -s parser docs/link")
	outer, archive := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	folder := filepath.Join(outer, "docs")
	c.ok("export", folder, "--path", "docs")
	c.sh("echo mended > docs/parser; ln -sf manual docs/link; chmod +x docs/manual")
	contains(t, c.ok("import", outer), "skipped docs/parser", "skipped docs/link", "skipped docs/manual")
	c.prints("mended\n", "cat", "docs/parser")
	slashed := t.TempDir()
	succeeds(c.library().ExportDir(t.Context(), slashed, client.ExportOptions{Path: "docs/"}))(t)
	shell(t, slashed, "echo final > manual")
	succeeds(c.library().ImportDir(t.Context(), slashed, client.ImportOptions{Prefix: "docs/"}))(t)
	c.prints("final\n", "cat", "docs/manual")
	c.sh("echo draft > docs/manual")
	c.ok("import", folder, "--prefix", "copy")
	c.prints("broken\n", "cat", "copy/parser")
	c.ok("backup", archive)
	c.ok("down")

	for want, prepare := range map[string][]string{"broken\n": {"append", "other", "cluster"}, "mended\n": {"restore", archive}} {
		next := newCluster(t)
		next.env = append(slices.Clone(c.env), "BRANCHYARD_DIR="+next.dir) // the same user
		next.ok(append([]string{"up"}, oneOfEach...)...)
		next.ok(prepare...)
		next.ok("import", folder, "--prefix", "docs")
		next.prints(want, "cat", "docs/parser")
		next.ok("down")
	}

	c.ok("up")
	if err := cmp.Or(os.RemoveAll(folder), os.Mkdir(folder, 0o755), os.WriteFile(filepath.Join(folder, "parser"), []byte("broken\n"), 0o644)); err != nil {
		t.Fatal(err)
	}
	contains(t, c.exits(1, "import", folder, "--prefix", "docs").stderr, "docs/parser", "--overwrite")
	c.prints("mended\n", "cat", "docs/parser")
	c.ok("import", folder, "--prefix", "docs", "--overwrite")
	c.prints("broken\n", "cat", "docs/parser")
}

// The reservation keeps the first import live while the folder is edited, and the second is sent under the same id.
func TestAnImportThatRepeatsALiveOneLeavesItsEditToTheNext(t *testing.T) {
	c := up(t, oneOfEach...)
	folder, library := writeFiles(t, "a", "0\n", "b", "0\n"), c.library()
	succeeds(library.ImportDir(t.Context(), folder, client.ImportOptions{}))(t)
	holder := c.open("--reserve", "a")
	c.ok("branch", "exec", holder.id, "--", "cat", "a")
	shell(t, folder, "echo 1 > a")
	first := make(chan error, 1)
	go func() {
		_, err := library.ImportDir(t.Context(), folder, client.ImportOptions{ID: "once"})
		first <- err
	}()
	eventually(t, "the import waits", func() bool { return strings.Contains(c.ok("reservations"), "parked") })
	shell(t, folder, "echo 2 > b")
	release := func(int, int) { c.try("branch", "close", holder.id) }
	if report := succeeds(library.ImportDir(t.Context(), folder, client.ImportOptions{ID: "once", Progress: release}))(t); !report.Repeated {
		t.Errorf("the second import was not reported as a repeat: %+v", report)
	}
	c.must(<-first)
	c.prints("0\n", "cat", "b")
	succeeds(library.ImportDir(t.Context(), folder, client.ImportOptions{}))(t)
	c.prints("2\n", "cat", "b")
}

func TestARecordFollowsWhatBothSidesAndSubfoldersHaveDone(t *testing.T) {
	c, folder := up(t, oneOfEach...), t.TempDir()
	c.put("both", "0\n", "d/f", "0\n")
	c.ok("export", folder)
	c.sh("rm both", "--id", "deletion")
	shell(t, folder, "rm both; echo mine > d/new")
	c.ok("import", filepath.Join(folder, "d"), "--prefix", "d")
	shell(t, folder, "mv d e")
	c.ok("import", folder, "--delete")
	c.prints("e/\n", "ls")
	c.ok("revert", "deletion")
	c.ok("import", folder, "--delete")
	c.prints("both\ne/\n", "ls")
}
