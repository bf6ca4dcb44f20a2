package branch_test

import (
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

// The agent may write its next version from its own copy, so no merge may change the file before it has heard of that.
func TestASnapshotIsStaleIfARivalChangedAFileThatItRead(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	must(t, sed("text", "a", "OURS")(b))
	saved := save(t, b)
	land(t, w, sed("text", "e", "THEIRS"))

	stale, err := w.Branch(branch.Options{Resumes: true}).Resume(saved, nil, w)
	if must(t, err); len(stale) != 1 {
		t.Fatalf("the stale reads are %v", stale)
	}
}
