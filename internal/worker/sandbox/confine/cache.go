package confine

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// openCache returns a sandbox's cache as a mount that is not attached anywhere.
func openCache(setup *Setup) (fd int, err error) {
	if setup.CacheLower != "" {
		if fd, err = openOverlay(setup); err != nil {
			return 0, fmt.Errorf("mount an overlay for a check's cache (this needs the overlay module): %w", err)
		}
		return fd, nil
	}
	return cloneMount(setup.Cache, writable)
}

func openOverlay(setup *Setup) (int, error) {
	context, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer CloseAll(context)
	folders := [][2]string{{"lowerdir", setup.CacheLower}, {"upperdir", setup.Cache}, {"workdir", setup.CacheWork}}
	for _, folder := range folders {
		// A path may be too long for an option, or have characters that mean something in one.
		fd, err := unix.Open(folder[1], unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return 0, err
		}
		defer CloseAll(fd)
		if err := unix.FsconfigSetString(context, folder[0], fmt.Sprint("/proc/self/fd/", fd)); err != nil {
			return 0, err
		}
	}
	// Without volatile, unmounting would sync the whole of the worker's disk.
	for _, flag := range []string{"userxattr", "volatile"} {
		if err := unix.FsconfigSetFlag(context, flag); err != nil {
			return 0, err
		}
	}
	if err := unix.FsconfigCreate(context); err != nil {
		return 0, err
	}
	return unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, readOnly&^unix.MOUNT_ATTR_RDONLY)
}
