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

func TestBytecodeIsAsIfItsStepHadJustRun(t *testing.T) {
	for seed := range uint64(50) {
		w := branchtest.New(t, map[string]string{"committed.py": "pass"})
		first := checkOutWith(t, w, branch.Options{})
		first.Observe()
		compileModules(t, first, seed)
		record, err := seen.Take(first)
		must(t, err)
		var saved bytes.Buffer
		must(t, record.SaveWrites(first, &saved))
		w.Pass(time.Hour + time.Second/2)
		warm, cold := checkOutWith(t, w, branch.Options{}), checkOutWith(t, w, branch.Options{})
		must(t, record.Redo(warm, reopen(&saved)))
		for _, name := range compileModules(t, cold, seed) {
			got, err := warm.Branch().ReadFile(name)
			must(t, err)
			want, err := cold.Branch().ReadFile(name)
			must(t, err)
			part := make([]byte, 3)
			_, err = branch.FS{Branch: warm.Branch()}.ReadAt(name, part, int64(seed%13))
			if must(t, err); !bytes.Equal(got, want) || !bytes.HasPrefix(want[seed%13:], part) {
				t.Fatalf("seed %d: %s begins %x after the record, and %x after the step", seed, name, got[:16], want[:16])
			}
		}
	}
}
