package confine

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

// openCache returns a sandbox's cache as a mount that is not attached anywhere. A positive result is open, even with an error.
func openCache(setup *Setup) (int, error) {
	if setup.CacheUnder == "" {
		return cloneMount(setup.Cache, writable)
	}
	fd, err := openOverlay(map[string]string{"lowerdir": setup.CacheUnder, "upperdir": setup.Cache, "workdir": setup.CacheWork})
	if err != nil {
		return 0, fmt.Errorf("--check-setup needs overlayfs, and a worker whose own folder is not on one: %w", err)
	}
	return fd, nil
}

func openOverlay(folders map[string]string) (int, error) {
	overlay, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer CloseAll(overlay)
	for option, path := range folders {
		// An option's value is at most 255 bytes, and gives some characters a meaning.
		fd, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return 0, err
		}
		defer CloseAll(fd)
		if err := unix.FsconfigSetString(overlay, option, fmt.Sprint("/proc/self/fd/", fd)); err != nil {
			return 0, err
		}
	}
	// The first works without root. The second keeps the unmounting from syncing the worker's whole disk.
	err = cmp.Or(unix.FsconfigSetFlag(overlay, "userxattr"), unix.FsconfigSetFlag(overlay, "volatile"), unix.FsconfigCreate(overlay))
	if err != nil {
		return 0, err
	}
	return unix.Fsmount(overlay, unix.FSMOUNT_CLOEXEC, writable)
}
