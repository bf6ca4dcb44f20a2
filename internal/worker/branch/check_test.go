package branch_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

func rename(from, to string) doing { return func(b *branch.Branch) error { return b.Rename(from, to) } }

func forCheck(t *testing.T, w *branchtest.Workspace, b *branch.Branch) (*branch.Branch, error) {
	t.Helper()
	c, err := b.ForCheck(t.Context(), w, branch.Guard{Judge: w})
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

// Whatever an agent and a rival do, a check's branch holds what the agent's would have landed, or both conflict.
func TestACheckSeesWhatWouldLand(t *testing.T) {
	doings := map[string]doing{
		"append": add("NEWS", "x\n"), "log": add("CHANGELOG.md", "- x\n"), "top": sed("text", "a", "A"), "end": sed("text", "e", "E"),
		"key": setEntry("deps.lock", "z", "9"), "same key": setEntry("easy.lock", "a", "1"), "easy": setEntry("easy.lock", "a", "2"),
		"tolerate": look("pread", "easy.lock"), "write": write("n", "6\n"), "create": write("new/x", "x"), "list": look("ls", "dir/*"),
		"move": rename("dir", "moved"), "scratch": write("build/x", "x"), "remove": remove("dir/one"), "replace": write("NEWS", "new\n"),
		"file for directory": all(remove("dir/one"), remove("dir/two"), write("dir", "x")), "directory for file": all(remove("n"), write("n/x", "x")),
	}
	for ours := range doings {
		for rival := range doings {
			var files [2]map[string]string
			for i := range files {
				w := workspace(t)
				b := w.Branch(branch.Options{})
				must(t, doings[ours](b))
				land(t, w, doings[rival])
				if i == 1 {
					_, err := b.Seal()
					must(t, err)
					if b, err = forCheck(t, w, b); err != nil {
						if conflict, ok := errors.AsType[*branch.Conflict](err); !ok || len(conflict.Stale) == 0 {
							t.Fatalf("%s after %s: %v", ours, rival, err)
						}
						continue
					}
				}
				if w.Commit(b) == nil {
					files[i] = w.Files()
				}
			}
			if !maps.Equal(files[0], files[1]) {
				t.Errorf("%s after %s lands %q, and with a check %q", ours, rival, files[0], files[1])
			}
		}
	}
}

func TestACheckSeesNoScratchAndNoEmptyDirectory(t *testing.T) {
	w := workspace(t)
	land(t, w, all(write("a/b/c/last", ""), write("a/stays", "")))
	b := w.Branch(branch.Options{})
	_, err := branch.FS{Branch: b}.Mkdir("empty")
	must(t, errors.Join(err, all(remove("a/b/c/last"), write("build/out", ""), write("main.o", ""))(b)))
	_, err = b.Seal()
	must(t, err)
	c, err := forCheck(t, w, b)
	must(t, err)
	for path, exists := range map[string]bool{"a": true, "a/b": false, "empty": false, "build": false, "main.o": false} {
		if _, err := (branch.FS{Branch: c}).Stat(path); (err == nil) != exists {
			t.Errorf("%s: %v", path, err)
		}
	}
	land(t, w, write("a/rival", ""))
	if lost := w.Commit(c); lost != nil {
		t.Errorf("lost %q", lost)
	}
}

func TestACheckLosesIfARivalEmptiesADirectoryThatItSaw(t *testing.T) {
	for _, other := range []string{"a/b/other", "a/b/deep/other", "a/other"} {
		w := workspace(t)
		land(t, w, all(write("a/b/ours", ""), write(other, "")))
		b := w.Branch(branch.Options{})
		must(t, remove("a/b/ours")(b))
		_, err := b.Seal()
		must(t, err)
		c, err := forCheck(t, w, b)
		must(t, err)
		_, err = branch.FS{Branch: c}.Stat("a")
		must(t, err)
		land(t, w, remove(other))
		if w.Commit(c) == nil {
			t.Errorf("a check saw a directory that went with %s", other)
		}
	}
}

func TestNoRuleExcusesACheck(t *testing.T) {
	for path, rival := range map[string]doing{
		"NEWS": add("NEWS", "y"), "text": sed("text", "e", "E"), "easy.lock": setEntry("easy.lock", "b", "2"),
	} {
		for _, reads := range []bool{true, false} {
			w := workspace(t)
			b := w.Branch(branch.Options{})
			must(t, all(add("NEWS", "x"), sed("text", "a", "A"), look("stat", "easy.lock"))(b))
			_, err := b.Seal()
			must(t, err)
			c, err := forCheck(t, w, b)
			must(t, err)
			want := ""
			if reads {
				must(t, look("pread", path)(c))
				want = path
			}
			land(t, w, rival)
			if lost := strings.Join(w.Commit(c), " "); lost != want {
				t.Errorf("after a change to %s, a check lost %q, want %q", path, lost, want)
			}
		}
	}
}

func TestARewriteWithTheSameBytesExcusesNothing(t *testing.T) {
	for path, rival := range map[string]doing{
		"NEWS": add("NEWS", "y"), "CHANGELOG.md": add("CHANGELOG.md", "- y\n"), "text": sed("text", "e", "E"), "deps.lock": setEntry("deps.lock", "b", "2"),
	} {
		same := func(b *branch.Branch) error { return b.EditFile(path, []byte(workspace(t).Files()[path])) }
		doings := []doing{sed(path, "", ""), same, all(add(path, "x"), same), all(look("pread", path), add(path, ""))}
		if path == "deps.lock" {
			doings = append(doings, all(look("pread", path), setEntry(path, "a", "1")))
		}
		for i, ours := range doings {
			w := workspace(t)
			b := w.Branch(branch.Options{})
			must(t, ours(b))
			land(t, w, rival)
			if lost := strings.Join(w.Commit(b), " "); lost != path {
				t.Errorf("rewrite %d of %s lost %q", i, path, lost)
			}
		}
	}
}

func TestListingChangesReadsTheIgnoreFiles(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, write("dir/new.tmp", "x")(b))
	_, err := b.ChangedFiles()
	must(t, err)
	must(t, remove("dir/new.tmp")(b))
	land(t, w, write("dir/.gitignore", "*.tmp\n"))
	if lost := strings.Join(w.Commit(b), " "); lost != "dir/.gitignore" {
		t.Fatalf("lost %q", lost)
	}
}

func TestTransplantingNeedsNoMemoryForWholeFiles(t *testing.T) {
	large := strings.Repeat("a long log\n", 1<<20)
	w := workspace(t)
	land(t, w, all(write("NEWS", large), write("model", large)))
	before := w.Head()
	land(t, w, all(write("NEWS", large+"bad\n"), write("model", large+"bad\n")))
	after := w.Head()
	land(t, w, add("NEWS", "good\n"))

	pool := memorypool.NewPool(1 << 20)
	b := w.Branch(branch.Options{Memory: pool.For("red"), MaxReads: 1})
	for _, path := range []string{"NEWS", "model"} {
		at := func(version uint64) branch.Blob {
			found, err := w.At(version).Lookup(t.Context(), []string{path}, true)
			must(t, err)
			return branch.Stored(w.At(version), path, found[0])
		}
		must(t, b.Undo(path, at(after), at(before)))
	}
	must(t, b.Transplant("new.o", branch.Blob{}, branch.Bytes(agent.ModeFile|0o644, []byte("x"))))
	if lost, files := w.Commit(b), w.Files(); lost != nil || files["NEWS"] != large+"good\n" || files["model"] != large || files["new.o"] != "x" {
		t.Fatalf("lost %q, or left the wrong content", lost)
	}
}

// Names past the first few thousand take memory, and the pool has enough for those of one branch.
func TestTheAgentsScratchTakesNoRoomInACheck(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Memory: memorypool.NewPool(8 << 20).For("red")})
	_, _ = b.Stat("build") // it is missing, so nothing under it needs a read
	for n := range 30_000 {
		must(t, write(fmt.Sprint("build/", n), "")(b))
	}
	_, err := b.Seal()
	must(t, err)
	c, err := forCheck(t, w, b)
	must(t, err)
	_, err = c.ReadFile("n")
	must(t, err)
}
