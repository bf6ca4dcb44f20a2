package exported

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/api"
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

// birthOf returns a time long past if the file system keeps none. The kernel's clock for files lags by up to a tick, which is added.
func birthOf(folder string) time.Time {
	var found unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_BTIME, &found) // identityOf has reported any failure
	return time.Unix(found.Btime.Sec, int64(found.Btime.Nsec)).Add(tick)
}

const markName = "user.branchyard.export"

// Mark names an export in its folder, where the file system has extended attributes.
func Mark(folder, dir string, header Header) {
	header.Dir = api.QuotePath(dir)
	text, _ := json.Marshal(header)              // it has only strings and numbers
	_ = unix.Setxattr(folder, markName, text, 0) // the note serves without it
}

func markOf(folder string) (header *Header) {
	text := make([]byte, 64<<10)
	if size, err := unix.Getxattr(folder, markName, text); err != nil || json.Unmarshal(text[:size], &header) != nil {
		return nil
	}
	return header
}
