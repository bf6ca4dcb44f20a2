package branch_test

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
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
	must(t, all(write("mark", ""), rename("one", "two"), rename("d", "e"))(b))
	inOrder(t, b, nil, "mark", "two", "e/z", "e/a")
}

func TestAfterARepairWhatWasBuiltFromTheOldFilesIsOutOfDate(t *testing.T) {
	w := workspace(t)
	land(t, w, all(write("theirs", "1"), write("out", "1")))
	b := w.Branch(branch.Options{})
	timeOf(t, b, "theirs")
	must(t, all(write("mine", "1"), write("out", "22"), write("object", "1"))(b))
	land(t, w, all(write("theirs", "333"), write("out", "333")))
	_, err := b.Seal()
	must(t, err)
	_, err = b.Repair(branch.Guard{Judge: w})
	must(t, err)
	inOrder(t, b, nil, "out", "mine", "object", "theirs")
}
