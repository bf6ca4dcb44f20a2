package prefetch

import "testing"

func TestAListCoversEachLineOnceAndLoadsAnyAddress(t *testing.T) {
	block, lines := make([]byte, 4*lineBytes), 0
	var list List
	for start := range lineBytes { // one of these begins at a line's last byte, and so lies in three
		list = AddSlice(nil, block[start:start+lineBytes+2])
		lines += len(list)
	}
	if lines != 2*lineBytes+1 || list[1]-list[0] != lineBytes {
		t.Errorf("got %d lines, the last of them %x", lines, list)
	}
	if empty := AddString(Add[int](nil, nil), ""); len(empty) > 0 {
		t.Errorf("nothing has the lines %x", empty)
	}
	append(list, 0, 1, ^uintptr(0)).Load()
}
