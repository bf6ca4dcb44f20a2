package branch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

func timeOf(t *testing.T, b *branch.Branch, path string) int64 {
	t.Helper()
	info, err := branch.FS{Branch: b}.Stat(path)
	must(t, err)
	return info.MtimeNs
}

// inOrder looks at the paths in the order that they are given in, and wants their times to rise along want.
func inOrder(t *testing.T, b *branch.Branch, looks []string, want ...string) {
	t.Helper()
	for _, path := range looks {
		timeOf(t, b, path)
	}
	for i := 1; i < len(want); i++ {
		if lead := timeOf(t, b, want[i-1]) - timeOf(t, b, want[i]); lead >= 0 {
			t.Errorf("after a look at %v, %s is %d ns newer than %s", looks, want[i-1], lead, want[i])
		}
	}
}

func TestALaterChangeIsNewerThanAFileThatRanAhead(t *testing.T) {
	w := workspace(t)
	for n := range 10 {
		land(t, w, write("out", fmt.Sprint(n)))
	}
	land(t, w, write("src", "x"))
	for _, looks := range [][]string{nil, {"out"}, {"src"}, {"src", "out"}} {
		b := w.Branch(branch.Options{})
		inOrder(t, b, looks)
		must(t, b.WriteFile("own", nil))
		inOrder(t, b, nil, "out", "src", "own")
	}
}

func TestALoadedWriteKeepsItsPlaceAmongScratchFiles(t *testing.T) {
	w := workspace(t)
	w.Pass(time.Second)
	b := w.Branch(branch.Options{})
	must(t, b.WriteFile("before", nil))
	w.Pass(time.Second)
	scratch := w.Now().UnixNano()
	w.Pass(time.Second)
	must(t, b.WriteFile("after", nil))
	for range 3 {
		saved := save(t, b)
		w.Pass(time.Minute)
		b = w.Branch(branch.Options{Resumes: true})
		must(t, b.Load(saved))
		if before, after := timeOf(t, b, "before")-scratch, timeOf(t, b, "after")-scratch; before >= 0 || after <= 0 {
			t.Fatalf("the writes are %d and %d ns after a file that was made between them", before, after)
		}
	}
}

func TestASnapshotsScratchFilesMoveToThePresentWithItsWrites(t *testing.T) {
	w := workspace(t)
	b, scratch := w.Branch(branch.Options{}), &branch.ScratchTimes{}
	for _, path := range []string{"a", "b", "c"} {
		w.Pass(time.Second)
		scratch.Saved = append(scratch.Saved, w.Now().UnixNano())
		w.Pass(time.Second)
		must(t, b.WriteFile(path, nil))
	}
	saved := save(t, b)
	w.Pass(time.Minute)
	land(t, w, write("later", "1"))
	w.Pass(time.Second)
	stored := timeOf(t, w.Branch(branch.Options{}), "later")
	resume := func(beside *branch.ScratchTimes) {
		w.Pass(time.Minute)
		b := w.Branch(branch.Options{Resumes: true})
		_, err := b.Resume(saved, beside, w)
		must(t, err)
		times := []int64{
			scratch.Loaded(scratch.Saved[0]), timeOf(t, b, "later"), timeOf(t, b, "a"),
			scratch.Loaded(scratch.Saved[1]), timeOf(t, b, "b"), scratch.Loaded(scratch.Saved[2]), timeOf(t, b, "c"),
		}
		if times[0] != scratch.Saved[0] || times[1] != stored || !slices.IsSorted(times) || len(slices.Compact(times)) < len(times) {
			t.Errorf("a commit was stored at %d, and the times are %v", stored, times)
		}
	}
	resume(scratch)
	resume(scratch.InPlace())
}

func TestAFileAheadOfTheClockPutsNoScratchFileThere(t *testing.T) {
	w := workspace(t)
	for n := range 9 {
		land(t, w, write("hot", fmt.Sprint(n)))
	}
	b := w.Branch(branch.Options{})
	must(t, b.WriteFile("first", nil))
	timeOf(t, b, "hot")
	w.Pass(time.Second)
	scratch := &branch.ScratchTimes{Saved: []int64{w.Now().UnixNano()}}
	w.Pass(time.Second)
	_, err := w.Branch(branch.Options{Resumes: true}).Resume(save(t, b), scratch, w)
	must(t, err)
	if lead := time.Unix(0, scratch.Loaded(scratch.Saved[0])).Sub(w.Now()); lead.Abs() > time.Millisecond {
		t.Errorf("it is %v ahead of the files that will be made beside it", lead)
	}
}

func TestACommitAndItsCheckKeepTheOrderOfWrites(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, all(write("c", "1"), write("n", "6\n"), write("a", "1"), write("c", "2"))(b))
	inOrder(t, b, nil, "n", "a", "c")
	must(t, branch.FS{Branch: b}.SetMtime("c", 5))
	_, err := b.Seal()
	must(t, err)
	c, err := forCheck(t, w, b)
	must(t, err)
	inOrder(t, c, nil, "text", "n", "a", "c")
	land(t, w, all(write("c", "1"), write("n", "6\n"), write("a", "1"), write("c", "2")))
	inOrder(t, w.Branch(branch.Options{}), []string{"c"}, "n", "a", "c")
}

func TestARenameGivesAPathANewTime(t *testing.T) {
	w := workspace(t)
	land(t, w, all(write("d/z", "1"), write("d/a", "2"), write("one", "1"), write("two", "2")))
	b := w.Branch(branch.Options{})
	before := timeOf(t, b, "d/z")
	must(t, all(write("mark", ""), rename("one", "two"), rename("d", "e"))(b))
	inOrder(t, b, nil, "e/z", "e/a", "mark", "two")
	if timeOf(t, b, "e/z") == before {
		t.Error("a new path has a time that was stored")
	}
}

func TestFilesOfOneImportDoNotPassForEachOtherAtANewPath(t *testing.T) {
	w, issuer, times := workspace(t), &filetime.Issuer{}, map[int64]bool{}
	for _, from := range []string{"dir/one", "dir/two"} {
		b := w.Branch(branch.Options{WriteTimes: issuer})
		must(t, rename(from, "new")(b))
		times[timeOf(t, b, "new")] = true
	}
	if len(times) != 2 {
		t.Error("two contents of one size had one time")
	}
}

func TestAfterARepairWhatWasBuiltFromTheOldFilesIsOutOfDate(t *testing.T) {
	writes := func(paths, text string) (doings []doing) {
		for path := range strings.FieldsSeq(paths) {
			doings = append(doings, write(path, text))
		}
		return doings
	}
	for _, c := range []struct{ ours, rivals, want string }{
		{"mine out", "theirs out", "out mine theirs"},
		{"mine out object", "theirs out", "mine object out theirs"},
		{"mine src out", "src", "mine out src"},
		{"mine src out log", "src out", "mine log out src"},
		{"mine", "theirs out", "out mine theirs"},
		{"out", "dir/new dir/deep/new absent/deep/new theirs", "out dir/new dir/deep/new absent/deep/new theirs"},
	} {
		w := workspace(t)
		land(t, w, all(writes("theirs src out", "1")...))
		b := w.Branch(branch.Options{})
		must(t, all(look("stat", "theirs"), look("ls", "dir/*"), look("stat", "absent"), all(writes(c.ours, "22")...))(b))
		land(t, w, all(writes(c.rivals, "333")...))
		_, err := b.Seal()
		must(t, err)
		_, err = b.Repair(branch.Guard{Judge: w})
		must(t, err)
		want := strings.Fields(c.want)
		inOrder(t, b, want[len(want)-1:], want...)
	}
}

func TestADroppedWriteIsASourceOfWhatWasWrittenAfterItWasRead(t *testing.T) {
	cat := func(path string) doing {
		return func(b *branch.Branch) error {
			_, err := b.ReadFile(path)
			return err
		}
	}
	build, mine, edit := all(cat("src"), write("out", "22")), write("mine", "22"), write("src", "22")
	rivalEdits, rivalBuilds := write("src", "333"), write("out", "333")
	for _, c := range []struct {
		ours, rivals doing
		newer        string // than out
	}{
		{all(build, edit), rivalEdits, "src"},
		{all(build, write("src", "1")), rivalEdits, "src"},
		{all(mine, build, cat("out")), rivalBuilds, "mine"},
		{all(cat("out"), edit, build), rivalBuilds, "src"},
		{all(cat("out"), mine, edit, build), all(rivalEdits, rivalBuilds), "src"},
		{all(cat("out"), cat("src"), mine, build, edit), all(rivalEdits, rivalBuilds), "src"},
	} {
		w := workspace(t)
		land(t, w, all(write("src", "1"), write("out", "1")))
		b := w.Branch(branch.Options{})
		must(t, c.ours(b))
		land(t, w, c.rivals)
		_, err := b.Seal()
		must(t, err)
		_, err = b.Repair(branch.Guard{Judge: w})
		must(t, err)
		inOrder(t, b, nil, "out", c.newer)
	}
}

func TestASnapshotOfRelease04KeepsTheOrderOfItsWrites(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, all(write("c", "1"), write("a", "1"), write("c", "2"))(b))
	saved := save(t, b)
	saved.OwnTimesNs = 0
	for _, e := range saved.Entries {
		if e.ShownNs = 0; e.File != nil {
			e.File.WrittenNs = 0
		}
	}
	b = w.Branch(branch.Options{Resumes: true})
	must(t, b.Load(saved))
	must(t, b.WriteFile("later", nil))
	inOrder(t, b, []string{"c"}, "text", "a", "c", "later")
}

func TestFilesThatAreCopiedWithTheirDatesKeepThemAndLandInTheirOrder(t *testing.T) {
	w := workspace(t)
	w.Pass(time.Hour)
	b, began := w.Branch(branch.Options{}), w.Now()
	w.Pass(time.Minute)
	for i, path := range []string{"src", "out"} {
		date := began.Add(time.Duration(2-i) * time.Second).UnixNano()
		must(t, b.WriteFile(path, nil))
		must(t, branch.FS{Branch: b}.SetMtime(path, date))
		if moved := timeOf(t, b, path) - date; moved != 0 {
			t.Errorf("nothing is ahead of the clock, yet the date of %s moved by %d ns", path, moved)
		}
	}
	w.Commit(b)
	inOrder(t, w.Branch(branch.Options{}), nil, "out", "src")
}
