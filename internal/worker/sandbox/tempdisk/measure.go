package tempdisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const (
	// entryBytes is the least that a file or folder counts for, which bounds their number too.
	entryBytes = 4096
	blockBytes = 512
	// bytesPerInode is the most room that one inode stands for.
	bytesPerInode = 64 << 10
	// maxDepth bounds the descriptors of one walk.
	maxDepth = 128
)

// usage is the room that some files take. A file with several names counts once.
type usage struct {
	bytes, files int64
	// hidden is set if a folder was too deep to look into, or closed to the worker.
	hidden bool
	inodes map[uint64]bool
}

func (u *usage) add(file *unix.Statx_t) {
	bytes := int64(file.Blocks) * blockBytes
	if file.Nlink != 1 && bytes > entryBytes {
		if u.inodes[file.Ino] {
			bytes = 0
		}
		u.inodes[file.Ino] = true
	}
	u.bytes += max(bytes, entryBytes)
	u.files++
}

// weight returns the bytes that the files count for against a disk's room. That is more than their size if they are a
// larger part of its free inodes, which are zero if it has no fixed number.
func (u *usage) weight(freeBytes int64, freeInodes uint64) int64 {
	if freeInodes == 0 {
		return u.bytes
	}
	return max(u.bytes, u.files*int64(min(uint64(freeBytes)/freeInodes, bytesPerInode)))
}

// measure stops once it has counted more than most bytes. What vanishes meanwhile takes no room.
func (f *Folders) measure(most int64) usage {
	u := usage{inodes: map[uint64]bool{}}
	for _, path := range f.Paths {
		u.addFolder(unix.AT_FDCWD, path, most, 0)
	}
	return u
}

// addFolder follows no link, and changes nothing that the folder's programs could see but times of access.
func (u *usage) addFolder(parent int, name string, most int64, depth int) {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		u.hidden = u.hidden || errors.Is(err, fs.ErrPermission)
		return
	}
	folder := os.NewFile(uintptr(fd), name)
	defer folder.Close()
	for u.bytes <= most {
		names, err := folder.Readdirnames(256)
		if err != nil {
			return
		}
		for _, name := range names {
			var file unix.Statx_t
			if err := unix.Statx(fd, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &file); err != nil {
				u.hidden = u.hidden || errors.Is(err, fs.ErrPermission)
				continue
			}
			u.add(&file)
			if isFolder := file.Mode&unix.S_IFMT == unix.S_IFDIR; isFolder && depth < maxDepth {
				u.addFolder(fd, name, most, depth+1)
			} else if isFolder {
				u.hidden = true
			}
		}
	}
}

// addUnlinkedOf spares a command the search if it had no such file, and has not run since. Most agents are waiting.
func (u *usage) addUnlinkedOf(user *User) {
	var cpu time.Duration
	if user.CPU != nil {
		cpu = user.CPU()
	}
	if cpu != 0 && cpu == user.noneUnlinkedAt {
		return
	}
	before := u.bytes
	u.addUnlinked(user.Proc)
	if u.bytes == before {
		user.noneUnlinkedAt = cpu
	}
}

// addUnlinked adds the temporary files that have no name, and that a process under proc has open.
func (u *usage) addUnlinked(proc string) {
	links, _ := filepath.Glob(proc + "/[1-9]*/fd/*") // the pattern is valid
	for _, link := range links {
		target, _ := os.Readlink(link) // it may have been closed
		holds := func(folder string) bool { return strings.HasPrefix(target, folder+"/") }
		if !strings.HasSuffix(target, " (deleted)") || !slices.ContainsFunc(confine.TemporaryFolders, holds) {
			continue
		}
		// By now the descriptor may be one of the workspace, whose server must not be asked.
		var file unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &file)
		if err == nil && file.Nlink == 0 {
			u.add(&file)
		}
	}
}

// freeInodesAt returns zero if it cannot tell.
func freeInodesAt(path string) uint64 {
	var disk unix.Statfs_t
	_ = unix.Statfs(path, &disk)
	return disk.Ffree
}

// freeBytesAt returns the room on a disk, which is little too if it is about to run out of inodes.
func freeBytesAt(path string) (int64, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(path, &disk); err != nil {
		return 0, err
	}
	free := int64(disk.Bavail) * disk.Bsize
	if disk.Files > 0 && disk.Ffree < uint64(free/bytesPerInode) {
		free = int64(disk.Ffree) * bytesPerInode
	}
	return free, nil
}
