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
