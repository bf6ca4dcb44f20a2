package confine

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A gated root is for sandboxes that get their volume at its first use. It is an overlay, whose lower layer is a FUSE
// file system of the worker's: see tempdisk.Gate.

// gateConnection is the gate's number among the kernel's FUSE connections, once the launcher has attached it.
var gateConnection atomic.Uint32

// attachGate mounts the gate in the launcher's own namespace, unless it has done so.
func attachGate(mount int, path string) error {
	if gateConnection.Load() != 0 {
		return nil
	}
	var status unix.Statx_t
	err := errors.Join(os.MkdirAll(path, 0o700), unix.Statx(mount, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status))
	if err == nil {
		err = unix.MoveMount(mount, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
	if err != nil {
		return fmt.Errorf("attach the gate: %w", err)
	}
	gateConnection.Store(status.Dev_minor)
	return nil
}

// underlay replaces an empty tmpfs with an overlay that keeps its files there, and has the gate beneath.
// The gate is open as a descriptor, since the tmpfs may hide its path.
func underlay(folder string, gate *os.File) error {
	upper, work := folder+"/upper", folder+"/work"
	err := os.Mkdir(work, 0o700)
	for _, name := range TemporaryFolders {
		err = errors.Join(err, os.MkdirAll(upper+name, 0o755))
	}
	if err != nil {
		return err
	}
	overlay, err := openOverlay(map[string]string{"lowerdir": fmt.Sprint("/proc/self/fd/", gate.Fd()), "upperdir": upper, "workdir": work})
	if err != nil {
		return fmt.Errorf("mount an overlay: %w", err)
	}
	defer CloseAll(overlay)
	if err := unix.Unmount(folder, unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("umount", err)
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(overlay, "", unix.AT_FDCWD, folder, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// pinTemporaryFolders keeps their names in the kernel's cache, by mounting on them. A program that waited at the gate
// for a name's first lookup would keep AttachVolume from reaching it.
func pinTemporaryFolders() error { return cover(TemporaryFolders) }

// AttachVolume mounts a volume in a sandbox that has a gated root, given a pidfd of its init.
func AttachVolume(pidfd int, volume *os.File) error {
	return inMountNamespace(pidfd, func() error {
		err := unix.MoveMount(int(volume.Fd()), "", unix.AT_FDCWD, TemporaryFolders[0], unix.MOVE_MOUNT_F_EMPTY_PATH)
		if err != nil {
			return os.NewSyscallError("move_mount", err)
		}
		for _, m := range volumeMounts() {
			err = errors.Join(err, m.make())
		}
		return err
	})
}

// inMountNamespace calls a function on a thread that sees a sandbox's mounts, and that ends afterwards.
func inMountNamespace(pidfd int, do func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // Go cannot end this thread, and /proc/self shows its mounts
			defer runtime.UnlockOSThread()
			result <- inMountNamespace(pidfd, do)
			return
		}
		err := os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_FS))
		if err == nil {
			err = os.NewSyscallError("setns", unix.Setns(pidfd, unix.CLONE_NEWNS))
		}
		if err == nil {
			err = do()
		}
		result <- err
	}()
	return <-result
}
