package tempdisk

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// moveMountBeneath is MOVE_MOUNT_BENEATH of linux/mount.h.
const moveMountBeneath = 0x200

func canMountBeneath() bool {
	return !errors.Is(unix.MoveMount(-1, "", -1, "", moveMountBeneath), unix.EINVAL)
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

// replaceAutomount puts a volume's folders in the place of an automount's, in the calling thread's sandbox.
// No program finds a moment with neither. Mounting on top would wait for the lock that a waiting program holds.
func replaceAutomount(volume *os.File) error {
	const fromDescriptor = unix.MOVE_MOUNT_F_EMPTY_PATH
	err := unix.MoveMount(int(volume.Fd()), "", unix.AT_FDCWD, confine.SpareMountPoint, fromDescriptor)
	if err != nil {
		return os.NewSyscallError("move_mount", err)
	}
	for i, folder := range confine.TemporaryFolders {
		err = errors.Join(err, exchange(confine.SpareMountPoint+confine.VolumeFolders[i], folder))
	}
	return errors.Join(err, os.NewSyscallError("umount", unix.Unmount(confine.SpareMountPoint, unix.MNT_DETACH)))
}

// exchange mounts a folder beneath the mount at target, and moves that mount onto the folder's own path.
func exchange(folder, target string) error {
	clone, err := unix.OpenTree(unix.AT_FDCWD, folder, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(clone)
	err = unix.MoveMount(clone, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH|moveMountBeneath)
	if err == nil {
		err = unix.MoveMount(unix.AT_FDCWD, target, unix.AT_FDCWD, folder, 0)
	}
	return os.NewSyscallError("move_mount", err)
}
