package branch_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

func TestARefreshReportsEveryMergedChangeThatTheBranchHasPassed(t *testing.T) {
	for _, way := range []string{"repair", "snapshot", "backup"} {
		w := workspace(t)
		b := w.Branch(branch.Options{})
		must(t, sed("text", "a", "OURS")(b))
		for _, line := range [][2]string{{"e", "FIRST"}, {"FIRST", "SECOND"}} {
			if way != "snapshot" {
				must(t, look("Read", "n")(b))
			}
			land(t, w, all(sed("text", line[0], line[1]), write("n", line[1])))
			var err error
			switch saved := save(t, b); way {
			case "repair":
				w.Commit(b)
				_, err = b.Repair(branch.Guard{Judge: w})
			case "snapshot":
				b = w.Branch(branch.Options{Resumes: true})
				_, err = b.Resume(saved, nil, w)
			default:
				b = backedUp(t, w, b)
			}
			must(t, err)
		}
		var diff string
		stale, errFirst := b.Refresh(w)
		again, errAgain := b.Refresh(w)
		must(t, errors.Join(errFirst, errAgain))
		for _, item := range stale {
			if item.Path == "text" {
				diff += item.Diff
			}
		}
		if !strings.Contains(diff, "-e\n") || !strings.HasSuffix(diff, "+SECOND\n") || len(again) > 0 {
			t.Errorf("after a %s, refreshes reported %v and then %v", way, stale, again)
		}
	}
}

func TestARepairDropsAWriteMadeBeforeItsPathWasReported(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, look("Read", "n")(b))
	land(t, w, write("n", "10\n"))
	b = backedUp(t, w, b)
	must(t, write("n", "11\n")(b))
	stale, errUntold := b.Untold()
	content, err := b.ReadFile("n")
	if must(t, errors.Join(errUntold, err)); len(stale) != 1 || !stale[0].Dropped || string(content) != "10\n" {
		t.Errorf("the repair was told %v, and sees %q", stale, content)
	}
}
