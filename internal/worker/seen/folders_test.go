package seen_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

func TestAKeptStepsFoldersKeepTheirTimes(t *testing.T) {
	shown := func(c *branch.Checkout, path string) int64 {
		files := branch.FS{Branch: c.Branch()}
		info, err := files.Stat(path)
		must(t, err)
		return files.ShownTime(path, info.MtimeNs)
	}
	w := branchtest.New(t, map[string]string{"src/lock": "1"})
	checkOut := func() *branch.Checkout {
		run := w.Branch(branch.Options{})
		must(t, run.WriteFile("runs/file", nil))
		return checkOutRun(t, w, run)
	}
	first := checkOut()
	first.Observe()
	files := branch.FS{Branch: first.Branch()}
	for _, dir := range []string{"deps", "deps/lib"} {
		w.Pass(time.Second)
		_, err := files.Mkdir(dir)
		must(t, err)
	}
	for _, path := range []string{"deps/lib/a", "src/made", "deps/stamp"} {
		w.Pass(time.Second)
		shown(first, filepath.Dir(path))
		_, err := files.Create(path, 0o644)
		must(t, err)
	}
	record, err := seen.Take(first)
	must(t, err)
	var saved bytes.Buffer
	must(t, record.SaveWrites(first, &saved))
	w.Pass(time.Hour)
	warm := checkOut()
	if holds, _, err := record.HoldsOn(warm); !holds {
		t.Fatal("the record does not hold:", err)
	}
	must(t, record.Redo(warm, reopen(&saved)))
	for _, path := range []string{"", "src", "deps", "deps/lib", "deps/stamp"} {
		if got, want := shown(warm, path), shown(first, path); got != want {
			t.Errorf("%q is %v newer than the step left it", path, time.Duration(got-want))
		}
	}
	if shown(warm, "runs") >= shown(warm, "deps/lib") {
		t.Error("a folder that the run has changed is no older than the step's")
	}
	w.Pass(time.Second)
	must(t, warm.Branch().WriteFile("deps/lib/b", nil))
	if shown(warm, "deps/lib") <= shown(warm, "deps/stamp") {
		t.Error("a folder that the check has changed is no newer than the step's files")
	}
}
