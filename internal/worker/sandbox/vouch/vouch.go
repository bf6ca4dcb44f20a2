// Package vouch tells whether files that nobody synced can have lost a write since an earlier worker left them.
//
// A disk that loses power may keep a file's name but not its content, and nothing tells such a file from a good one. So
// a worker keeps what it finds only if the disk is still mounted as it was, or the last worker synced it as it stopped.
// A note on the same disk says which of those holds. See journal/what-runs-share.md.
package vouch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A note has this, or the result of mountIdentity.
const synced = "any mount"

// mountIdentity changes when a folder's disk is mounted again. Before Linux 6.8, only a new boot is sure to change it.
func mountIdentity(dir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var status unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &status)
	return fmt.Sprint("mount ", status.Mnt_id, " of boot ", string(boot)), os.NewSyscallError("statx", err)
}

// TakeOver calls discard unless the note at a path vouches for the files. Until Seal, it does so only on this mount.
func TakeOver(note string, discard func() error) error {
	dir := filepath.Dir(note)
	mount, err := mountIdentity(dir)
	if err != nil {
		return err
	}
	switch said, _ := os.ReadFile(note); string(said) { // one that cannot be read vouches for nothing
	case mount:
		return nil
	case synced:
		err = errors.Join(os.Remove(note), withFolder(dir, unix.Fsync))
	default:
		err = discard()
	}
	if err == nil {
		_ = os.WriteFile(note, []byte(mount), 0o600) // on a full disk, the next worker starts cold
	}
	return err
}

// Seal lets the files outlast the mount. Nothing may write to them any more. It waits for all that anyone has written to the disk.
func Seal(note string) error {
	if err := withFolder(filepath.Dir(note), unix.Syncfs); err != nil {
		return err
	}
	file, err := os.OpenFile(note, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(synced)
	return errors.Join(err, file.Close())
}

func withFolder(path string, call func(fd int) error) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return os.NewSyscallError("sync "+path, call(int(folder.Fd())))
}
