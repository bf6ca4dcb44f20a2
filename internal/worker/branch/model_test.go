package branch_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A step is one call with its arguments.
type step struct {
	Verb, Path, To, Text string
	Offset               int
}

var (
	mountVerbs = []string{"stat", "ls", "pread", "pwrite", "truncate", "creat", "mkdir", "rmdir", "unlink", "mv"}
	typedVerbs = []string{"Read", "Stat", "List", "Write", "Remove", "Rename", "Append", "SetLine", "SetEntry"}
	dataVerbs  = []string{"Add", "Count", "Get", "Put", "Delete", "Keys", "Send", "Receive", "Messages"}
	allVerbs   = slices.Concat(mountVerbs, typedVerbs, typedVerbs, dataVerbs)

	// Few names, so that steps meet.
	somePath = rapid.Custom(func(t *rapid.T) string {
		return strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b"}), 1, 3).Draw(t, "names"), "/")
	})
)

func someSteps(verbs []string, most int) *rapid.Generator[[]step] {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step {
		return step{
			rapid.SampledFrom(verbs).Draw(t, "verb"), somePath.Draw(t, "path"), somePath.Draw(t, "to"),
			rapid.SampledFrom([]string{"x=1\n", "y=2\n", "z"}).Draw(t, "text"), rapid.IntRange(0, 6).Draw(t, "offset"),
		}
	}), 1, most)
}

func someFiles(t *rapid.T) map[string]string {
	files := map[string]string{}
	for _, path := range rapid.SliceOfN(somePath, 0, 6).Draw(t, "files") {
		clash := func(other string) bool {
			return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
		}
		if !slices.ContainsFunc(slices.Collect(maps.Keys(files)), clash) {
			files[path] = "k=" + path + "\n"
		}
	}
	return files
}

// outcome words what a call returned. The kernel would have refused a path under a file before
// asking the branch, so the two ways of not being there are one.
func outcome(value any, err error) string {
	switch errno := branch.Errno(err); errno {
	case 0:
		return fmt.Sprintf("%q", fmt.Sprint(value))
	case syscall.ENOTDIR:
		return syscall.ENOENT.Error()
	default:
		return errno.Error()
	}
}

func both[T any](value T, found bool, err error) (any, error) { return fmt.Sprint(value, found), err }

func timeless(info agent.Info, err error) (any, error) {
	return fmt.Sprint(info.IsDir(), info.Size), err
}

// on makes the call, and returns what the agent saw.
func (s step) on(b *branch.Branch) string {
	mount, text := branch.FS{Branch: b}, []byte(s.Text)
	switch s.Verb {
	case "stat":
		return outcome(timeless(mount.Stat(s.Path)))
	case "ls":
		entries, err := mount.List(keys.Parent(s.Path))
		var names []string
		for _, entry := range entries {
			names = append(names, fmt.Sprint(entry.Name, entry.Type == agent.ModeDir))
		}
		return outcome(names, err)
	case "pread":
		p := make([]byte, 5)
		n, err := mount.ReadAt(s.Path, p, int64(s.Offset))
		return outcome(p[:n], err)
	case "pwrite":
		return outcome(nil, mount.WriteAt(s.Path, text, int64(s.Offset)))
	case "truncate":
		return outcome(nil, mount.Truncate(s.Path, int64(s.Offset)))
	case "creat":
		_, err := mount.Create(s.Path, 0o644)
		return outcome(nil, err)
	case "mkdir":
		_, err := mount.Mkdir(s.Path)
		return outcome(nil, err)
	case "rmdir":
		return outcome(nil, mount.Rmdir(s.Path))
	case "unlink":
		return outcome(nil, mount.Remove(s.Path))
	case "mv":
		return outcome(mount.Rename(s.Path, s.To) == nil, nil)
	case "Read":
		return outcome(b.ReadFile(s.Path))
	case "Stat":
		return outcome(timeless(b.Stat(s.Path)))
	case "List":
		return outcome(b.List(keys.Parent(s.Path)))
	case "Write":
		return outcome(nil, b.WriteFile(s.Path, text))
	case "Remove":
		return outcome(nil, b.Remove(s.Path))
	case "Rename":
		return outcome(nil, b.Rename(s.Path, s.To))
	case "Append":
		return outcome(nil, b.Append(s.Path, text))
	case "SetLine":
		return outcome(nil, b.SetLine(s.Path, s.Offset%2, s.To))
	case "SetEntry":
		return outcome(nil, b.SetEntry(s.Path, s.Text[:1], s.To))
	case "Add":
		return outcome(nil, b.CounterAdd(s.Path[:1], int64(s.Offset-3)))
	case "Count":
		return outcome(b.CounterGet(s.Path[:1]))
	case "Get":
		return outcome(both(b.ContextGet(s.Path)))
	case "Put":
		return outcome(nil, b.ContextPut(s.Path, text))
	case "Delete":
		return outcome(nil, b.ContextDelete(s.Path))
	case "Keys":
		return outcome(b.ContextList(s.Path[:len(s.Path)-s.Offset%2]))
	case "Send":
		return outcome(nil, b.Send("box", text))
	case "Receive":
		return outcome(both(b.Receive("box")))
	}
	return outcome(b.Messages("box"))
}

// onDisk makes a call of the mount in a real folder.
func (s step) onDisk(root string) string {
	path := filepath.Join(root, s.Path)
	open := func(flags int, use func(*os.File) (any, error)) string {
		file, err := os.OpenFile(path, flags, 0o644)
		if err != nil {
			return outcome(nil, err)
		}
		defer file.Close()
		return outcome(use(file))
	}
	switch s.Verb {
	case "stat":
		info, err := os.Stat(path)
		if err != nil || info.IsDir() {
			return outcome("true 0", err)
		}
		return outcome(fmt.Sprint(false, info.Size()), nil)
	case "ls":
		entries, err := os.ReadDir(filepath.Dir(path))
		var names []string
		for _, entry := range entries {
			names = append(names, fmt.Sprint(entry.Name(), entry.IsDir()))
		}
		return outcome(names, err)
	case "pread":
		data, err := os.ReadFile(path)
		return outcome(data[min(len(data), s.Offset):min(len(data), s.Offset+5)], err)
	case "pwrite":
		return open(os.O_WRONLY, func(file *os.File) (any, error) {
			_, err := file.WriteAt([]byte(s.Text), int64(s.Offset))
			return nil, err
		})
	case "truncate":
		return outcome(nil, os.Truncate(path, int64(s.Offset)))
	case "creat":
		return open(os.O_CREATE|os.O_EXCL|os.O_WRONLY, func(*os.File) (any, error) { return nil, nil })
	case "mkdir":
		return outcome(nil, os.Mkdir(path, 0o755))
	case "rmdir":
		return outcome(nil, syscall.Rmdir(path))
	case "unlink":
		return outcome(nil, syscall.Unlink(path))
	}
	return outcome(syscall.Rename(path, filepath.Join(root, s.To)) == nil, nil)
}

func TestTheMountBehavesLikeAFolder(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files, root := someFiles(r), t.TempDir()
		for path, text := range files {
			path = filepath.Join(root, path)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
				r.Fatal(err)
			}
		}
		w := branchtest.New(t, files)
		b := w.Branch(branch.Options{})
		for _, s := range someSteps(mountVerbs, 60).Draw(r, "steps") {
			if got, want := s.on(b), s.onDisk(root); got != want {
				r.Fatalf("%+v gave %s, and on disk %s", s, got, want)
			}
		}
		want := map[string]string{}
		err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var data []byte
				data, err = os.ReadFile(filepath.Join(root, path))
				want[path] = string(data)
			}
			return err
		})
		if conflicts := w.Commit(b); err != nil || conflicts != nil || !maps.Equal(w.Files(), want) {
			r.Fatalf("committed %q with conflicts %q, and the folder holds %q (%v)", w.Files(), conflicts, want, err)
		}
	})
}

// everything describes the head of a workspace.
func everything(w *branchtest.Workspace) string {
	b := w.Branch(branch.Options{})
	return fmt.Sprint(w.Files(), outcome(b.ContextList("")), outcome(b.CounterGet("a")), outcome(b.CounterGet("b")), outcome(b.Messages("box")))
}

// A race is one run's steps, with the commits of rivals between them.
type race struct {
	// The run is in live. Only the rivals are in twin, where the run can then be made alone.
	live, twin *branchtest.Workspace
	steps      []step
	saw        []string
}

// runRace makes the steps on a branch of live. Rivals that obey reservations give way to what the branch holds.
func runRace(t *testing.T, r *rapid.T, guard branch.Guard) (*race, *branch.Branch) {
	files := someFiles(r)
	c := &race{live: branchtest.New(t, files), twin: branchtest.New(t, files), steps: someSteps(allVerbs, 8).Draw(r, "steps")}
	if guard.Reserving || rapid.Bool().Draw(r, "advancing") {
		guard.Judge = c.live
	}
	b := c.live.Branch(branch.Options{Guard: guard})
	for _, s := range c.steps {
		c.saw = append(c.saw, s.on(b))
		if !rapid.Bool().Draw(r, "rival") {
			continue
		}
		steps := someSteps([]string{"Write", "Write", "Remove", "Rename", "Add", "Put", "Delete", "Send", "Receive"}, 2).Draw(r, "rival's steps")
		for _, w := range []*branchtest.Workspace{c.live, c.twin} {
			rival := w.Branch(branch.Options{})
			for _, s := range steps {
				s.on(rival)
			}
			w.CommitUnlessHeld(rival, c.live.Reserved())
		}
		c.live.Pass(time.Second)
	}
	return c, b
}

// Whatever happens around it, a run that commits saw and did exactly what it would have alone at that point.
func TestACommittedRunMightAsWellHaveRunAlone(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		token := rapid.Bool().Draw(r, "token")
		c, b := runRace(t, r, branch.Guard{Reserving: token, Token: token})
		if conflicts := c.live.Commit(b); conflicts != nil {
			if token {
				r.Fatalf("the token holder lost %q", conflicts)
			}
			return
		}
		alone := c.twin.Branch(branch.Options{})
		for i, s := range c.steps {
			if want := s.on(alone); c.saw[i] != want {
				r.Fatalf("%+v gave %s, and alone gives %s", s, c.saw[i], want)
			}
		}
		c.twin.Commit(alone)
		if got, want := everything(c.live), everything(c.twin); got != want {
			r.Fatalf("it left\n%s\nand alone leaves\n%s", got, want)
		}
	})
}

// A check that writes nothing changes neither what lands nor what the receipt says of it.
func TestAPassingCheckChangesNothing(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files, steps := someFiles(r), someSteps(allVerbs, 8).Draw(r, "steps")
		rival, looks := someSteps(typedVerbs, 2).Draw(r, "rival"), someSteps([]string{"stat", "ls", "pread", "Count", "Keys", "Messages"}, 6).Draw(r, "looks")
		var results [2]string
		for i := range results {
			w := branchtest.New(t, files)
			b, other := doAll(w.Branch(branch.Options{}), steps), doAll(w.Branch(branch.Options{}), rival)
			w.Commit(other)
			if i == 1 {
				_, err := b.Seal()
				must(t, err)
				if b, err = forCheck(t, w, b); err != nil {
					results[i] = "lost"
					continue
				}
				doAll(b, looks)
			}
			if results[i] = "lost"; w.Commit(b) == nil {
				results[i] = everything(w)
			}
		}
		if results[0] != results[1] {
			r.Fatalf("it left\n%s\nand with a check\n%s", results[0], results[1])
		}
	})
}

func doAll(b *branch.Branch, steps []step) *branch.Branch {
	for _, s := range steps {
		s.on(b)
	}
	return b
}

// An agent whose work can be done twice, and which redoes all of it in a repair, leaves what a fresh run would.
func TestRedoingEverythingInARepairIsAFreshRun(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files, steps := someFiles(r), someSteps([]string{"Read", "List", "Write", "Remove", "Get", "Keys", "Put", "Delete"}, 8).Draw(r, "steps")
		for i := range steps {
			steps[i].Path = (steps[i].Path + "/a/a")[:len("a/a/a")] // so that none is under another
		}
		rival := someSteps([]string{"Write", "Remove", "Rename", "Put", "Delete"}, 3).Draw(r, "rival")
		live, twin := branchtest.New(t, files), branchtest.New(t, files)
		b := doAll(live.Branch(branch.Options{}), steps)
		for _, w := range []*branchtest.Workspace{live, twin} {
			w.Commit(doAll(w.Branch(branch.Options{}), rival))
		}
		if live.Commit(b) != nil {
			if _, err := b.Repair(branch.Guard{Judge: live}); errors.Is(err, branch.ErrCannotRepair) {
				return
			} else if conflicts := live.Commit(doAll(b, steps)); err != nil || conflicts != nil {
				r.Fatalf("the repair gave %v, and lost %q", err, conflicts)
			}
		}
		twin.Commit(doAll(twin.Branch(branch.Options{}), steps))
		if got, want := everything(live), everything(twin); got != want {
			r.Fatalf("it left\n%s\nand a fresh run leaves\n%s", got, want)
		}
	})
}

// After a repair the branch shows the head and its own remaining changes, which is what it then commits.
func TestARepairedBranchShowsWhatItCommits(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c, b := runRace(t, r, branch.Guard{})
		if c.live.Commit(b) == nil {
			return
		}
		stale, err := b.Repair(branch.Guard{Judge: c.live})
		if errors.Is(err, branch.ErrCannotRepair) {
			return
		}
		if err != nil || len(stale) == 0 || len(b.Owed()) != len(stale) {
			r.Fatalf("the repair gave %+v, %v, and owes %q", stale, err, b.Owed())
		}
		looks := someSteps([]string{"Read", "Stat", "List", "Get", "Keys", "Count", "Messages"}, 30).Draw(r, "looks")
		var saw []string
		for _, s := range looks {
			saw = append(saw, s.on(b))
		}
		if conflicts := c.live.Commit(b); conflicts != nil {
			r.Fatalf("the repair lost %q with no rival", conflicts)
		}
		after := c.live.Branch(branch.Options{})
		for i, s := range looks {
			if want := s.on(after); saw[i] != want {
				r.Fatalf("%+v gave %s during the repair, and %s after its commit", s, saw[i], want)
			}
		}
	})
}
