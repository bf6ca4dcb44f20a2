package tempdisk

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOpenFilesAreSearchedAgainOnlyAfterACommandHasRun(t *testing.T) {
	proc, cpu := t.TempDir(), time.Millisecond
	if err := os.Symlink("/proc/self", filepath.Join(proc, "2")); err != nil {
		t.Fatal(err)
	}
	user := &User{Proc: t.TempDir(), CPU: func() time.Duration { return cpu }}
	found := func() bool {
		u := usage{inodes: map[uint64]bool{}}
		u.addUnlinkedOf(user)
		return u.bytes > 0
	}
	if found() {
		t.Fatal("a command with no process holds a file")
	}

	file, err := os.CreateTemp("/tmp", "unlinked")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		t.Fatal(err)
	}
	user.Proc = proc
	if found() {
		t.Error("a command that had not run was searched again")
	}
	cpu++
	for range 2 {
		if !found() {
			t.Error("the file of a command that has run was not counted")
		}
	}
}
