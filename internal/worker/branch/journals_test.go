package branch_test

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

// sqliteLog is how a write-ahead log begins.
const sqliteLog = "\x37\x7f\x06\x82"

func TestAKeptJournalFitsOnlyItsOwnDatabase(t *testing.T) {
	w := workspace(t)
	ours := w.Branch(branch.Options{})
	must(t, all(write("n-wal", sqliteLog), write("n-journal", "text"), write("text-wal", sqliteLog), write("dir/.wal", sqliteLog))(ours))
	kept, _, err := ours.Keep(func(int64) error { return nil })
	must(t, err)
	land(t, w, write("n", "6\n"))
	b := w.Branch(branch.Options{})
	if misfits, err := branch.MisfitJournals(b, kept); err != nil || !slices.Equal(misfits, []string{"n-wal"}) {
		t.Errorf("the misfits are %q: %v", misfits, err)
	}
	must(t, write("text-wal", "2")(b))
	land(t, w, write("text", "theirs\n"))
	if conflicts := w.Commit(b); !slices.Equal(conflicts, []string{"text"}) {
		t.Errorf("after a later change to its database, the journal lost %q", conflicts)
	}
}
