package seen_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// compileModules writes some sources, and bytecode that is current, stale, of another kind or orphaned.
func compileModules(t *testing.T, c *branch.Checkout, seed uint64) (all []string) {
	t.Helper()
	random, files := rand.New(rand.NewPCG(seed, 0)), branch.FS{Branch: c.Branch()}
	for _, dir := range []string{"__pycache__", "env", "env/__pycache__"} {
		_, err := files.Mkdir(dir)
		must(t, err)
	}
	for _, module := range []string{"committed", "new", "env/a", "env/b"} {
		if module != "committed" && random.IntN(5) > 0 {
			must(t, files.Branch.WriteFile(module+".py", []byte("pass")))
		}
		info, _ := files.Stat(module + ".py") // it may be missing
		flags, seconds := uint32(0), uint32(info.MtimeNs/1e9)
		if kind := random.IntN(4); kind < 2 {
			flags, seconds = uint32(kind), 7
		}
		code := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte("MAGI"), flags), seconds)
		code = append(code, strings.Repeat("size", 1+random.IntN(2)*large/4)...)
		name := path.Join(path.Dir(module), "__pycache__", path.Base(module)+".cpython-311.pyc")
		_, err := files.Create(name, 0o644)
		must(t, errors.Join(err, files.WriteAt(name, code, 0)))
		all = append(all, name)
	}
	return all
}

// currentHeader returns the flags and the time with which Python would use some bytecode, or nil if it has no source.
func currentHeader(c *branch.Checkout, name string) []byte {
	files := branch.FS{Branch: c.Branch()}
	source := path.Join(name, "../..", strings.Replace(path.Base(name), ".cpython-311.pyc", ".py", 1))
	info, err := files.Stat(source)
	if err != nil {
		return nil
	}
	return binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(files.ShownTime(source, info.MtimeNs)/1e9))
}

func TestBytecodeIsCurrentIfItWasAfterItsStep(t *testing.T) {
	for seed := range uint64(50) {
		w := branchtest.New(t, map[string]string{"committed.py": "pass"})
		w.Pass(101*time.Millisecond + time.Microsecond) // the source is just past a second, and another commit puts it before that
		first := checkOutWith(t, w, branch.Options{})
		first.Observe()
		names := compileModules(t, first, seed)
		record, err := seen.Take(first)
		must(t, err)
		var saved bytes.Buffer
		must(t, record.SaveWrites(first, &saved))
		w.Pass(time.Hour + time.Second/2)
		rival := w.Branch(branch.Options{})
		must(t, rival.WriteFile("other", nil))
		w.Commit(rival)
		warm := checkOutWith(t, w, branch.Options{})
		must(t, record.Redo(warm, reopen(&saved)))
		for _, name := range names {
			got, err := warm.Branch().ReadFile(name)
			must(t, err)
			want, err := first.Branch().ReadFile(name)
			must(t, err)
			if bytes.Equal(want[4:12], currentHeader(first, name)) {
				copy(want[4:], currentHeader(warm, name))
			}
			part := make([]byte, 3)
			_, err = branch.FS{Branch: warm.Branch()}.ReadAt(name, part, int64(seed%13))
			if must(t, err); !bytes.Equal(got, want) || !bytes.HasPrefix(want[seed%13:], part) {
				t.Fatalf("seed %d: %s begins %x after the record, and %x after the step", seed, name, got[:16], want[:16])
			}
		}
	}
}
