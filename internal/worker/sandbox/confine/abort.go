package confine

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// abortMounts breaks off the FUSE connections of the launcher's sandboxes, once their worker is dead.
//
// A connection normally ends when the worker's descriptors are closed. But a worker can be killed while one
// of its threads is telling the kernel of a change, and waiting for a lock held by a program whose request
// another thread had read. Neither wait can be interrupted, the waiting thread keeps the descriptors open,
// and both processes would stay for good. Only an abort from outside frees them.
func abortMounts(forkingThread int) error {
	children, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/children", forkingThread))
	if gate := gateConnection.Load(); gate != 0 { // the worker's own threads wait there too
		err = errors.Join(err, abort(fmt.Sprint(gate)))
	}
	for pid := range strings.FieldsSeq(string(children)) {
		err = errors.Join(err, abortMount(pid))
	}
	return err
}

// openConnections opens the folder of the kernel's FUSE connections. Root can have one even if none is mounted,
// but not from the launcher's user namespace.
func openConnections() (*os.File, error) {
	if context, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC); err == nil {
		defer CloseAll(context)
		if unix.FsconfigCreate(context) == nil {
			if root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0); err == nil {
				return os.NewFile(uintptr(root), "fusectl"), nil
			}
		}
	}
	if mounted, err := os.Open("/sys/fs/fuse/connections"); err == nil {
		return mounted, nil
	}
	return os.Open("/proc/self/ns") // any folder that has no connections
}

// abortMount aborts one init's workspace. An init or a mount that is already gone is no error.
func abortMount(pid string) error {
	// While it is open, the connection's number cannot pass to somebody else's file system.
	workspace, err := unix.Open("/proc/"+pid+"/root"+Workspace, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return ignoreGone(err)
	}
	defer CloseAll(workspace)
	mounts, err := os.ReadFile("/proc/" + pid + "/mountinfo")
	if err != nil {
		return ignoreGone(err)
	}
	for line := range strings.Lines(string(mounts)) {
		if fields := strings.Fields(line); fields[4] == Workspace && strings.Contains(line, " - "+workspaceType+" ") {
			return abort(strings.TrimPrefix(fields[2], "0:"))
		}
	}
	return nil
}

func abort(connection string) error {
	return ignoreGone(os.WriteFile(fmt.Sprintf("/proc/self/fd/%d/%s/abort", connectionsFD, connection), []byte("1"), 0))
}

func ignoreGone(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}
