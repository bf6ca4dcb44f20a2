package images

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// A tree is a root file system that layers are applied to. They may be hostile.
//
// The kernel resolves every folder as if the tree were the root, so links work as they will in a sandbox and none leads
// out. An entry's own name is never followed. Everything belongs to the worker and is readable by all. Owners,
// set-id bits, extended attributes, devices and FIFOs are dropped.
type tree struct {
	root   int
	reader image.Reader
	// reserve is asked before a file of some size is written.
	reserve func(bytes int64) error
	buffer  []byte
	// dropped has the hashes of the paths that layers had as devices or FIFOs.
	dropped map[uint64]bool
}

func openTree(folder string, reserve func(bytes int64) error) (*tree, error) {
	root, err := unix.Open(folder, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return &tree{root: root, reserve: reserve, buffer: make([]byte, 256<<10), dropped: map[uint64]bool{}}, os.NewSyscallError("open", err)
}

func (t *tree) close() { _ = unix.Close(t.root) } // nothing was written through it

func (t *tree) open(name string, flags uint64) (int, error) { return t.openWith(name, flags, 0) }

func (t *tree) openWith(name string, flags, resolve uint64) (int, error) {
	return confine.OpenInRoot(t.root, name, flags, resolve|unix.RESOLVE_NO_XDEV)
}

// openFolder makes a folder if need be, with those above it.
func (t *tree) openFolder(name string) (int, error) {
	fd, err := t.open(name, unix.O_PATH|unix.O_DIRECTORY)
	if !errors.Is(err, unix.ENOENT) || name == "." {
		return fd, err
	}
	if err := t.reader.Count(0); err != nil {
		return 0, err
	}
	if err := t.put(&tar.Header{Name: name, Typeflag: tar.TypeDir}, nil); err != nil {
		return 0, err
	}
	return t.open(name, unix.O_PATH|unix.O_DIRECTORY)
}

// inode returns the number of what is at a path, or 0.
func (t *tree) inode(name string) uint64 {
	var found unix.Stat_t
	if fd, err := t.open(name, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		defer unix.Close(fd)
		_ = unix.Fstat(fd, &found) // which leaves 0 if it fails
	}
	return found.Ino
}

// put replaces whatever is at an entry's name, unless both are folders.
func (t *tree) put(header *tar.Header, content io.Reader) error {
	if err := t.reserve(header.Size); err != nil {
		return err
	}
	folder, err := t.openFolder(path.Dir(header.Name))
	if err != nil {
		return err
	}
	defer unix.Close(folder)
	base := path.Base(header.Name)
	switch kind := kindOf(folder, base); {
	case kind == unix.S_IFDIR && header.Typeflag == tar.TypeDir:
		return nil
	case kind != 0:
		if err := remove(folder, base); err != nil {
			return err
		}
	}
	switch header.Typeflag {
	case tar.TypeDir:
		if err := unix.Mkdirat(folder, base, 0o755); err != nil {
			return err
		}
		return unix.Fchmodat(folder, base, 0o755, 0) // whatever the umask
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		return t.putFile(folder, base, header, content)
	case tar.TypeSymlink:
		return unix.Symlinkat(header.Linkname, folder, base)
	case tar.TypeLink:
		return t.putHardLink(folder, base, header.Linkname)
	case tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
		t.dropped[xxhash.Sum64String(header.Name)] = true
	}
	return nil
}

func (t *tree) putFile(folder int, base string, header *tar.Header, content io.Reader) error {
	fd, err := unix.Openat(folder, base, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	mode := fs.FileMode(0o644)
	if header.Mode&0o111 != 0 {
		mode = 0o755
	}
	file := os.NewFile(uintptr(fd), base)
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, t.buffer) // a File would allocate another buffer
	if err := cmp.Or(err, file.Chmod(mode), file.Close()); err != nil {
		return err
	}
	// Python's bytecode is valid only for the time that its source had.
	modified := unix.Timespec{Sec: max(header.ModTime.Unix(), 0)}
	return unix.UtimesNanoAt(folder, base, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
}

func (t *tree) putHardLink(folder int, base, target string) error {
	targetFolder, err := t.open(path.Dir(target), unix.O_PATH|unix.O_DIRECTORY)
	if err == nil {
		defer unix.Close(targetFolder)
		err = unix.Linkat(targetFolder, path.Base(target), folder, base, 0)
	}
	if err != nil {
		return fmt.Errorf("link it to %.300q: %w", target, err)
	}
	return nil
}

// list returns up to so many of a folder's names, or all for -1. What is no folder has none.
func (t *tree) list(folder string, most int) ([]string, error) {
	fd, err := t.open(folder, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, confine.UnlessMissing(err)
	}
	file := os.NewFile(uintptr(fd), folder)
	defer file.Close()
	names, err := file.Readdirnames(most)
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return names, err
}

// kindOf returns the type bits of what a folder has under a name, or 0.
func kindOf(folder int, base string) uint32 {
	var found unix.Stat_t
	if unix.Fstatat(folder, base, &found, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return 0
	}
	return found.Mode & unix.S_IFMT
}

func remove(folder int, base string) error {
	if err := unix.Unlinkat(folder, base, 0); !errors.Is(err, unix.EISDIR) {
		return err
	}
	return buildcache.Remove(fmt.Sprintf("/proc/self/fd/%d/%s", folder, base))
}
