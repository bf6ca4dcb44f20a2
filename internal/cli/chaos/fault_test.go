package chaos

import (
	"slices"
	"testing"
)

func TestOverlappingFaultsLeaveEveryRoleAMajority(t *testing.T) {
	faults, err := plan(1, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	if alone := together(faults, false); len(alone) != len(faults) || !slices.Equal(slices.Concat(alone...), faults) {
		t.Error("without overlap, the faults did not come one at a time and in order")
	}
	groups := together(faults, true)
	if len(slices.Concat(groups...)) != len(faults) || !slices.ContainsFunc(groups, func(group []*Fault) bool { return len(group) == 4 }) {
		t.Errorf("%d faults made %d groups, and none of four", len(faults), len(groups))
	}
	for _, group := range groups {
		targets := map[string]int{}
		for _, f := range group {
			targets[f.target]++
		}
		if len(targets) < len(group) || targets[leader]+targets[follower] > 1 || targets[everyone]+targets[minority]+targets[zone] > 0 && len(group) > 1 {
			t.Errorf("one group strikes %v", targets)
		}
	}
}
