package tempdisk

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestRoomThatNoSearchFindsIsChargedToThoseWhoWrote(t *testing.T) {
	disk, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	enforce := func(mebibytes int64) {
		disk.freeBytes = func() (int64, error) { return mebibytes << 20, nil }
		disk.Enforce(now)
		disk.Close()
	}
	var mu sync.Mutex
	var stopped []string
	start := func(tenant, name string, written, allocated int64) {
		folders, err := disk.NewFolders()
		if err != nil {
			t.Fatal(err)
		}
		proc := t.TempDir()
		if err := os.Mkdir(proc+"/2", 0o700); err != nil {
			t.Fatal(err)
		}
		counts := fmt.Appendf(nil, "read_bytes: 1\nwrite_bytes: %d\ncancelled_write_bytes: 0\n", written<<20)
		if err := os.WriteFile(proc+"/2/io", counts, 0o600); err != nil {
			t.Fatal(err)
		}
		user := &User{Tenant: tenant, Limit: 1 << 40, Proc: proc, Allocated: func() int64 { return allocated << 20 }}
		user.Stop = func(error) {
			mu.Lock()
			defer mu.Unlock()
			stopped = append(stopped, name)
		}
		folders.Watch(user)
	}
	enforce(1000)
	start("red", "writer", 600, 0)
	start("red", "lesser", 300, 0)
	start("green", "allocator", 0, 900)
	start("blue", "modest", 100, 0)
	for _, step := range []struct {
		free int64
		want []string
	}{{210, nil}, {100, []string{"allocator", "writer"}}} {
		enforce(step.free)
		if slices.Sort(stopped); !slices.Equal(stopped, step.want) {
			t.Errorf("with %d MiB free, %q were stopped, want %q", step.free, stopped, step.want)
		}
	}
}
