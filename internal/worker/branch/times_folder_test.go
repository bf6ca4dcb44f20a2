package branch_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

// twins are a branch and a local folder, to which the same things are done.
type twins struct {
	*testing.T
	random  *rand.Rand
	w       *branchtest.Workspace
	options branch.Options
	b       *branch.Branch
	folder  *os.Root
	texts   int
	// used has the paths that the branch has changed in any way.
	used map[string]bool
	// landed has the folder's time for each committed file.
	landed map[string]time.Time
	// touched has the contents whose files the branch has touched.
	touched map[string]bool
	story   []string
}

var twinDirs, twinNames = []string{"d", "e", "f"}, []string{"a", "b", "c"}

func (t *twins) pick(from []string) string { return from[t.random.IntN(len(from))] }
func (t *twins) tell(news ...any)          { t.story = append(t.story, fmt.Sprintln(news...)) }

func (t *twins) has(path string) bool {
	_, err := t.folder.Stat(path)
	return err == nil
}

// files lists the folder's, from oldest to newest.
func (t *twins) files() (paths []string) {
	times := map[string]int64{}
	for _, dir := range twinDirs {
		for _, name := range twinNames {
			if info, err := t.folder.Stat(dir + "/" + name); err == nil {
				paths, times[dir+"/"+name] = append(paths, dir+"/"+name), info.ModTime().UnixNano()
			}
		}
	}
	slices.SortFunc(paths, func(x, y string) int { return cmp.Compare(times[x], times[y]) })
	return paths
}

// tick times a file of the folder by the test's clock, since the kernel's is too coarse to tell its writes apart.
func (t *twins) tick(path string) {
	t.w.Pass(time.Duration(1+t.random.IntN(20_000)) * time.Microsecond)
	must(t.T, t.folder.Chtimes(path, t.w.Now(), t.w.Now()))
}

// write gives every file one size, so that moves wait for a later second.
func (t *twins) write(b *branch.Branch, path string) {
	t.texts++
	text := fmt.Appendf(nil, "%05d", t.texts)
	must(t.T, t.folder.MkdirAll(filepath.Dir(path), 0o755))
	must(t.T, t.folder.WriteFile(path, text, 0o644))
	t.tick(path)
	must(t.T, b.WriteFile(path, text))
}

// rename goes only to new paths. What takes a committed file's place is new content there, and so is newer.
func (t *twins) rename(from, to string) {
	if !t.has(from) || t.has(to) || !slices.ContainsFunc(t.files(), func(path string) bool { return strings.HasPrefix(path, from) }) {
		return
	}
	for path := range t.w.Files() {
		if strings.HasPrefix(path, to) {
			return
		}
	}
	t.tell("rename", from, to)
	for _, path := range t.files() {
		if rest, moves := strings.CutPrefix(path, from); moves {
			t.used[path], t.used[to+rest] = true, true
		}
	}
	must(t.T, t.folder.MkdirAll(filepath.Dir(to), 0o755))
	must(t.T, t.folder.Rename(from, to))
	must(t.T, t.b.Rename(from, to))
}

// commit makes the files that it writes the newest. A touch lands only with a chmod, and a chmod alone moves nothing.
func (t *twins) commit() {
	before, modes := t.w.Files(), map[string]uint32{}
	mode := func(path string) uint32 {
		info, _ := branch.FS{Branch: t.w.Branch(t.options)}.Stat(path) // it may be missing
		return info.Mode
	}
	for path := range before {
		modes[path] = mode(path)
	}
	if lost := t.w.Commit(t.b); lost != nil {
		t.Fatal(lost)
	}
	for _, path := range t.files() {
		if before[path] != t.w.Files()[path] || modes[path] != mode(path) && t.touched[before[path]] {
			t.tick(path)
			t.landed[path] = t.w.Now()
		}
		must(t.T, t.folder.Chtimes(path, t.landed[path], t.landed[path]))
	}
	t.w.Pass(20 * time.Millisecond)
	t.b, t.used, t.touched = t.w.Branch(t.options), map[string]bool{}, map[string]bool{}
}

// refresh brings in rivals' commits to paths that the agent has looked at.
func (t *twins) refresh() {
	var paths []string
	for range 4 {
		if path := t.pick(twinDirs) + "/" + t.pick(twinNames); !t.used[path] {
			must(t.T, look("stat", path)(t.b))
			paths = append(paths, path)
		}
	}
	for some := range slices.Chunk(paths, 2) {
		t.tell("a rival writes", some)
		land(t.T, t.w, func(rival *branch.Branch) error {
			for _, path := range some {
				t.write(rival, path)
				t.landed[path] = t.w.Now()
			}
			return nil
		})
	}
	_, err := t.b.Refresh(t.w)
	must(t.T, err)
}

func (t *twins) step() {
	path, mount := t.pick(twinDirs)+"/"+t.pick(twinNames), branch.FS{Branch: t.b}
	verb := t.pick([]string{"write", "write", "touch", "chmod", "bring", "remove", "file", "folder", "save", "commit", "refresh", "compare"})
	if slices.Contains([]string{"touch", "chmod", "remove"}, verb) && !t.has(path) {
		return
	}
	t.tell(verb, path)
	switch t.used[path] = true; verb {
	case "write":
		t.write(t.b, path)
	case "touch":
		t.tick(path)
		text, err := t.folder.ReadFile(path)
		t.touched[string(text)] = true
		must(t.T, cmp.Or(err, mount.Touch(path)))
	case "chmod":
		must(t.T, t.folder.Chmod(path, 0o700))
		must(t.T, mount.Chmod(path, 0o700|t.random.Uint32N(8)))
	case "bring": // as mv does from /tmp
		t.w.Pass(5 * time.Millisecond)
		made := t.w.Now()
		t.write(t.b, path)
		must(t.T, t.folder.Chtimes(path, made, made))
		must(t.T, mount.SetMtime(path, made.UnixNano()))
	case "remove":
		must(t.T, t.folder.Remove(path))
		must(t.T, mount.Remove(path))
	case "file":
		t.rename(path, t.pick(twinDirs)+"/"+t.pick(twinNames))
	case "folder":
		t.rename(t.pick(twinDirs), t.pick(twinDirs))
	case "save":
		saved, options := save(t.T, t.b), t.options
		options.Resumes = true
		t.w.Pass(time.Duration(t.random.IntN(3)) * time.Second)
		t.b = t.w.Branch(options)
		if len(t.story)%2 == 0 {
			must(t.T, t.b.Load(saved))
		} else {
			_, err := t.b.Resume(saved, nil, t.w)
			must(t.T, err)
		}
	case "commit":
		t.commit()
	case "refresh":
		t.refresh()
	default:
		t.compare()
	}
}

// compare looks at the branch's files in any order.
func (t *twins) compare() {
	want := t.files()
	looks := slices.Clone(want)
	t.random.Shuffle(len(looks), func(i, j int) { looks[i], looks[j] = looks[j], looks[i] })
	if inOrder(t.T, t.b, looks, want...); t.Failed() {
		t.Fatalf("the folder has %v after:\n%s", want, strings.Join(t.story, ""))
	}
}

func TestABranchOrdersItsFilesAsALocalFolderDoes(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			folder, err := os.OpenRoot(t.TempDir())
			must(t, err)
			defer folder.Close()
			w := branchtest.New(t, map[string]string{"README": ""})
			options := branch.Options{WriteTimes: &filetime.Issuer{Sleep: w.Pass}}
			both := twins{
				T: t, random: rand.New(rand.NewPCG(seed, 0)), w: w, options: options, b: w.Branch(options), folder: folder,
				used: map[string]bool{}, landed: map[string]time.Time{}, touched: map[string]bool{},
			}
			for range 80 {
				both.step()
			}
			both.compare()
		})
	}
}
