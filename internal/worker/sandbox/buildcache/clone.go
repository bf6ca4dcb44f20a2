package buildcache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Clone returns a new folder that is like one which no program uses: the same names, bytes, modes, times and hard links.
// It fails if the folder has anything else, such as a pipe, or if its files come to more than so many bytes.
func (c *Caches) Clone(ctx context.Context, from string, room int64) (string, error) {
	to, err := c.NewFolder()
	if err != nil {
		return "", err
	}
	cloner := &cloner{room: room, linked: map[uint64]string{}}
	cloner.files, cloner.ctx = errgroup.WithContext(ctx)
	cloner.files.SetLimit(copiesAtOnce)
	err = cloner.clone(from, to, true)
	err = cmp.Or(cloner.files.Wait(), err)
	for i := 0; err == nil && i < len(cloner.last); i++ {
		err = cloner.last[i]()
	}
	if err != nil {
		c.Discard(to)
		return "", err
	}
	return to, nil
}

const copiesAtOnce = 4

type cloner struct {
	ctx   context.Context
	room  int64
	files *errgroup.Group
	// linked has the first copy of each inode that has several names.
	linked map[uint64]string
	// last has what must wait for the files: their other names, and each folder's mode and times after all that is in it.
	last []func() error
}

func (c *cloner) clone(from, to string, exists bool) error {
	info, err := os.Lstat(from)
	if err != nil || c.ctx.Err() != nil {
		return cmp.Or(err, context.Cause(c.ctx))
	}
	stat := info.Sys().(*syscall.Stat_t)
	if first := c.linked[stat.Ino]; first != "" {
		c.last = append(c.last, func() error { return os.Link(first, to) })
		return nil
	} else if stat.Nlink > 1 && !info.IsDir() {
		c.linked[stat.Ino] = to
	}
	// Git's index has its files' inodes, so it would take each copy for an edit.
	if c.room -= info.Size(); c.room < 0 || hasAttributes(from) || strings.HasSuffix(from, "/.git/index") {
		return fmt.Errorf("%s is too large, or a copy would not be like it", from)
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		err = c.cloneFolder(from, to, exists)
		c.last = append(c.last, func() error { return describeAs(info, to) })
	case 0:
		c.files.Go(func() error { return cmp.Or(cloneFile(from, to), describeAs(info, to)) })
	case fs.ModeSymlink:
		var target string
		if target, err = os.Readlink(from); err == nil {
			err = cmp.Or(os.Symlink(target, to), describeAs(info, to))
		}
	default:
		err = fmt.Errorf("%s is no file, link or folder", from)
	}
	return err
}

// describeAs gives a copy the owner, mode and times of its original.
func describeAs(info fs.FileInfo, to string) error {
	stat := info.Sys().(*syscall.Stat_t)
	err := os.Lchown(to, int(stat.Uid), int(stat.Gid))
	if err == nil && info.Mode().Type() != fs.ModeSymlink {
		err = os.Chmod(to, info.Mode())
	}
	times := []unix.Timespec{unix.Timespec(stat.Atim), unix.Timespec(stat.Mtim)}
	return cmp.Or(err, unix.UtimesNanoAt(unix.AT_FDCWD, to, times, unix.AT_SYMLINK_NOFOLLOW))
}

func (c *cloner) cloneFolder(from, to string, exists bool) error {
	entries, err := os.ReadDir(from)
	if err == nil && !exists {
		err = os.Mkdir(to, 0o700)
	}
	for i := 0; err == nil && i < len(entries); i++ {
		err = c.clone(filepath.Join(from, entries[i].Name()), filepath.Join(to, entries[i].Name()), false)
	}
	return err
}

// cloneFile shares the blocks where the file system can, as copy_file_range does.
func cloneFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	made, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(made, source)
	return errors.Join(err, made.Close())
}

// hasAttributes reports whether a program may have set any. Those of a security module come with each new file.
func hasAttributes(path string) bool {
	var names [256]byte
	size, err := unix.Llistxattr(path, names[:])
	listed := names[:max(size, 0)]
	return errors.Is(err, unix.ERANGE) || bytes.Contains(listed, []byte("user.")) || bytes.Contains(listed, []byte("system.posix_acl"))
}
