package seen_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// savedFile counts the bytes that are read of it.
type savedFile struct {
	bytes  *bytes.Reader
	read   int
	closed bool
}

func reopen(saved *bytes.Buffer) *savedFile { return &savedFile{bytes: bytes.NewReader(saved.Bytes())} }

func (s *savedFile) ReadAt(p []byte, offset int64) (int, error) {
	if s.read += len(p); s.closed {
		return 0, os.ErrClosed
	}
	return s.bytes.ReadAt(p, offset)
}

func (s *savedFile) Close() error {
	s.closed = true
	return nil
}

func checkOutWith(t *testing.T, w *branchtest.Workspace, options branch.Options) *branch.Checkout {
	t.Helper()
	return checkOutRun(t, w, w.Branch(options))
}

func checkOutRun(t *testing.T, w *branchtest.Workspace, run *branch.Branch) *branch.Checkout {
	t.Helper()
	_, err := run.Seal()
	must(t, err)
	b, err := run.ForCheck(t.Context(), w, branch.Guard{Judge: w})
	must(t, err)
	t.Cleanup(b.Close)
	checkout, err := branch.NewCheckout(b)
	must(t, err)
	return checkout
}

// landing seals a checkout, and describes what it would commit and leave out.
func landing(t *testing.T, c *branch.Checkout) string {
	t.Helper()
	effects, err := c.Branch().Seal()
	must(t, err)
	var lines []string
	for _, m := range effects.Mutations {
		lines = append(lines, fmt.Sprintln(m.Key, m.Op, m.Mode, m.Creates, m.Age.GetBuilt(), m.Age.GetFillsTarget()))
	}
	for _, content := range effects.Contents {
		data := content.Data
		if content.Source != nil {
			data, err = io.ReadAll(io.NewSectionReader(content.Source, 0, int64(content.Mutation.Body.Size)))
			must(t, err)
		}
		lines = append(lines, fmt.Sprintf("%s %x\n", content.Mutation.Key, sha256.Sum256(data)))
	}
	slices.Sort(lines)
	return fmt.Sprintln(lines, effects.Ignored)
}

const large = 300 << 10 // more than a branch keeps in memory

var largeFiles = []string{"p", "q", "r.o", "s.o"}

func install(t *testing.T, c *branch.Checkout) {
	t.Helper()
	files, data := branch.FS{Branch: c.Branch()}, make([]byte, large)
	for i, path := range largeFiles[:3] {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data) // it cannot fail
		_, err := files.Create(path, 0o644)
		must(t, errors.Join(err, files.WriteAt(path, data, 0)))
	}
}

// useLargeFiles makes some calls, and returns all that it was told.
func useLargeFiles(c *branch.Checkout, seed uint64) (told string) {
	random, files := rand.New(rand.NewPCG(seed, 0)), branch.FS{Branch: c.Branch()}
	for range 8 {
		path, other := largeFiles[random.IntN(len(largeFiles))], largeFiles[random.IntN(len(largeFiles))]
		offset, data := large+random.Int64N(large)-large/32, make([]byte, random.IntN(9000))
		var err error
		switch call := random.IntN(9); call {
		case 0:
			err = files.WriteAt(path, []byte(told), offset)
		case 1:
			err = files.WriteAt(path, []byte(told), offset%large)
		case 2:
			err = files.Truncate(path, offset)
		case 3:
			err = files.Remove(path)
		case 4:
			_, err = files.Copy(path, other)
		case 5:
			err = files.Rename(path, other)
		case 6:
			err = files.Branch.Append(path, []byte("+"))
		default:
			_, err = files.ReadAt(path, data, offset%large)
		}
		told += fmt.Sprintf("%s %v %.4x\n", path, branch.Errno(err), sha256.Sum256(data))
	}
	for _, path := range largeFiles {
		content, _ := files.Branch.ReadFile(path)
		told += fmt.Sprintf("%s %.4x\n", path, sha256.Sum256(content))
	}
	return told
}

func TestLargeFilesAreNotCopiedAndActAsIfWritten(t *testing.T) {
	options := branch.Options{Tenant: &api.Tenant{Name: "team", ScratchBytes: large * 15 / 4}}
	first := checkOutWith(t, workspace(t), options)
	first.Observe()
	install(t, first)
	record, err := seen.Take(first)
	must(t, err)
	var written bytes.Buffer
	must(t, record.SaveWrites(first, &written))
	const rounds = 200
	full := 0
	for seed := range uint64(rounds) {
		warm, cold, saved := checkOutWith(t, workspace(t), options), checkOutWith(t, workspace(t), options), reopen(&written)
		install(t, cold)
		if must(t, record.Redo(warm, saved)); saved.read > 0 {
			t.Fatalf("%d bytes were read before a program asked", saved.read)
		}
		got, want := useLargeFiles(warm, seed)+landing(t, warm), useLargeFiles(cold, seed)+landing(t, cold)
		if got != want {
			t.Fatalf("seed %d: a check was told\n%safter the record, and\n%safter the step", seed, got, want)
		} else if strings.Contains(got, "no space") {
			full++
		}
		cold.Branch().Close()
		if warm.Branch().Close(); !saved.closed {
			t.Fatal("the saved bytes were left open")
		}
	}
	if full < rounds/10 || full > rounds*9/10 {
		t.Errorf("%d of %d checks met their limit", full, rounds)
	}
}

// build fills a folder, and then makes seeded calls, which may move files in and out of that.
func build(c *branch.Checkout, seed uint64) {
	files := branch.FS{Branch: c.Branch()}
	for _, dir := range []string{"n", "n/e"} {
		if _, err := files.Mkdir(dir); err == nil {
			_, _ = files.Create(dir+"/a", 0o644) // nothing is there
		}
	}
	act(files.Branch, seed, int(seed%8))
}

func TestACheckThatWasMadeAheadLandsWhatARealOneDoes(t *testing.T) {
	const rounds = 3000
	ignores, stood, refused := []string{"n\n", "n\n", "n\n*.o\n", "/n/*\n!/n/a\n", "a\n", "n/e/\n", ""}, 0, 0
	for seed := range uint64(rounds) {
		random := rand.New(rand.NewPCG(seed, 1))
		before, after := ignores[random.IntN(len(ignores))], ignores[random.IntN(len(ignores))]
		if random.IntN(2) == 0 {
			after = before
		}
		checkOutUnder := func(ignore string) *branch.Checkout {
			return checkOut(t, branchtest.New(t, map[string]string{".gitignore": ignore, "a": "1", "d/a": "2", "d/e/a": "1"}), seed<<8)
		}
		early, atTurn, cold := checkOutUnder(before), checkOutUnder(after), checkOutUnder(after)
		early.Observe()
		build(early, seed)
		record, err := seen.TakeLast(early)
		if must(t, err); record == nil {
			continue
		}
		holds, _, err := record.HoldsOn(atTurn)
		if must(t, err); !holds {
			refused++
			continue
		}
		stood++
		must(t, record.Redo(atTurn, nil))
		build(cold, seed)
		if got, want := landing(t, atTurn), landing(t, cold); got != want {
			t.Fatalf("seed %d: from %q to %q, it lands\n%sin place of\n%s", seed, before, after, got, want)
		}
	}
	if stood < rounds/10 || refused < rounds/20 {
		t.Errorf("of %d checks, %d stood for the real one, and %d were refused", rounds, stood, refused)
	}
}

func TestALastRecordLosesNoFileThatWasMovedIntoScratch(t *testing.T) {
	files := map[string]string{".gitignore": "taken/\n", "a": "only copy"}
	early := checkOutWith(t, branchtest.New(t, files), branch.Options{})
	early.Observe()
	_, err := branch.FS{Branch: early.Branch()}.Mkdir("taken")
	must(t, errors.Join(err, early.Branch().Rename("a", "taken/a")))
	if record, err := seen.TakeLast(early); record != nil || err != nil {
		t.Errorf("it has a record, or %v", err)
	}
}

func TestARecordHasTheFilesOfAFolderThatTheRunRemoved(t *testing.T) {
	w := branchtest.New(t, map[string]string{".gitignore": "", "a": "", "made/file": "old"})
	run := w.Branch(branch.Options{})
	must(t, errors.Join(branch.FS{Branch: run}.Remove("made/file"), branch.FS{Branch: run}.Rmdir("made")))
	c := checkOutRun(t, w, run)
	c.Observe()
	_, errDir := branch.FS{Branch: c.Branch()}.Mkdir("made")
	_, err := branch.FS{Branch: c.Branch()}.Create("made/file", 0o644)
	must(t, errors.Join(errDir, err, branch.FS{Branch: c.Branch()}.WriteAt("made/file", []byte("new"), 0)))
	if record, err := seen.Take(c); err != nil || record.CanRedo() && record.WrittenBytes() == 0 {
		t.Errorf("its record lacks the file, or %v", err)
	}
}

func TestARecordKeepsTheDatesThatItsStepGave(t *testing.T) {
	const past, future = 1e9, 1 << 62
	w := branchtest.New(t, nil)
	cold, warm := checkOutWith(t, w, branch.Options{}), checkOutWith(t, w, branch.Options{})
	cold.Observe()
	files := branch.FS{Branch: cold.Branch()}
	_, errA := files.Create("a", 0o644)
	_, errB := files.Create("b", 0o644)
	must(t, errors.Join(errA, errB, files.SetMtime("a", past), files.SetMtime("b", future)))
	record, err := seen.Take(cold)
	must(t, err)
	var saved bytes.Buffer
	must(t, record.SaveWrites(cold, &saved))
	must(t, record.Redo(warm, reopen(&saved)))
	for path, want := range map[string]int64{"a": past, "b": future} {
		if info, err := (branch.FS{Branch: warm.Branch()}).Stat(path); err != nil || info.MtimeNs != want {
			t.Errorf("%s has the time %d, and not %d (%v)", path, info.MtimeNs, want, err)
		}
	}
}

func TestOnlyAStepThatMakesNewFilesWithNewTimesCanBeRedone(t *testing.T) {
	for name, step := range map[string]func(branch.FS) error{
		"nothing":   func(branch.FS) error { return nil },
		"same mode": func(files branch.FS) error { return files.Chmod("a", 0o644) },
		"chmod":     func(files branch.FS) error { return files.Chmod("a", 0o755) },
		"touch":     func(files branch.FS) error { return files.Touch("a") },
		"write":     func(files branch.FS) error { return files.WriteAt("a", []byte("b"), 0) },
		"remove":    func(files branch.FS) error { return files.Remove("a") },
		"copied time": func(files branch.FS) error {
			info, err := files.Stat("a")
			return errors.Join(err, files.SetMtime("new", info.MtimeNs))
		},
	} {
		c := checkOutWith(t, branchtest.New(t, map[string]string{"a": "a"}), branch.Options{})
		c.Observe()
		_, err := branch.FS{Branch: c.Branch()}.Create("new", 0o644)
		must(t, errors.Join(err, step(branch.FS{Branch: c.Branch()})))
		if record, err := seen.Take(c); record.CanRedo() != (name == "nothing" || name == "same mode") || err != nil {
			t.Errorf("%s: it can be redone: %v (%v)", name, record.CanRedo(), err)
		}
	}
}

func TestFilesThatAStepGaveOneTimeKeepOne(t *testing.T) {
	w := branchtest.New(t, nil)
	cold, warm := checkOutWith(t, w, branch.Options{}), checkOutWith(t, w, branch.Options{})
	cold.Observe()
	files := branch.FS{Branch: cold.Branch()}
	_, errCopy := files.Create("copy", 0o644)
	source, err := files.Create("source", 0o644)
	must(t, errors.Join(errCopy, err, files.SetMtime("copy", source.MtimeNs)))
	record, err := seen.Take(cold)
	must(t, err)
	must(t, record.Redo(warm, nil))
	copied, errCopy := branch.FS{Branch: warm.Branch()}.Stat("copy")
	source, err = branch.FS{Branch: warm.Branch()}.Stat("source")
	if must(t, errors.Join(errCopy, err)); copied.MtimeNs != source.MtimeNs {
		t.Errorf("their times are %d and %d", copied.MtimeNs, source.MtimeNs)
	}
}
