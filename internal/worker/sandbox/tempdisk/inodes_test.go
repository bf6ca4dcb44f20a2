package tempdisk

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestATenantLeavesAThirdOfTheInodes(t *testing.T) {
	const files = 600
	for freeInodes, want := range map[uint64]bool{310: false, 290: true} {
		disk, err := Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		folders, err := disk.NewFolders()
		for i := 0; i < files && err == nil; i++ {
			err = os.WriteFile(fmt.Sprint(folders.Paths[0], "/", i), nil, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		disk.lastFree = int64(freeInodes) * bytesPerInode
		disk.freeBytes = func() (int64, error) { return int64(freeInodes) * bytesPerInode, nil }
		disk.freeInodes = func() uint64 { return freeInodes }
		stopped := false
		folders.Watch(&User{Limit: 1 << 30, Proc: t.TempDir(), Stop: func(error) { stopped = true }})
		disk.Enforce(time.Now())
		disk.Close()
		if stopped != want {
			t.Errorf("with %d files and %d free inodes, stopped is %v", files, freeInodes, stopped)
		}
	}
}
