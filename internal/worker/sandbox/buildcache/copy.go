package buildcache

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// quiet is how long a part must have stayed as it is, for it to count as complete.
const quiet = 250 * time.Millisecond

// errNotCopied leaves a part out.
var errNotCopied = errors.New("it is too large, too deep, or no longer a file")

// A copier copies the parts that a trim keeps. Hard links would be cheaper, but live programs go on writing to the old files.
type copier struct {
	// room is how many more bytes it may write. A file may have grown since it was measured, or have holes.
	room int64
	// retries is how often a part that is being changed may still be copied again.
	retries int
}

// copy returns a new folder that has the kept parts of a cache.
func (c *Caches) copy(from *os.Root, selection *part, room int64) (string, error) {
	path, err := makeFolder(c.temporaryPath())
	if err != nil {
		return "", err
	}
	to, err := os.OpenRoot(path)
	if err == nil {
		err = (&copier{room, maxRetries}).copyEntries(from, to, selection, 0)
		to.Close()
	}
	if err != nil {
		return "", errors.Join(err, Remove(path))
	}
	return path, nil
}

// copyEntries copies those of a folder's entries that are kept, or all of them if selection is nil.
func (c *copier) copyEntries(from, to *os.Root, selection *part, depth int) error {
	if depth > maxDepth {
		return errNotCopied
	}
	for name, err := range namesIn(from) {
		if err != nil {
			return err
		}
		if selection == nil {
			err = c.copyEntry(from, to, name, nil, depth)
		} else if p := selection.parts[name]; p == nil || !p.kept {
			continue
		} else if p.parts == nil {
			err = c.copyWhole(from, to, name, depth)
		} else {
			err = c.copyEntry(from, to, name, p, depth)
		}
		// A live program may have removed it. A listing may also repeat a name that was replaced.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// copyWhole copies a part at a time when no program is changing it, or else leaves it out. Half of a package
// that is being unpacked would otherwise stay half for good.
func (c *copier) copyWhole(from, to *os.Root, name string, depth int) error {
	const most = 1 << 60
	for {
		start, room := time.Now(), c.room
		copyErr := c.copyEntry(from, to, name, nil, depth)
		after, statErr := from.Lstat(name)
		changing := statErr == nil && measureEntry(from, after, most, depth).changedNs >= start.Add(-quiet).UnixNano()
		if copyErr == nil && statErr == nil && !changing || errors.Is(copyErr, syscall.ENOSPC) {
			return copyErr
		}
		c.room = room
		if err := removeEntry(to, name); err != nil || !changing || c.retries == 0 {
			return err
		}
		c.retries--
		time.Sleep(quiet)
	}
}

func removeEntry(dir *os.Root, name string) error {
	if err := dir.Remove(name); err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return Remove(filepath.Join(dir.Name(), name))
}

// copyEntry leaves out pipes and sockets, which mean something only to the programs that have the old folder.
func (c *copier) copyEntry(from, to *os.Root, name string, selection *part, depth int) error {
	info, err := from.Lstat(name)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	switch info.Mode().Type() {
	case fs.ModeDir:
		err = c.copyFolder(from, to, name, selection, depth)
	case 0:
		err = c.copyFile(from, to, name)
	case fs.ModeSymlink:
		target, err := from.Readlink(name)
		return cmp.Or(err, to.Symlink(target, name), to.Lchown(name, int(stat.Uid), int(stat.Gid)))
	default:
		return nil
	}
	if err != nil {
		return err
	}
	return cmp.Or(to.Lchown(name, int(stat.Uid), int(stat.Gid)),
		to.Chtimes(name, time.Unix(stat.Atim.Unix()), info.ModTime()), to.Chmod(name, info.Mode().Perm()))
}

func (c *copier) copyFolder(from, to *os.Root, name string, selection *part, depth int) error {
	source, err := openFolder(from, name)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := to.Mkdir(name, 0o700); err != nil {
		return err
	}
	made, err := to.OpenRoot(name)
	if err != nil {
		return err
	}
	defer made.Close()
	return c.copyEntries(source, made, selection, depth+1)
}

func (c *copier) copyFile(from, to *os.Root, name string) error {
	source, err := from.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a program may have just put a pipe there
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() > c.room {
		return cmp.Or(err, errNotCopied)
	}
	c.room -= info.Size()
	made, err := to.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(made, source, info.Size())
	return errors.Join(err, made.Close())
}
