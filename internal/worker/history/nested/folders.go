package nested

import (
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

var scratchFolders = append([]string{confine.SharedMemory}, confine.TemporaryFolders...)

// folders reads a sandbox's temporary folders, by the paths that its programs use. No link leads out of one.
// What cannot be read looks missing.
type folders struct {
	roots map[string]*os.Root
	// last is the only file that is open, and lastName its path.
	last     *os.File
	lastName string
}

func openFolders(sandboxRoot string) (*folders, error) {
	f := &folders{roots: map[string]*os.Root{}}
	for _, name := range scratchFolders {
		root, err := os.OpenRoot(sandboxRoot + name)
		if err != nil {
			f.close()
			return nil, err
		}
		f.roots[name] = root
	}
	return f, nil
}

func (f *folders) close() {
	for _, root := range f.roots {
		_ = root.Close()
	}
	_ = f.last.Close()
}

// locate returns the folder that holds a path, or nil, and the path from there.
func (f *folders) locate(name string) (*os.Root, string) {
	for top, root := range f.roots {
		if rest, within := strings.CutPrefix(name+"/", top+"/"); within {
			return root, path.Join(".", rest)
		}
	}
	return nil, ""
}

// open does not wait for a pipe.
func (f *folders) open(name string) (_ *os.File, err error) {
	if root, rest := f.locate(name); root == nil {
		return nil, fs.ErrNotExist
	} else if f.last == nil || name != f.lastName {
		_ = f.last.Close()
		f.lastName = name
		f.last, err = root.OpenFile(rest, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	}
	return f.last, err
}

func (f *folders) list(dir string) []fs.DirEntry {
	f.lastName = "" // a listing goes on from where the last one ended
	file, _ := f.open(dir)
	entries, _ := file.ReadDir(-1)
	return entries
}

// file is Branch.OwnFile for a file or a link there.
func (f *folders) file(name string) (mode uint32, content *io.SectionReader) {
	root, rest := f.locate(name)
	if root == nil {
		return 0, nil
	}
	switch info, err := root.Lstat(rest); {
	case err == nil && info.Mode().IsRegular():
		return syscall.S_IFREG | uint32(info.Mode().Perm()), io.NewSectionReader(folderFile{f, name}, 0, info.Size())
	case err == nil && info.Mode().Type() == fs.ModeSymlink:
		target, _ := root.Readlink(rest)
		return syscall.S_IFLNK | 0o777, io.NewSectionReader(strings.NewReader(target), 0, int64(len(target)))
	}
	return 0, nil
}

type folderFile struct {
	in   *folders
	name string
}

func (f folderFile) ReadAt(into []byte, offset int64) (int, error) {
	file, err := f.in.open(f.name)
	if err != nil {
		return 0, err
	}
	return file.ReadAt(into, offset)
}
