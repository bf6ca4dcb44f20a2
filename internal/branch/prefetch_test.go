package branch_test

import (
	"testing"

	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/branch/branchtest"
)

func TestWhatWasScoutedIsForgottenWhenTheSnapshotMoves(t *testing.T) {
	workspace := branchtest.New(t, map[string]string{"d/a": "old"})
	walker, rival := workspace.Branch(branch.Options{}), workspace.Branch(branch.Options{})
	branch.FS{Branch: walker}.Scout(t.Context(), "d", 10)
	for _, path := range []string{"d/a", "d/b"} {
		if err := rival.WriteFile(path, []byte("new")); err != nil {
			t.Fatal(err)
		}
	}
	if conflicts := workspace.Commit(rival); conflicts != nil {
		t.Fatal(conflicts)
	}
	walker.Restart(workspace.Head(), branch.Guard{})
	if names, err := walker.List("d"); err != nil || len(names) != 2 {
		t.Errorf("the listing is %v (%v)", names, err)
	}
	if content, err := walker.ReadFile("d/a"); err != nil || string(content) != "new" {
		t.Errorf("the file holds %q (%v)", content, err)
	}
}
