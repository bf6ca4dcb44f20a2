package buildcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Programs seldom sync what they cache, and a disk that loses power may keep a file's name but not its content. Nothing
// tells such a file from a good one. So a worker keeps the caches that it finds only if it knows that the disk has lost
// no write to them: it is still mounted as it was, or the last worker synced it as it stopped.
// See journal/what-runs-share.md.

// vouchName is the file that says which of those holds. It has the result of MountIdentity, or synced.
const vouchName, synced = "whole-for", "any mount"

// MountIdentity changes when a folder's disk is mounted again. Before Linux 6.8, only a new boot is sure to change it.
func MountIdentity(dir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var status unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &status)
	return fmt.Sprint("mount ", status.Mnt_id, " of boot ", string(boot)), os.NewSyscallError("statx", err)
}

// takeOver sets aside the caches that nothing vouches for. Until Close, the rest are vouched for only on this mount.
func (c *Caches) takeOver() error {
	mount, err := MountIdentity(c.Dir)
	if err != nil {
		return err
	}
	vouch := filepath.Join(c.Dir, vouchName)
	switch said, _ := os.ReadFile(vouch); string(said) { // one that cannot be read vouches for nothing
	case mount:
		return nil
	case synced:
		err = errors.Join(os.Remove(vouch), withFolder(c.Dir, unix.Fsync))
	default:
		err = c.setAsideAll()
	}
	if err == nil {
		_ = os.WriteFile(vouch, []byte(mount), 0o600) // on a full disk, the next worker starts cold
	}
	return err
}

func (c *Caches) setAsideAll() error {
	paths, err := c.sharedPaths()
	for _, path := range paths {
		if os.Rename(path, c.temporaryPath()) != nil { // that needs room
			err = errors.Join(err, Remove(path))
		}
	}
	return err
}

// Close lets the caches outlast a restart of the machine. No program may be using them.
func (c *Caches) Close() error {
	paths, err := c.sharedPaths()
	const enough = 64 * entryBytes
	worthKeeping := func(path string) bool {
		held := measureFolder(path, enough)
		return held.hasContent || held.bytes > enough
	}
	if err != nil || !slices.ContainsFunc(paths, worthKeeping) { // the sync waits for all that anyone has written to the disk
		return err
	}
	if err := withFolder(c.Dir, unix.Syncfs); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(c.Dir, vouchName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(synced)
	return errors.Join(err, file.Close())
}

// sharedPaths returns the shared folder of every tenant that has one.
func (c *Caches) sharedPaths() (paths []string, err error) {
	entries, err := os.ReadDir(c.Dir)
	if errors.Is(err, fs.ErrNotExist) { // an operator has freed the room
		return nil, nil
	}
	for _, entry := range entries {
		if path := filepath.Join(c.Dir, entry.Name()); strings.HasPrefix(path, c.sharedPath("")) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

func withFolder(path string, call func(fd int) error) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return os.NewSyscallError("sync "+path, call(int(folder.Fd())))
}
