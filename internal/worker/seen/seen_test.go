package seen_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

var paths = []string{"a", "b", "d", "d/a", "d/b", "d/e", "d/e/a", "n", "n/a", "n/e", "n/e/a", "x.o"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func workspace(t *testing.T) *branchtest.Workspace {
	return branchtest.New(t, map[string]string{".gitignore": "*.o\n", "a": "1", "d/a": "2", "d/e/a": "1"})
}

// act makes some calls, and returns all that it was told. What it writes depends on that.
func act(b *branch.Branch, seed uint64, calls int) string {
	random, files, told := rand.New(rand.NewPCG(seed, 0)), branch.FS{Branch: b}, &strings.Builder{}
	// A program goes down to a path, as the kernel does.
	reach := func() (string, bool) {
		path := paths[random.IntN(len(paths))]
		for i := range path {
			if path[i] == '/' {
				if info, _ := files.Stat(path[:i]); info.Mode&agent.ModeType != agent.ModeDir {
					return path, false
				}
			}
		}
		return path, true
	}
	for range calls {
		path, reached := reach()
		other, reachedOther := reach()
		var got any
		var err error
		switch call := random.IntN(13); {
		case call == 0:
			err = b.WriteFile(path, fmt.Append(nil, told.Len()%3))
		case call == 1:
			got, err = b.ReadFile(path)
		case call == 2:
			got, err = files.List("")
		case !reached:
			got = "no way"
		case call == 3:
			info, statErr := files.Stat(path)
			got, err = fmt.Sprint(info.Mode, info.Size), statErr
		case call == 4:
			got, err = files.List(path)
		case call == 5:
			_, err = files.Mkdir(path)
		case call == 6:
			_, err = files.Create(path, 0o640)
		case call == 7:
			_, err = files.Symlink(path, other)
		case call == 8:
			err = files.Remove(path)
		case call == 9:
			err = files.Rmdir(path)
		case call == 10:
			err = files.Chmod(path, 0o755)
		case call == 11:
			err = b.Append(path, []byte("+"))
		case reachedOther:
			err = files.Rename(path, other)
		}
		fmt.Fprintln(told, path, got, branch.Errno(err))
	}
	return told.String()
}

// checkOut returns the checkout of a seeded change.
func checkOut(t *testing.T, w *branchtest.Workspace, seed uint64) *branch.Checkout {
	t.Helper()
	run := w.Branch(branch.Options{})
	act(run, seed, 3)
	return checkOutRun(t, w, run)
}

func describe(b *branch.Branch, dir string) (all string) {
	entries, _ := branch.FS{Branch: b}.List(dir)
	for _, e := range entries {
		path := strings.TrimPrefix(dir+"/"+e.Name, "/")
		info, _ := branch.FS{Branch: b}.Stat(path)
		content, _ := b.ReadFile(path)
		all += fmt.Sprintf("%s %o %q\n", path, info.Mode, content) + describe(b, path)
	}
	return all
}

func TestARecordStandsForItsStep(t *testing.T) {
	const rounds = 6000
	held, landedBeside := 0, 0
	for seed := range uint64(rounds) {
		step, calls := seed<<8, 1+int(seed%8)
		first := checkOut(t, workspace(t), step+1)
		first.Observe()
		told := act(first.Branch(), step, calls)
		record, err := seen.Take(first)
		must(t, err)
		if !record.CanRedo() {
			continue
		}
		var saved bytes.Buffer
		must(t, record.SaveWrites(first, &saved))

		// Another run, on a trunk that has moved.
		w := workspace(t)
		trunk := w.Branch(branch.Options{})
		act(trunk, step+2, 2)
		w.Commit(trunk)
		warm, cold := checkOut(t, w, step+3), checkOut(t, w, step+3)
		holds, _, err := record.HoldsOn(warm)
		must(t, err)
		if again, _, _ := record.HoldsOn(checkOut(t, workspace(t), step+1)); !again {
			t.Fatalf("seed %d: the record does not hold on the same tree:\n%s", seed, told)
		} else if !holds {
			continue
		}
		held++
		if now := act(cold.Branch(), step, calls); now != told {
			t.Fatalf("seed %d: the record holds, but the step was told\n%sand is now told\n%s", seed, told, now)
		}
		if err := record.Redo(warm, reopen(&saved)); err != nil {
			t.Fatalf("seed %d: %v, after\n%s", seed, err, told)
		}
		if seed%2 == 0 {
			if got, want := describe(warm.Branch(), "")+landing(t, warm), describe(cold.Branch(), "")+landing(t, cold); got != want {
				t.Fatalf("seed %d: after\n%sthe record left\n%sand the step\n%s", seed, told, got, want)
			}
			continue
		}
		// If it lands after a rival, the step would have been told the same there.
		rival := w.Branch(branch.Options{})
		act(rival, step+4, 2)
		before := w.Files()
		w.Commit(rival)
		moved, latest := !maps.Equal(before, w.Files()), checkOut(t, w, step+3)
		if len(w.Commit(warm.Branch())) == 0 && moved {
			landedBeside++
			if now := act(latest.Branch(), step, calls); now != told {
				t.Fatalf("seed %d: it landed on a record of\n%swhere the step is told\n%s", seed, told, now)
			}
		}
	}
	if held < rounds/4 || held > rounds*9/10 || landedBeside < rounds/100 {
		t.Errorf("of %d records, %d held, and %d landed after a rival", rounds, held, landedBeside)
	}
}

func TestAStepThatUsesMoreThanFilesHasNoRecord(t *testing.T) {
	for name, step := range map[string]func(*branch.Checkout) error{
		"counter": func(c *branch.Checkout) error { return c.Branch().CounterAdd("n", 1) },
		"context": func(c *branch.Checkout) error { _, _, err := c.Branch().ContextGet("k"); return err },
		"mailbox": func(c *branch.Checkout) error { _, _, err := c.Branch().Receive("m"); return err },
		"history": func(c *branch.Checkout) error { c.SeeHistory(); return nil },
	} {
		checkout := checkOut(t, workspace(t), 1)
		checkout.Observe()
		must(t, step(checkout))
		if record, err := seen.Take(checkout); record != nil || err != nil {
			t.Errorf("%s: got a record, or %v", name, err)
		}
	}
}

// A step that a hostile change has led to read a great deal must not use up the quota of checks that lack that change.
func TestAComparisonStopsAtTheFirstDifference(t *testing.T) {
	hostile := checkOut(t, branchtest.New(t, map[string]string{"script": "flood"}), 0)
	hostile.Observe()
	_, err := hostile.Branch().ReadFile("script")
	must(t, err)
	for n := range 1000 {
		_, _ = hostile.Branch().Stat(fmt.Sprint("missing", n))
	}
	record, err := seen.Take(hostile)
	must(t, err)
	other := checkOut(t, branchtest.New(t, map[string]string{"script": "rest"}), 0)
	_, _, before := other.Branch().Served(-1)
	holds, _, err := record.HoldsOn(other)
	must(t, err)
	if _, _, after := other.Branch().Served(-1); holds || after != before+1 {
		t.Errorf("it holds: %v, after %d reads", holds, after-before)
	}
}
