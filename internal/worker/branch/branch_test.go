package branch_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const rules = `
[[merge]]
path = "NEWS"
rule = "append"
[[merge]]
path = "CHANGELOG.md"
rule = "changelog"
[[merge]]
path = "text"
rule = "lines"
[[merge]]
path = "*.lock"
rule = "keys"
format = "key=value"
[[merge]]
path = "easy.lock"
rule = "keys"
format = "key=value"
readers = "tolerate"
`

func workspace(t *testing.T) *branchtest.Workspace {
	w := branchtest.New(t, map[string]string{
		"n": "5\n", "dir/one": "1", "dir/two": "2", ".gitignore": "*.o\nbuild/\n", "kept.o": "tracked",
		"NEWS": "first\n", "text": "a\nb\nc\nd\ne\n", "deps.lock": "a=1\nm=1\n", "easy.lock": "a=1\n",
		"CHANGELOG.md": "# Changes\n\n- old\n",
	})
	w.Configure(&pb.Config{Policy: rules, Tenants: []*api.Tenant{{Name: "red"}, {Name: "blue"}}})
	return w
}

// A doing is something that an agent does.
type doing func(*branch.Branch) error

func all(doings ...doing) doing {
	return func(b *branch.Branch) (err error) {
		for _, do := range doings {
			err = errors.Join(err, do(b))
		}
		return err
	}
}

func write(path, text string) doing {
	return func(b *branch.Branch) error { return b.WriteFile(path, []byte(text)) }
}

func add(path, text string) doing {
	return func(b *branch.Branch) error { return b.Append(path, []byte(text)) }
}

func remove(path string) doing { return func(b *branch.Branch) error { return b.Remove(path) } }

func link(path string) doing {
	return func(b *branch.Branch) error {
		_, err := branch.FS{Branch: b}.Symlink(path, "elsewhere")
		return err
	}
}

func setEntry(path, key, value string) doing {
	return func(b *branch.Branch) error { return b.SetEntry(path, key, value) }
}

// look makes a call for its read alone.
func look(verb, path string) doing {
	return func(b *branch.Branch) error {
		step{Verb: verb, Path: path}.on(b)
		return nil
	}
}

// sed rewrites a file in the mount as `sed -i` does.
func sed(path, old, replacement string) doing {
	return func(b *branch.Branch) error {
		mount, p := branch.FS{Branch: b}, make([]byte, 100)
		n, err := mount.ReadAt(path, p, 0)
		_, created := mount.Create("sed.tmp", 0o644)
		return errors.Join(err, created,
			mount.WriteAt("sed.tmp", bytes.Replace(p[:n], []byte(old), []byte(replacement), 1), 0), mount.Rename("sed.tmp", path))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func land(t *testing.T, w *branchtest.Workspace, do doing) {
	t.Helper()
	b := w.Branch(branch.Options{})
	must(t, do(b))
	if conflicts := w.Commit(b); conflicts != nil {
		t.Fatalf("lost %q with no rival", conflicts)
	}
}

func TestWhatConflicts(t *testing.T) {
	entry := func(key string) doing {
		return func(b *branch.Branch) error {
			_, _, err := b.Entry("deps.lock", key)
			return err
		}
	}
	for _, c := range []struct {
		name          string
		ours, rival   doing
		loses         string
		path, content string // after both have committed
	}{
		{name: "equal rewrites", ours: write("n", "6\n"), rival: write("n", "6\n"), loses: "n"},
		{name: "a rewrite with the same bytes is a read", ours: write("n", "5\n"), rival: write("n", "6\n"), loses: "n"},
		{name: "and changes nothing", ours: look("Read", "n"), rival: write("n", "5\n")},
		{name: "a new file in a listed directory", ours: look("ls", "dir/*"), rival: write("dir/new", ""), loses: "dir/"},
		{name: "a rewrite in a listed directory", ours: look("ls", "dir/*"), rival: write("dir/one", "!")},
		{name: "a link in a listed file's place", ours: look("ls", "dir/*"), rival: all(remove("dir/one"), link("dir/one")), loses: "dir/"},
		{name: "a file where there was none", ours: look("stat", "new"), rival: write("new", ""), loses: "new"},
		{name: "a file over a new directory", ours: write("new/x", ""), rival: write("new", ""), loses: "new"},
		{name: "two files in one new directory", ours: write("new/x", ""), rival: write("new/y", "")},
		{name: "the last two files of a directory", ours: remove("dir/one"), rival: remove("dir/two")},
		{name: "a temporary file", ours: look("ls", "dir/*"), rival: all(write("dir/tmp", ""), remove("dir/tmp"))},

		{name: "appends", ours: add("NEWS", "ours\n"), rival: add("NEWS", "rival\n"), path: "NEWS", content: "first\nrival\nours\n"},
		{name: "appends to a changelog", ours: add("CHANGELOG.md", "- ours\n"), rival: add("CHANGELOG.md", "- rival\n"),
			path: "CHANGELOG.md", content: "# Changes\n\n- old\n- rival\n- ours\n"},
		{name: "an append after a replacement", ours: add("NEWS", "ours\n"), rival: write("NEWS", "new\n"), loses: "NEWS"},
		{name: "an append after a typed read", ours: all(look("Read", "NEWS"), add("NEWS", "x")), rival: add("NEWS", "y"), loses: "NEWS"},
		{name: "an append with no rule", ours: add("n", "x"), rival: add("n", "y"), loses: "n"},
		{name: "an append under another rule", ours: add("text", "f\n"), rival: sed("text", "a", "A"), loses: "text"},
		{name: "a read of a merged file", ours: look("pread", "NEWS"), rival: add("NEWS", "y"), loses: "NEWS"},
		{name: "rewrites of distant lines", ours: sed("text", "a", "A"), rival: sed("text", "e", "E"), path: "text", content: "A\nb\nc\nd\nE\n"},
		{name: "rewrites of one line", ours: sed("text", "a", "A"), rival: sed("text", "a", "A"), loses: "text"},
		{name: "different keys", ours: setEntry("deps.lock", "z", "9"), rival: sed("deps.lock", "a=1", "a=2"), path: "deps.lock", content: "a=2\nm=1\nz=9\n"},
		{name: "a key set to what it was", ours: setEntry("easy.lock", "a", "1"), rival: setEntry("easy.lock", "a", "2"), loses: "easy.lock"},
		{name: "an entry that was read", ours: entry("a"), rival: setEntry("deps.lock", "a", "2"), loses: "deps.lock"},
		{name: "another entry", ours: entry("m"), rival: setEntry("deps.lock", "a", "2")},
		{name: "a tolerant reader", ours: look("pread", "easy.lock"), rival: setEntry("easy.lock", "a", "2")},
		{name: "a tolerant reader and a replacement", ours: look("pread", "easy.lock"), rival: write("easy.lock", "a=2\n"), loses: "easy.lock"},

		{name: "a receive and a send", ours: look("Receive", ""), rival: look("Send", "")},
		{name: "two receives", ours: look("Receive", ""), rival: look("Receive", ""), loses: "mailbox:/box"},
		{name: "increments", ours: look("Add", "a"), rival: look("Add", "a")},
		{name: "a counter that was read", ours: look("Count", "a"), rival: look("Add", "a"), loses: "counter:a"},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := workspace(t)
			land(t, w, look("Send", ""))
			b := w.Branch(branch.Options{})
			must(t, c.ours(b))
			land(t, w, c.rival)
			if lost := strings.Join(w.Commit(b), " "); lost != c.loses {
				t.Fatalf("lost %q, want %q", lost, c.loses)
			}
			if got := w.Files()[c.path]; got != c.content {
				t.Fatalf("%s holds %q, want %q", c.path, got, c.content)
			}
		})
	}
}

func TestEffectsNameWhatWasMergedExcusedAndIgnored(t *testing.T) {
	b := workspace(t).Branch(branch.Options{})
	must(t, all(sed("text", "a", "A"), add("NEWS", "x"), look("stat", "easy.lock"),
		write("main.o", "x"), write("build/deep/out", "x"), write(".git/HEAD", "x"), write("kept.o", "changed"))(b))
	effects, err := b.Seal()
	must(t, err)
	var changed []string
	for _, m := range effects.Mutations {
		changed = append(changed, m.Key)
	}
	got := strings.Join(slices.Concat(changed, []string{"|"}, effects.Merged, []string{"|"}, effects.Excused), " ")
	if want := "text NEWS kept.o | text NEWS | text easy.lock"; got != want || effects.Ignored.Files != 3 {
		t.Fatalf("got %q and %d ignored, want %q and 3", got, effects.Ignored.Files, want)
	}
	if err := b.WriteFile("n", nil); !errors.Is(err, syscall.ESTALE) {
		t.Fatalf("a write after the seal gave %v", err)
	}
}

func TestTheTimeChangesWithTheContent(t *testing.T) {
	w := workspace(t)
	mtime := func() time.Time {
		w.Pass(10 * time.Millisecond)
		info, err := w.Branch(branch.Options{}).Stat("n")
		must(t, err)
		return time.Unix(0, info.MtimeNs)
	}
	before := mtime()
	land(t, w, all(write("n", "6\n"), func(b *branch.Branch) error { return branch.FS{Branch: b}.SetMtime("n", before.UnixNano()) }))
	if after := mtime(); !after.After(before) {
		t.Fatalf("a rewrite of the same size moved the time from %v to %v", before, after)
	}
}

func TestLargeFilesSpillAndComeBack(t *testing.T) {
	w, random := workspace(t), rand.NewChaCha8([32]byte{})
	b := w.Branch(branch.Options{})
	mount, want := branch.FS{Branch: b}, []byte("5\n")
	for range 200 {
		offset, p := int(random.Uint64()%(600<<10)), make([]byte, random.Uint64()%(150<<10))
		_, _ = random.Read(p)
		if len(p)%4 == 0 {
			must(t, mount.Truncate("n", int64(offset)))
			want = append(want, make([]byte, offset)...)[:offset]
			continue
		}
		must(t, mount.WriteAt("n", p, int64(offset)))
		want = append(want, make([]byte, max(0, offset+len(p)-len(want)))...)
		copy(want[offset:], p)
	}
	if w.Commit(b); w.Files()["n"] != string(want) {
		t.Fatal("the committed bytes are not the written ones")
	}
}

func TestScratchSpaceIsBoundedAndComesBack(t *testing.T) {
	mount := branch.FS{Branch: workspace(t).Branch(branch.Options{Tenant: &api.Tenant{ScratchBytes: 1 << 20}})}
	must(t, mount.Truncate("n", 900<<10))
	handle, err := mount.Open("n")
	must(t, errors.Join(err, mount.Remove("n"), handle.WriteAt([]byte("still open"), 900<<10)))
	if err := mount.Truncate("text", 900<<10); branch.Errno(err) != syscall.ENOSPC {
		t.Fatalf("writing past the limit gave %v", err)
	}
	handle.Close()
	must(t, mount.Truncate("text", 900<<10))
	if err := mount.WriteAt("text", []byte("x"), math.MaxInt64); branch.Errno(err) != syscall.EFBIG {
		t.Fatalf("a write at the largest offset gave %v", err)
	}
}

func TestCountersDoNotOverflow(t *testing.T) {
	w := workspace(t)
	most := func(b *branch.Branch) error { return b.CounterAdd("c", math.MaxInt64) }
	land(t, w, all(most, most))
	if got := outcome(w.Branch(branch.Options{}).CounterGet("c")); got != `"18446744073709551614"` {
		t.Fatalf("the counter is %s", got)
	}
}

func TestPermissions(t *testing.T) {
	w := workspace(t)
	land(t, w, write("dir/sub/x", ""))
	operator := w.Branch(branch.Options{Operator: true})
	must(t, errors.Join(operator.ContextPut("private/blue/k", nil), operator.ContextPut("shared", nil)))
	w.Commit(operator)

	// They bind a branch that began before they were set.
	b := w.Branch(branch.Options{Tenant: &api.Tenant{Name: "red"}})
	w.Configure(&pb.Config{Policy: rules, Tenants: []*api.Tenant{{Name: "red", ReadPrefixes: []string{"dir/sub/", "n"}, WritePrefixes: []string{"out"}}, {Name: "blue"}}})
	denied := syscall.EACCES.Error()
	for _, c := range []struct{ got, want string }{
		{outcome(b.List("")), `"[{dir true} {n false}]"`},
		{outcome(b.List("dir")), `"[{sub true}]"`},
		{outcome(b.ReadFile("dir/one")), denied},
		{outcome(b.Stat("name-that-starts-like-n")), denied},
		{outcome(nil, b.Rename("dir", "out/dir")), denied},
		{outcome(b.ReadFile("../n")), syscall.EINVAL.Error()},
		{outcome(b.ContextList("")), `"[{shared []}]"`},
		{outcome(both(b.ContextGet("private/blue/k"))), denied},
		{outcome(nil, b.ContextPut("private/blue/k", nil)), denied},
		{outcome(b.Messages("blue/inbox")), denied},
		{outcome(nil, errors.Join(b.Send("blue/inbox", nil), b.WriteFile("out/ok", nil), b.WriteFile("n", nil))), `"<nil>"`},
	} {
		if c.got != c.want {
			t.Errorf("got %s, want %s", c.got, c.want)
		}
	}
	if _, err := b.Seal(); !errors.Is(err, branch.ErrForbidden) || !strings.Contains(err.Error(), `"n"`) {
		t.Fatalf("sealing a write outside the prefixes gave %v", err)
	}
}

func TestTheReadQuotaNamesTheReader(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{MaxReads: 2, Guard: branch.Guard{Judge: w, Reserving: true}})
	mount := branch.FS{Branch: b, Program: func() string { return "grep" }}
	must(t, all(look("stat", "n"), look("stat", "dir/one"), look("stat", "n"))(b))
	if _, err := mount.Stat("dir/two"); branch.Errno(err) != syscall.EDQUOT || !strings.Contains(w.Failure().Error(), `"grep" read "dir/two"`) {
		t.Fatalf("got %v, and the failure %v", err, w.Failure())
	}
	if _, err := b.Seal(); !errors.Is(err, branch.ErrReadQuota) || slices.Contains(w.Reserved(), keys.File("dir/two")) {
		t.Fatalf("the refused read was reserved, or the branch sealed: %v", err)
	}
}

func TestTheSnapshotAdvancesOnlyPastWhatWasNotServed(t *testing.T) {
	for _, c := range []struct {
		name    string
		earlier doing
		sees    string
	}{
		{"an unchanged read", look("Read", "dir/one"), `"[54]"`},
		{"an excused read that changed", all(look("pread", "NEWS"), add("NEWS", "ours\n")), `"[53 10]"`},
		{"a read that changed", look("Read", "NEWS"), syscall.ESTALE.Error()},
	} {
		w := workspace(t)
		b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
		must(t, c.earlier(b))
		land(t, w, all(write("n", "6"), add("NEWS", "rival\n")))
		w.Pass(time.Second)
		if got := outcome(b.ReadFile("n")); got != c.sees {
			t.Errorf("after %s, a late read gave %s, want %s", c.name, got, c.sees)
		}
	}
}

func TestALateReadAsksTheSequencerOnlyIfItsKeyHasChanged(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	fork := b.Version()
	land(t, w, all(write("n", "6"), func(b *branch.Branch) error { return b.ContextPut("changed", []byte("new")) }))
	w.Pass(time.Second)
	must(t, look("Read", "dir/one")(b))
	if _, found, err := b.ContextGet("unchanged"); found || err != nil || b.Version() != fork {
		t.Fatalf("unchanged keys moved it from %d to %d, or gave %v, %v", fork, b.Version(), found, err)
	}
	if value, _, err := b.ContextGet("changed"); string(value) != "new" {
		t.Fatalf("a changed key gave %q, %v", value, err)
	}
	land(t, w, all(write("dir/one", "rival"), func(b *branch.Branch) error { return b.ContextPut("unchanged", nil) }))
	if conflicts := w.Commit(b); len(conflicts) != 2 {
		t.Errorf("of its two reads, it lost %q", conflicts)
	}
}

func TestARepairKeepsWhatIsNotStale(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, all(write("n", "6\n"), write("dir/one", "ours"), add("NEWS", "ours\n"), sed("text", "a", "A"), setEntry("deps.lock", "a", "2"))(b))
	land(t, w, all(write("n", "7\n"), add("NEWS", "rival\n"), sed("text", "e", "E"), setEntry("deps.lock", "a", "3")))
	w.Commit(b)

	stale, err := b.Repair(branch.Guard{Judge: w})
	must(t, err)
	if len(stale) != 2 || stale[0].Version != 2 || !strings.Contains(stale[0].Diff, "-5\n+7\n") || !slices.Equal(b.Owed(), []string{"deps.lock", "n"}) {
		t.Fatalf("stale: %+v, owed: %q", stale, b.Owed())
	}
	must(t, all(write("n", "8\n"), look("stat", "deps.lock"))(b))
	if owed := b.Owed(); len(owed) > 0 {
		t.Fatalf("still owes %q", owed)
	}
	want := w.Files()
	maps.Copy(want, map[string]string{"n": "8\n", "dir/one": "ours", "NEWS": "first\nrival\nours\n", "text": "A\nb\nc\nd\nE\n"})
	if conflicts := w.Commit(b); conflicts != nil || !maps.Equal(w.Files(), want) {
		t.Fatalf("lost %q, or left %q", conflicts, w.Files())
	}
}

// Comparing bytes would carry each of these edits over, and commit something that the agent did not ask for.
func TestARepairDoesNotCarryATypedEditPastWhatItRestsOn(t *testing.T) {
	setLine := func(number int) doing {
		return func(b *branch.Branch) error { return b.SetLine("text", number, "set") }
	}
	for _, c := range []struct {
		ours, rival doing
		owed        []string
	}{
		{setEntry("deps.lock", "a", "1"), setEntry("deps.lock", "a", "2"), []string{"deps.lock"}},
		{setLine(4), sed("text", "a\n", "new\na\n"), []string{"text"}},
		{all(setLine(4), look("Read", "n")), all(setLine(0), write("n", "")), []string{"n"}},
	} {
		w := workspace(t)
		b := w.Branch(branch.Options{})
		must(t, c.ours(b))
		land(t, w, c.rival)
		w.Commit(b)
		if _, err := b.Repair(branch.Guard{Judge: w}); err != nil || !slices.Equal(b.Owed(), c.owed) {
			t.Errorf("the repair gave %v and owes %q, want %q", err, b.Owed(), c.owed)
		}
	}
}

func TestAnEditListsTheEntriesThatItRead(t *testing.T) {
	b := workspace(t).Branch(branch.Options{})
	must(t, setEntry("deps.lock", "a", "2")(b))
	effects, err := b.Seal()
	if must(t, err); !slices.Contains(effects.Reads, keys.Entry("deps.lock", "a")) {
		t.Fatalf("the reads are %x", effects.Reads)
	}
}

func TestSeeingOnesOwnChangeIsAnExcusedRead(t *testing.T) {
	b := workspace(t).Branch(branch.Options{})
	must(t, add("NEWS", "ours\n")(b))
	_, _, err := b.ChangedFile("NEWS")
	must(t, err)
	effects, err := b.Seal()
	if must(t, err); !slices.Equal(effects.Excused, []string{"NEWS"}) {
		t.Fatalf("it excuses %q", effects.Excused)
	}
}

func TestGlob(t *testing.T) {
	w := branchtest.New(t, map[string]string{"go.mod": "", "a/go.mod": "", "a/b/c.go": "", "ab": ""})
	for pattern, want := range map[string]string{
		"go.mod": "go.mod", "./a/": "a/b/c.go a/go.mod", "**/go.mod": "a/go.mod go.mod", "*/*.mod": "a/go.mod",
		"a*": "a/b/c.go a/go.mod ab", "a/**/*.go": "a/b/c.go", ".": "a/b/c.go a/go.mod ab go.mod", "none/*": "",
	} {
		matches, err := w.Branch(branch.Options{}).Glob(pattern)
		var paths []string
		for _, match := range matches {
			paths = append(paths, match.Path)
		}
		if got := strings.Join(paths, " "); got != want || err != nil {
			t.Errorf("%q matches %q (%v), want %q", pattern, got, err, want)
		}
	}
}

func TestALargeDoomedAttemptIsStoppedOnlyOnceItFindsNoNewKeys(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	must(t, look("Read", "n")(b))
	for i := range 128 {
		must(t, write(fmt.Sprint("new", i), "")(b))
	}
	land(t, w, write("n", "6"))
	w.Pass(time.Second)
	must(t, look("Read", "dir/one")(b))
	b.Check()
	must(t, look("Read", "dir/one")(b))
	b.Check()
	if _, err := b.ReadFile("dir/one"); !errors.Is(err, syscall.ESTALE) {
		t.Fatalf("an attempt that had settled went on, and got %v", err)
	}
}

func TestALargeDoomedAttemptThatIsThinkingIsStoppedAtOnce(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	must(t, look("Read", "n")(b))
	for i := range 128 {
		must(t, write(fmt.Sprint("new", i), "")(b))
	}
	land(t, w, write("n", "6"))
	w.Pass(time.Second)
	b.Check()
	if _, err := b.ReadFile("n"); !errors.Is(err, syscall.ESTALE) {
		t.Fatalf("it went on, and got %v", err)
	}
}
