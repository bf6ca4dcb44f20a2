package tempdisk

import (
	"fmt"
	"os"
	"testing"
)

func TestRoomThatNoSearchFindsIsChargedToThoseWhoWrote(t *testing.T) {
	r := newTrial(t, t.TempDir())
	start := func(tenant, name string, written, allocated int64) {
		root := t.TempDir()
		must(t, os.MkdirAll(root+"/proc/2", 0o700))
		counts := fmt.Appendf(nil, "read_bytes: 1\nwrite_bytes: %d\ncancelled_write_bytes: 0\n", written<<20)
		must(t, os.WriteFile(root+"/proc/2/io", counts, 0o600))
		r.watch(name, &User{Tenant: tenant, Root: root, Allocated: func() int64 { return allocated << 20 }})
	}
	r.expectStopped(1000)
	start("red", "writer", 600, 0)
	start("red", "lesser", 300, 0)
	start("green", "allocator", 0, 900)
	start("blue", "modest", 100, 0)
	r.expectStopped(210)
	r.expectStopped(100, "allocator", "writer")
}
