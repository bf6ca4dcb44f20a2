package tempdisk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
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

func TestFilesInASocketAreChargedThoughTheirWriterHasEnded(t *testing.T) {
	r := newTrial(t, t.TempDir())
	r.expectStopped(1000)
	for name, queued := range map[string]int{"heir": 90, "bystander": 0} {
		root := t.TempDir()
		for _, folder := range []string{"/cache", "/proc/2/task/2", "/proc/2/fd/3", "/proc/2/fdinfo"} {
			must(t, os.MkdirAll(root+folder, 0o700))
		}
		must(t, os.WriteFile(root+"/proc/2/fdinfo/3", fmt.Appendf(nil, "pos: 0\nscm_fds: %d\n", queued), 0o600))
		r.watch(name, &User{Root: root, Pause: func(do func()) error { do(); return nil }})
	}
	r.Watch(&User{Root: t.TempDir(), Allocated: func() int64 { return 900 << 20 }, Sent: func() bool { return true }})()
	r.expectStopped(100, "heir")
}

func TestACommandThatDeletedWhatItWroteIsNotChargedForAnothersFiles(t *testing.T) {
	const size = 2 * smallBytes
	cache := t.TempDir()
	if err := os.WriteFile(cache+"/large", make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	var stopped []string
	user := func(name string, written, cancelled int) *User {
		root, counts := t.TempDir(), fmt.Appendf(nil, "\nwrite_bytes: %d\ncancelled_write_bytes: %d\n", written, cancelled)
		err := errors.Join(os.Symlink(cache, root+confine.Cache), os.MkdirAll(root+"/proc/2", 0o700), os.WriteFile(root+"/proc/2/io", counts, 0o600))
		if err != nil {
			t.Fatal(err)
		}
		return &User{Root: root, Stop: func(error) { stopped = append(stopped, name) }, Pause: func(do func()) error {
			do()
			return nil
		}}
	}
	tidy, holder := user("tidy", 10*size, 10*size), user("holder", size, 0)
	var shared tenant
	shared.stopHolders([]*User{tidy, holder}, size, 0)
	shared.stopHolders([]*User{tidy}, size, 0) // the files have outlived their writer
	if !slices.Equal(stopped, []string{"holder"}) {
		t.Errorf("stopped %q", stopped)
	}
}
