package confine

import (
	"errors"

	"golang.org/x/sys/unix"
)

// OpenInRoot opens a path as if a folder were the root, so that no link leads out of it. resolve adds restrictions.
func OpenInRoot(root int, name string, flags, resolve uint64) (int, error) {
	resolve |= unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS
	for {
		fd, err := unix.Openat2(root, name, &unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: resolve})
		// The kernel gives up if anything on the machine is renamed or mounted while it follows "..".
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return fd, err
		}
	}
}

// UnlessMissing drops an error of OpenInRoot that only says that the path leads nowhere.
func UnlessMissing(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil
	}
	return err
}
