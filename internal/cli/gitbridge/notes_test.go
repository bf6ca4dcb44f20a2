package gitbridge

import (
	"maps"
	"slices"
	"testing"
)

// Release 0.4 stored such a circle for each rollback.
func TestNotesThatNeedEachOtherAreWhole(t *testing.T) {
	all := notes{
		"older": {Needs: []string{"newer"}}, "newer": {Needs: []string{"older"}}, "next": {Needs: []string{"older"}},
		"orphan": {Needs: []string{"reverted", "twin"}}, "twin": {Needs: []string{"orphan"}},
	}
	if got := slices.Sorted(maps.Keys(all.whole(""))); !slices.Equal(got, []string{"newer", "next", "older"}) {
		t.Errorf("the whole revisions are %v", got)
	}
}

// The importer has no workspace to list, and its repository is not there.
func TestAnOldPickIsJudgedOnce(t *testing.T) {
	i := &importer{repo: repository{ctx: t.Context(), dir: t.TempDir()}}
	i.notes = notes{
		"picked": {Bases: []string{"skipped"}, version: 2}, "plain": {Bases: []string{"had"}, version: 3},
		"later": {OldPicks: map[string]bool{"picked 0": true, "plain 0": false}, version: 4},
	}
	if err := i.markOldPicks(); err != nil {
		t.Fatal(err)
	}
	if got := slices.Sorted(maps.Keys(i.whole)); !slices.Equal(got, []string{"later", "plain"}) || len(i.oldPicks) > 0 {
		t.Errorf("the whole revisions are %v, and the new verdicts %v", got, i.oldPicks)
	}
}
