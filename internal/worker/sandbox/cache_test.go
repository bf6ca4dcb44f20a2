package sandbox

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

func TestACacheIsMeasuredOnlyAsFarAsItsLimitAndEmptiedWhole(t *testing.T) {
	const names = 5000
	dir := t.TempDir()
	for n := range names {
		if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(n)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	c, size := &caches{limit: entryBytes}, int64(0)
	if allocations := testing.AllocsPerRun(1, func() { size = c.measure(root, 0) }); size <= c.limit || allocations > names {
		t.Errorf("it measured %d bytes with %v allocations", size, allocations)
	}
	err = empty(root)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("%d names are left: %v", len(left), err)
	}
}
