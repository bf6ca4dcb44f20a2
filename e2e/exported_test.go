package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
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

// Runs and a person change the same few files. The model is a merge of three sides, file by file.
func TestAnExportedFolderLandsOnlyItsOwnEdits(t *testing.T) {
	c, random := up(t, oneOfEach...), storyRandom(t)
	c.setPolicy("[[merge]]\npath = 'log'\nrule = 'append'\n")
	c.ok("retain", "2")
	paths := []string{"a", "b", "log", "sub/c", "sub/d"}
	c.put("a", "0\n", "log", "0\n", "sub/c", "0\n", "sub/stays", "0\n")
	folder, head, base, local := filepath.Join(t.TempDir(), "copy"), c.workspaceFiles(), map[string]string{}, map[string]string{}
	export := func(dir string) {
		c.ok("export", filepath.Join(folder, dir), "--path", dir)
		for path, content := range head {
			if strings.HasPrefix(path, dir) {
				base[path], local[path] = content, content
			}
		}
		maps.DeleteFunc(base, func(path, _ string) bool { return strings.HasPrefix(path, dir) && local[path] == "" })
	}
	export("")
	for step := range 120 {
		path, content := pick(random, paths...), pick(random, "", "1\n", "2\n", fmt.Sprintln("step", step))
		switch action := random.IntN(20); {
		case action < 5 && path == "log":
			c.ok("append", path, "more")
			head[path] += "more\n"
		case action < 5:
			c.sh(`printf "$C" > $P; [ -s $P ] || rm $P`, "-e", "C="+content, "-e", "P="+path)
			setOrDelete(head, path, content)
		case action < 10:
			if setOrDelete(local, path, content); content == "" {
				_ = os.Remove(filepath.Join(folder, path)) // it may be missing already
			} else if err := os.WriteFile(filepath.Join(folder, path), []byte(content), 0o644); err != nil {
				t.Fatal(err)
			}
		case action < 12:
			export("")
		case action < 13:
			moved := fmt.Sprint(folder, step)
			if err := os.Rename(folder, moved); err != nil {
				t.Fatal(err)
			}
			folder = moved
		default:
			dir, deletes, overwrites := pick(random, "", "", "sub"), random.IntN(2) == 0, random.IntN(5) == 0
			var conflicts, settled []string
			for _, path := range paths {
				switch {
				case !strings.HasPrefix(path, dir) || local[path] == "" && (!deletes || head[path] == ""):
				case overwrites || local[path] == head[path] || head[path] == base[path]:
					settled = append(settled, path)
				case local[path] != base[path]:
					conflicts = append(conflicts, path)
				}
			}
			got := c.try("import", filepath.Join(folder, dir), "--prefix", dir, fmt.Sprint("--delete=", deletes), fmt.Sprint("--overwrite=", overwrites))
			if got.code != min(len(conflicts), 1) || slices.ContainsFunc(conflicts, func(p string) bool { return !strings.Contains(got.stderr, "lost "+p) }) {
				t.Fatalf("step %d: the conflicts are %q, and the import gave %+v\nbase %q\nfolder %q\nhead %q", step, conflicts, got, base, local, head)
			}
			for _, path := range settled {
				if len(conflicts) == 0 {
					setOrDelete(head, path, local[path])
					setOrDelete(base, path, local[path])
				}
			}
			if files := c.workspaceFiles(); !maps.Equal(files, head) {
				t.Fatalf("step %d: after %+v the workspace has %q, and should have %q", step, got, files, head)
			}
		}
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
	c.ok("import", folder, "--prefix", "docs")
	c.prints("broken\n", "cat", "docs/parser")
}
