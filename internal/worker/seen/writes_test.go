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
	run := w.Branch(options)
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
		lines = append(lines, fmt.Sprintln(m.Key, m.Op, m.Mode))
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
func build(t *testing.T, c *branch.Checkout, seed uint64) {
	t.Helper()
	files := branch.FS{Branch: c.Branch()}
	for _, dir := range []string{"n", "n/e"} {
		_, err := files.Mkdir(dir)
		must(t, errors.Join(err, files.Branch.WriteFile(dir+"/a", []byte(dir))))
	}
	act(files.Branch, seed, int(seed%24))
}

func TestALastRecordLandsWhatAWholeOneDoes(t *testing.T) {
	const rounds = 1500
	ignores, spared, refused := []string{"n\n", "n/e/\n", "/n/*\n!/n/a\n", "a\n", "e\n", ""}, 0, 0
	checkOutUnder := func(ignore string) *branch.Checkout {
		return checkOutWith(t, branchtest.New(t, map[string]string{".gitignore": ignore, "a": "1", "d/a": "2", "d/e/a": "1"}), branch.Options{})
	}
	for seed := range uint64(rounds) {
		random := rand.New(rand.NewPCG(seed, 1))
		before, after := ignores[random.IntN(len(ignores))], ignores[random.IntN(len(ignores))]
		if random.IntN(2) == 0 {
			after = before
		}
		replay := func(take func(*branch.Checkout) (*seen.Record, error)) (bytesSaved int, landed string, err error) {
			early, later := checkOutUnder(before), checkOutUnder(after)
			early.Observe()
			build(t, early, seed)
			record, err := take(early)
			if must(t, err); record == nil {
				return 0, "", nil
			}
			var saved bytes.Buffer
			must(t, record.SaveWrites(early, &saved))
			if holds, _, err := record.HoldsOn(later); !holds {
				return 0, "", err
			} else if err := record.Redo(later, reopen(&saved)); err != nil {
				return 0, "", err
			}
			return saved.Len(), landing(t, later), nil
		}
		whole, want, err := replay(seen.Take)
		must(t, err)
		switch last, got, err := replay(seen.TakeLast); {
		case err != nil && before != after:
			refused++
		case err != nil || got != want:
			t.Fatalf("seed %d: from %q to %q, it lands\n%s(%v) in place of\n%s", seed, before, after, got, err, want)
		case last < whole:
			spared++
		}
	}
	if spared < rounds/5 || refused < rounds/20 {
		t.Errorf("of %d records, %d left a folder out, and %d were refused", rounds, spared, refused)
	}
}

func TestALastRecordLosesNoFileThatWasMovedIntoScratch(t *testing.T) {
	files := map[string]string{".gitignore": "taken/\n", "a": "only copy"}
	early, atTurn := checkOutWith(t, branchtest.New(t, files), branch.Options{}), checkOutWith(t, branchtest.New(t, files), branch.Options{})
	early.Observe()
	_, err := branch.FS{Branch: early.Branch()}.Mkdir("taken")
	must(t, errors.Join(err, early.Branch().Rename("a", "taken/a")))
	record, err := seen.TakeLast(early)
	if must(t, err); record == nil {
		return
	}
	var saved bytes.Buffer
	must(t, record.SaveWrites(early, &saved))
	if record.Redo(atTurn, reopen(&saved)) != nil {
		return
	} else if got, want := landing(t, atTurn), landing(t, early); got != want {
		t.Errorf("the record lands\n%sand the check\n%s", got, want)
	}
}

func TestARecordKeepsTheDatesThatItsStepGave(t *testing.T) {
	const past, future = 1e9, 1 << 62
	w := branchtest.New(t, map[string]string{"a": "a", "b": "b"})
	cold, warm := checkOutWith(t, w, branch.Options{}), checkOutWith(t, w, branch.Options{})
	cold.Observe()
	files := branch.FS{Branch: cold.Branch()}
	must(t, errors.Join(files.SetMtime("a", past), files.SetMtime("b", future)))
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

func TestOnlyALastRecordMayHaveACopiedTime(t *testing.T) {
	for isLast, take := range map[bool]func(*branch.Checkout) (*seen.Record, error){false: seen.Take, true: seen.TakeLast} {
		c := checkOutWith(t, branchtest.New(t, map[string]string{"a": "a", "b": "b"}), branch.Options{})
		c.Observe()
		files := branch.FS{Branch: c.Branch()}
		info, err := files.Stat("a")
		must(t, errors.Join(err, files.SetMtime("b", info.MtimeNs)))
		if record, err := take(c); (record != nil) != isLast || err != nil {
			t.Errorf("last: %v, has a record: %v (%v)", isLast, record != nil, err)
		}
	}
}
