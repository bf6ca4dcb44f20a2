package gitbridge

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestADirectoryIsWideByTheNamesThatChangeInIt(t *testing.T) {
	var changes []treeChange
	for i := range wideChanges {
		for _, format := range []string{"files/%d", "dirs/%d/a", "dirs/%d/b/c"} {
			changes = append(changes, treeChange{path: fmt.Sprintf(format, i)})
		}
		changes = append(changes, treeChange{path: fmt.Sprintf("narrow/%d/%d", i/2, i)})
	}
	if got := slices.Sorted(maps.Keys(wideDirs(changes))); !slices.Equal(got, []string{"dirs", "files"}) {
		t.Errorf("the wide directories are %q", got)
	}
}
