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
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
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
	// added has the hashes of the paths that the current layer has, and of the folders above them.
	added map[uint64]bool
	// dropped has the hashes of the paths that the current layer has as devices or FIFOs.
	dropped map[uint64]bool
}

func openTree(folder string, reserve func(bytes int64) error) (*tree, error) {
	root, err := unix.Open(folder, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return &tree{root: root, reserve: reserve, buffer: make([]byte, 256<<10)}, os.NewSyscallError("open", err)
}

func (t *tree) close() { _ = unix.Close(t.root) } // nothing was written through it

func (t *tree) open(name string, flags uint64) (int, error) {
	const confined = unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS | unix.RESOLVE_NO_XDEV
	for {
		fd, err := unix.Openat2(t.root, name, &unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: confined})
		// The kernel gives up if anything on the machine is renamed or mounted while it follows "..".
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return fd, err
		}
	}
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

func (t *tree) applyLayer(stored io.Reader, diffID string) error {
	plain, err := image.Decompress(stored)
	if err != nil {
		return err
	}
	defer plain.Close()
	t.added, t.dropped = map[uint64]bool{}, map[uint64]bool{}
	return t.reader.ReadLayer(plain, diffID, t.apply)
}

func (t *tree) apply(header *tar.Header, content io.Reader) error {
	folder, base := path.Dir(header.Name), path.Base(header.Name)
	if base == image.OpaqueWhiteout {
		return t.removeLowerIn(folder)
	}
	if removed, isWhiteout := strings.CutPrefix(base, image.WhiteoutPrefix); isWhiteout {
		return t.removeLower(path.Join(folder, removed))
	}
	for name := header.Name; name != "." && !t.added[xxhash.Sum64String(name)]; name = path.Dir(name) {
		t.added[xxhash.Sum64String(name)] = true
	}
	if header.Typeflag == tar.TypeLink && t.dropped[xxhash.Sum64String(header.Linkname)] {
		header.Typeflag = tar.TypeFifo // so this name is dropped too
	}
	switch hash := xxhash.Sum64String(header.Name); header.Typeflag {
	case tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
		t.dropped[hash] = true
	default:
		delete(t.dropped, hash)
	}
	return t.put(header, content)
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
	case tar.TypeReg, tar.TypeGNUSparse:
		return t.putFile(folder, base, header, content)
	case tar.TypeSymlink:
		return unix.Symlinkat(header.Linkname, folder, base)
	case tar.TypeLink:
		return t.putHardLink(folder, base, header.Linkname)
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

// removeLower removes what lower layers have at a path. A whiteout hides nothing of its own layer, whichever comes first.
func (t *tree) removeLower(name string) error {
	if err := t.reader.Count(0); err != nil { // or whiteouts could visit the same files without end
		return err
	}
	folder, err := t.open(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return unlessMissing(err)
	}
	defer unix.Close(folder)
	switch kind := kindOf(folder, path.Base(name)); {
	case kind != 0 && !t.added[xxhash.Sum64String(name)]:
		return remove(folder, path.Base(name))
	case kind == unix.S_IFDIR:
		return t.removeLowerIn(name)
	}
	return nil
}

func (t *tree) removeLowerIn(folder string) error {
	names, err := t.list(folder, -1)
	for i := 0; i < len(names) && err == nil; i++ {
		err = t.removeLower(path.Join(folder, names[i]))
	}
	return err
}

// list returns up to so many of a folder's names, or all for -1. What is no folder has none.
func (t *tree) list(folder string, most int) ([]string, error) {
	fd, err := t.open(folder, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, unlessMissing(err)
	}
	file := os.NewFile(uintptr(fd), folder)
	defer file.Close()
	names, err := file.Readdirnames(most)
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return names, err
}

func unlessMissing(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return err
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
