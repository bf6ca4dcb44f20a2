package prefetch

import "testing"

func TestAListCoversEachLineOnceAndLoadsAnyAddress(t *testing.T) {
	block := make([]byte, 1<<16) // large ones are aligned
	list := AddSlice(nil, block[lineBytes-1:2*lineBytes+1])
	if len(list) != 3 || list[2]-list[0] != 2*lineBytes {
		t.Errorf("got %x", list)
	}
	if empty := AddString(Add[int](nil, nil), ""); len(empty) > 0 {
		t.Errorf("nothing has the lines %x", empty)
	}
	append(list, 0, 1, ^uintptr(0)).Load()
}
