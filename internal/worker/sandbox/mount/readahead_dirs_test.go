package mount_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Directories are prefetched and files preloaded from the snapshot, which differs from the branch in some of them.
func TestAWalkSeesAndRecordsOnlyWhatItAsksFor(t *testing.T) {
	const directories, walked, perDirectory = 12, 8, 30
	name := func(dir, file int) string { return fmt.Sprintf("d%02d/f%02d", dir, file) }
	files := map[string]string{}
	for dir := range directories {
		for file := range perDirectory {
			files[name(dir, file)] = "old-" + name(dir, file) + "\n"
		}
	}
	b := branchtest.New(t, files).Branch(branch.Options{})
	var want []string
	for dir := range walked {
		for file := range perDirectory - 1 {
			line := "old-" + name(dir, file)
			if file%10 == 9 {
				line = []string{"new-" + name(dir, file), "short"}[file/10]
				if err := b.WriteFile(name(dir, file), []byte(line+"\n")); err != nil {
					t.Fatal(err)
				}
			}
			want = append(want, line)
		}
	}
	got := run(t, b, `for d in d0[0-7]; do set -- $d/*; while [ $# -gt 1 ]; do read -r line <$1; echo $line; shift; done; done`)
	if got != strings.Join(want, " ") {
		t.Errorf("the walk read\n%s", got)
	}
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	for dir := range directories {
		if listed := slices.Contains(effects.Reads, keys.Names(fmt.Sprintf("d%02d", dir))); listed != (dir < walked) {
			t.Errorf("directory %d counts as listed: %v", dir, listed)
		}
		for _, file := range []int{0, perDirectory - 2, perDirectory - 1} {
			if read := slices.Contains(effects.Reads, keys.File(name(dir, file))); read != (dir < walked && file < perDirectory-1) {
				t.Errorf("%s counts as read: %v", name(dir, file), read)
			}
		}
	}
}
