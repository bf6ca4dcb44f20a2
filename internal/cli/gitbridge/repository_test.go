package gitbridge

import (
	"slices"
	"testing"
)

func TestAMergeBaseIsFoundAmongMoreCommitsThanACommandLineHolds(t *testing.T) {
	repo := repository{ctx: t.Context(), dir: t.TempDir()}
	if err := create(t.Context(), repo.dir, "main"); err != nil {
		t.Fatal(err)
	}
	var line []string
	for range 3 {
		tree, _ := repo.feed("", "mktree")
		args := []string{"-c", "user.name=a", "-c", "user.email=a@example.com", "commit-tree", "-m", "next", tree}
		if len(line) > 0 {
			args = append(args, "-p", line[len(line)-1])
		}
		id, err := repo.run(args...)
		if line = append(line, id); err != nil {
			t.Fatal(err)
		}
	}
	bases, err := repo.mergeBases(line[2], append(slices.Repeat(line[:1], 160_000), line[1]))
	if !slices.Equal(bases, line[1:2]) {
		t.Errorf("the bases are %v, and not %v: %v", bases, line[1:2], err)
	}
}
