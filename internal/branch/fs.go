// Package branch records what one attempt reads and changes.
//
// *Branch implements agent.Calls, the typed calls. FS gives the file system calls.
package branch

import (
	"errors"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// Branch is one attempt's private view of the workspace. It is safe for concurrent use.
type Branch struct{ agent.Calls }

// Errno returns the errno that stands for an error of this package: 0 for nil, and EIO if it has none.
func Errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return syscall.EIO
}

// FS is the branch as a file system. Paths are relative, "" is the root, and links are never followed.
// Any call may block, on a store or on a reservation; every call returns once the attempt is stopped.
type FS struct {
	Branch *Branch
	// Program names the calling program. It may be nil, and is called only when the read quota is passed.
	Program func() string
}

// Entry is one name in a directory.
type Entry struct {
	Name string
	Type uint32 // agent.ModeFile, agent.ModeLink or agent.ModeDir
}

// OnChange registers changed, which hears each path whose content, metadata or existence was changed by
// anything but FS: a typed call or a repair. It is called with no lock held, before that call returns.
// The kernel's entry, attributes and pages for the path, and its parent's listing, are then out of date.
func (b *Branch) OnChange(changed func(path string)) {}

// Stat describes a path.
func (f FS) Stat(path string) (agent.Info, error) { return agent.Info{}, syscall.ENOSYS }

// List returns a directory's entries, sorted by name. It reads only their names and types.
func (f FS) List(dir string) ([]Entry, error) { return nil, syscall.ENOSYS }

// ReadAt reads part of a file. A short count means the end of the file, and is not an error.
func (f FS) ReadAt(path string, p []byte, offset int64) (int, error) { return 0, syscall.ENOSYS }

// WriteAt writes all of p into an existing file.
func (f FS) WriteAt(path string, p []byte, offset int64) error { return syscall.ENOSYS }

// Create makes an empty file with the given permission bits. It fails with EEXIST if the path is taken.
func (f FS) Create(path string, permissions uint32) (agent.Info, error) {
	return agent.Info{}, syscall.ENOSYS
}

// Truncate sets a file's size.
func (f FS) Truncate(path string, size int64) error { return syscall.ENOSYS }

// Chmod sets a file's permission bits. A directory has none of its own, so there it does nothing.
func (f FS) Chmod(path string, permissions uint32) error { return syscall.ENOSYS }

// SetMtime sets a file's modification time, as this branch sees it. On a directory it does nothing.
func (f FS) SetMtime(path string, mtimeNs int64) error { return syscall.ENOSYS }

// Symlink makes a link at path.
func (f FS) Symlink(path, target string) (agent.Info, error) { return agent.Info{}, syscall.ENOSYS }

// Readlink returns a link's target.
func (f FS) Readlink(path string) (string, error) { return "", syscall.ENOSYS }

// Mkdir makes a directory. It is committed only if a file ends up under it.
func (f FS) Mkdir(path string) (agent.Info, error) { return agent.Info{}, syscall.ENOSYS }

// Rmdir removes an empty directory.
func (f FS) Rmdir(path string) error { return syscall.ENOSYS }

// Remove removes a file or link.
func (f FS) Remove(path string) error { return syscall.ENOSYS }

// Rename moves a file, link or directory as rename(2) does, replacing what is at to.
func (f FS) Rename(from, to string) error { return syscall.ENOSYS }

// Open returns a handle that follows the file through renames, and still works once it is removed or replaced.
func (f FS) Open(path string) (*Handle, error) { return nil, syscall.ENOSYS }

// Handle is an open file. Its calls are those of FS.
type Handle struct{}

// Stat describes the file.
func (h *Handle) Stat() (agent.Info, error) { return agent.Info{}, syscall.ENOSYS }

// ReadAt reads part of the file. A short count means its end.
func (h *Handle) ReadAt(p []byte, offset int64) (int, error) { return 0, syscall.ENOSYS }

// WriteAt writes all of p.
func (h *Handle) WriteAt(p []byte, offset int64) error { return syscall.ENOSYS }

// Truncate sets the file's size.
func (h *Handle) Truncate(size int64) error { return syscall.ENOSYS }

// Close lets a removed file give its space back. Whatever is left open is closed with the branch.
func (h *Handle) Close() {}
