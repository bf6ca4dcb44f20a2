package exported

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// identityOf has the time of birth, since inode numbers are used again, and no device, whose number may change with a mount.
// On a file system that keeps no such time, that is zero.
func identityOf(folder string) (string, error) {
	var found unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_INO|unix.STATX_BTIME, &found); err != nil {
		return "", &fs.PathError{Op: "statx", Path: folder, Err: err}
	}
	return fmt.Sprint(found.Ino, found.Btime.Sec, found.Btime.Nsec), nil
}
