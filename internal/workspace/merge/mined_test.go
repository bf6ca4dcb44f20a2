package merge_test

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge"
)

var minedMerges = flag.String("mined", "", "a pattern for folders that each hold the base, ours and theirs of a real merge")

// gitMerge returns what git makes of the files base, ours and theirs in dir, or false if they conflict.
func gitMerge(t *testing.T, dir string) ([]byte, bool) {
	command := exec.Command("git", "merge-file", "-p", "ours", "base", "theirs")
	command.Dir = dir
	merged, err := command.Output()
	if code := command.ProcessState.ExitCode(); code < 0 || code > 127 {
		t.Fatalf("git merge-file in %s: %v", dir, err)
	}
	return merged, err == nil
}

// TestMinedMerges fails where lines and git both merge, and differ. It logs the merges that only lines makes.
func TestMinedMerges(t *testing.T) {
	dirs, _ := filepath.Glob(*minedMerges)
	if len(dirs) == 0 {
		t.Skip("needs -mined")
	}
	counts := map[string]int{}
	for _, dir := range dirs {
		base, ours, theirs := readFile(t, dir, "base"), readFile(t, dir, "ours"), readFile(t, dir, "theirs")
		merged, err := merge.Files(merge.Rule{Kind: merge.Lines}, base, ours, theirs)
		if swapped, _ := merge.Files(merge.Rule{Kind: merge.Lines}, base, theirs, ours); !bytes.Equal(merged, swapped) {
			t.Errorf("%s: the order matters", dir)
		}
		switch want, clean := gitMerge(t, dir); {
		case !clean && err != nil:
			counts["both conflict"]++
		case !clean:
			counts["only lines merges"]++
			t.Logf("only lines merges %s", dir)
		case err != nil:
			counts["only git merges"]++
		case bytes.Equal(merged, want):
			counts["equal"]++
		default:
			counts["different"]++
			t.Errorf("%s:\n%s", dir, merge.Unified("git", "lines", want, merged))
		}
	}
	t.Log(counts)
}

func readFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return content
}
