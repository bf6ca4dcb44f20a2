package cgroup

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestWritesToAGroupBlock(t *testing.T) {
	hosttest.NeedCgroups(t)
	tree, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	file, err := openToWrite(tree.tops[memory] + "/" + tree.version.memoryLimit)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	raw, _ := file.SyscallConn() // Fd would make it block
	_ = raw.Control(func(fd uintptr) {
		if flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK != 0 {
			t.Errorf("the file has the flags %#o (%v)", flags, err)
		}
	})
}
