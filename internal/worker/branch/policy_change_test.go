package branch_test

import (
	"testing"

	"github.com/branchyard/branchyard/internal/check/known"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// The policy changes after a stale snapshot has been loaded, and before its branch has moved to the head.
func TestAnEditDoesNotMergeUnderAWithdrawnRule(t *testing.T) {
	const others = "a=0\nb=0\nc=0\nd=0\ne=0\nf=0\ng=0\nh=0\n"
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	w := branchtest.New(t, map[string]string{"notes": "one", "settings": others})
	w.SetPolicy("[[merge]]\npath = 'settings'\nrule = 'lines'\n")
	founder := w.Branch(branch.Options{})
	_, err := founder.ReadFile("notes")
	must(err)
	must(founder.EditFile("settings", []byte("key=ours\n"+others)))
	saved, err := founder.Save(nil, func(int64) error { return nil })
	must(err)
	rival := w.Branch(branch.Options{})
	must(rival.WriteFile("notes", []byte("two")))
	w.Commit(rival)

	b := w.Branch(branch.Options{Resumes: true})
	_, err = b.Resume(saved, nil, w)
	must(err)
	_, _, err = b.Keep(func(int64) error { return nil }) // whatever works out the effects reads the policy
	must(err)
	w.SetPolicy("[[merge]]\npath = 'settings'\nrule = 'keys'\n")
	must(b.OweStaleReads(w))
	_, err = b.Refresh(w)
	must(err)

	rival = w.Branch(branch.Options{})
	must(rival.SetEntry("settings", "key", "theirs"))
	if conflicts := w.Commit(rival); len(conflicts) > 0 {
		t.Fatal(conflicts)
	}
	if conflicts := w.Commit(b); len(conflicts) == 0 {
		t.Errorf("two runs set one key, and both landed: %q", w.Files()["settings"])
	}
}

// A save makes the reads that the branch owes, as they first were. The repair might have read less.
func TestKnownASaveInARepairCanCostAConflict(t *testing.T) {
	conflictsOf := func(saves bool) []string {
		w := branchtest.New(t, map[string]string{"table": "a\nb\nc\nd\ne\n"})
		w.SetPolicy("[[merge]]\npath = 'table'\nrule = 'lines'\n")
		setLine := func(b *branch.Branch, line int) *branch.Branch {
			if err := b.SetLine("table", line, "set"); err != nil {
				t.Fatal(err)
			}
			return b
		}
		b := w.Branch(branch.Options{})
		_ = setLine(b, 2).SetLine("table", 99, "") // it fails, and so has read the whole file
		w.Commit(setLine(w.Branch(branch.Options{}), 1))
		w.Commit(b)
		_, err := b.Repair(branch.Guard{Judge: w})
		if saves && err == nil {
			_, err = b.Save([]string{""}, func(int64) error { return nil })
		}
		if err != nil {
			t.Fatal(err)
		}
		setLine(b, 4)
		w.Commit(setLine(w.Branch(branch.Options{}), 0))
		return w.Commit(b)
	}
	if conflicts := conflictsOf(false); len(conflicts) > 0 {
		t.Fatal(conflicts)
	}
	conflicts := conflictsOf(true)
	known.Issue(t, len(conflicts) == 0, "after a save, it loses", conflicts)
}
