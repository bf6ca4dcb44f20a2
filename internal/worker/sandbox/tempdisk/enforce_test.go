package tempdisk

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWhoIsStoppedWhenTheDiskFills(t *testing.T) {
	disk, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var stopped []string
	start := func(tenant, name string, mebibytes int64) string {
		folders, err := disk.NewFolders()
		if err != nil {
			t.Fatal(err)
		}
		file, err := os.Create(folders.Paths[0] + "/file")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if err := unix.Fallocate(int(file.Fd()), 0, 0, mebibytes<<20); err != nil {
			t.Fatal(err)
		}
		if err := os.Link(file.Name(), folders.Paths[0]+"/same"); err != nil {
			t.Fatal(err)
		}
		folders.Watch(&User{Tenant: tenant, Limit: 40 << 20, Proc: t.TempDir(), Stop: func(error) {
			mu.Lock()
			defer mu.Unlock()
			stopped = append(stopped, name)
		}})
		return folders.Paths[1]
	}
	start("greedy", "small", 15)
	start("greedy", "large", 20)
	start("modest", "larger", 25)
	if err := os.MkdirAll(start("hiding", "deep", 1)+strings.Repeat("/d", maxDepth+1), 0o700); err != nil {
		t.Fatal(err)
	}
	now := time.Now() // only the loss of room makes a tenant due again
	for _, step := range []struct {
		free int64
		want []string
	}{{10 << 30, nil}, {15 << 20, []string{"deep", "large"}}} {
		disk.freeBytes = func() (int64, error) { return step.free, nil }
		disk.Enforce(now)
		disk.Close()
		if slices.Sort(stopped); !slices.Equal(stopped, step.want) {
			t.Errorf("with %d MiB free, %q were stopped, want %q", step.free>>20, stopped, step.want)
		}
	}
}
