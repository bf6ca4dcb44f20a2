package mount

import (
	"fmt"
	"slices"
	"testing"
)

func TestCachedInodesStayWithinEveryBound(t *testing.T) {
	var others, c inodeCache
	others.borrow(1 << 40)
	others.borrow(others.borrowed - 10)
	defer others.borrow(0)
	defer c.borrow(0)
	var lastID uint64
	add := func(path string, size int64) {
		lastID++
		c.add(&cachedInode{path, committedContent{"digest", size}, lastID, 1})
	}
	for i := range freeCachedFiles + 12 {
		add(fmt.Sprint(i), 1)
	}
	if removed := c.trim(); !slices.Equal(removed, []uint64{2, 1}) {
		t.Errorf("with ten left in the budget, it removed %v", removed)
	}
	add("5", 1)
	if removed := c.trim(); !slices.Equal(removed, []uint64{6}) {
		t.Errorf("for a newer inode of a path, it removed %v", removed)
	}
	add("large", maxCachedBytes-1)
	if c.trim(); len(c.order) != 2 || !c.has("large") || !c.has("5") {
		t.Errorf("beside a large file, it kept %d", len(c.order)-1)
	}
}
