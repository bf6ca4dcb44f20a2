package branch_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

func listContext(prefix string) doing {
	return func(b *branch.Branch) error {
		_, err := b.ContextList(prefix)
		return err
	}
}

func TestOnlyAProgramThatWasToldPays(t *testing.T) {
	putJob := func(b *branch.Branch) error { return b.ContextPut("jobs/open-1", nil) }
	for name, c := range map[string]struct{ ours, rival, beside, pays doing }{
		"a file":    {look("Read", "n"), write("n", "6\n"), look("Read", "text"), look("stat", "n")},
		"a listing": {look("ls", "dir/*"), write("dir/new", ""), look("stat", "dir/new"), look("ls", "dir/*")},
		"a directory that is gone": {
			look("Read", "dir/one"), all(remove("dir/one"), remove("dir/two")), look("Read", "n"), look("stat", "dir"),
		},
		"context keys": {
			all(listContext("jobs/open-"), listContext("jobs/done-")), putJob, listContext("jobs/done-"), listContext("jobs/o"),
		},
	} {
		w := workspace(t)
		b := w.Branch(branch.Options{})
		must(t, c.ours(b))
		land(t, w, c.rival)
		w.Commit(b)
		b.Withhold()
		_, err := b.Repair(branch.Guard{Judge: w})
		must(t, errors.Join(err, c.pays(b)))
		b.Told()
		if must(t, c.beside(b)); len(b.Owed()) == 0 {
			t.Errorf("%s was paid for by a look at something else, or before the report", name)
		}
		if must(t, c.pays(b)); len(b.Owed()) > 0 {
			t.Errorf("%s is still owed: %q", name, b.Owed())
		}
		if !b.Unheard() || len(b.Owed()) == 0 {
			t.Errorf("%s stays paid for, though the report did not arrive", name)
		}
	}
}

func TestARefreshWatchesAllUnderADirectoryThatWasMissing(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, look("stat", "a")(b))
	for _, path := range []string{"a/b/first", "a/b/second", "a/c/d/third", "a/c/d/fourth"} {
		land(t, w, write(path, ""))
		stale, err := b.Refresh(w)
		if must(t, err); !strings.Contains(fmt.Sprint(stale), path[strings.LastIndex(path, "/")+1:]) {
			t.Errorf("%s appeared, and the refresh said %v", path, stale)
		}
		saved := save(t, b)
		b = w.Branch(branch.Options{Resumes: true})
		must(t, b.Load(saved))
	}
}

// backedUp returns the branch of a run that starts from another's snapshot, after a backup has moved that to the head.
func backedUp(t *testing.T, w *branchtest.Workspace, from *branch.Branch) *branch.Branch {
	moved, b := w.Branch(branch.Options{Resumes: true}), w.Branch(branch.Options{Resumes: true})
	_, err := moved.Resume(save(t, from), nil, w)
	must(t, errors.Join(err, moved.OweStaleReads(w)))
	_, err = b.Resume(save(t, moved), nil, w)
	must(t, errors.Join(err, b.Inherit()))
	return b
}

func TestABackupKeepsWhatARefreshWould(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	count := func(b *branch.Branch) error {
		_, err := b.CounterGet("count")
		return errors.Join(err, b.CounterAdd("count", 1))
	}
	must(t, errors.Join(branch.FS{Branch: b}.Rename("dir", "moved"), write("n", "ours\x00")(b), count(b)))
	land(t, w, all(write("dir/three", "3"), write("n", "theirs\x00"), count))
	sees := func(b *branch.Branch, content, counter string) {
		t.Helper()
		got, _ := b.ReadFile("n")
		if value, _ := b.CounterGet("count"); string(got) != content || value != counter {
			t.Errorf("it sees %q and %s, want %q and %s", got, value, content, counter)
		}
	}
	refreshed, repaired := backedUp(t, w, b), backedUp(t, w, b)
	sees(refreshed, "ours\x00", "2")
	_, errRefresh := refreshed.Refresh(w)
	_, errRepair := repaired.Untold()
	must(t, errors.Join(errRefresh, errRepair))
	sees(refreshed, "theirs\x00", "2")
	sees(repaired, "theirs\x00", "1")
	if conflicts, files := w.Commit(refreshed), w.Files(); files["moved/one"] != "1" || files["dir/three"] != "3" {
		t.Errorf("it lost %q, and left %q", conflicts, files)
	}
}

// channelLocks is a workspace whose locks block in a way that synctest can see.
type channelLocks struct{ *branchtest.Workspace }

type channelLock chan struct{}

func (channelLocks) NewLock() sync.Locker { return make(channelLock, 1) }
func (l channelLock) Lock()               { l <- struct{}{} }
func (l channelLock) Unlock()             { <-l }

func TestACallWaitsForTheVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, loses := range []bool{false, true} {
			w := workspace(t)
			b := branch.New(t.Context(), channelLocks{w}, branch.Options{Version: 1})
			release := b.AwaitVerdict()
			w.Commit(b)
			answer := make(chan error, 1)
			go func() { answer <- b.WriteFile("late", nil) }()
			if synctest.Wait(); loses {
				b.Unseal(branch.Guard{})
			}
			release()
			if err := <-answer; (err == nil) != loses {
				t.Errorf("the commit lost: %v, and the call gave %v", loses, err)
			}
		}
	})
}
