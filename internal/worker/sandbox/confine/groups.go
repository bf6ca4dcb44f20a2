package confine

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// removeGroups ends every sandbox, and removes the cgroups of a worker that has died. Each memory cgroup that stays
// keeps up to a megabyte of the kernel's, and slows every mount on the machine.
func removeGroups(tops []string) {
	const timeout, pause = 30 * time.Second, 10 * time.Millisecond
	if os.Getpid() != 1 {
		return // no worker started this launcher
	}
	deadline := time.Now().Add(timeout)
	for _, top := range tops {
		for time.Now().Before(deadline) {
			_ = unix.Kill(-1, unix.SIGKILL) // this reaches only the launcher's namespace, which may be empty by now
			if removeIfUnlocked(top) {
				break
			}
			time.Sleep(pause)
		}
	}
}

// removeIfUnlocked reports whether a tree is gone. A worker has its trees locked for as long as it lives.
func removeIfUnlocked(top string) bool {
	fd, err := unix.Open(top, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer CloseAll(fd)
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return false
	}
	return !errors.Is(removeTree(top), unix.EBUSY)
}

func removeTree(group string) error {
	entries, _ := os.ReadDir(group) // whatever stays beneath it makes it busy
	for _, entry := range entries {
		if entry.IsDir() {
			_ = removeTree(group + "/" + entry.Name())
		}
	}
	return unix.Rmdir(group)
}
