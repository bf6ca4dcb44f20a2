package buildcache

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"
)

const (
	// entryBytes is the least that an entry counts for, which bounds their number too.
	entryBytes = 4096
	// maxDepth bounds the worker's effort on a cache. A deeper folder counts as too large.
	maxDepth = 64
)

// usage describes a file or a tree.
type usage struct {
	bytes int64
	// usedNs is when one of its files was last read or written, and read says whether any has been read.
	usedNs int64
	read   bool
	// changedNs is when one of its files was last written, or a name was added to one of its folders or removed.
	changedNs int64
	// hasContent is set if one of its files or links is not empty.
	hasContent bool
}

func (u *usage) add(other usage) {
	*u = usage{
		u.bytes + other.bytes, max(u.usedNs, other.usedNs), u.read || other.read,
		max(u.changedNs, other.changedNs), u.hasContent || other.hasContent,
	}
}

// measureFolder is measure for a whole cache. One that is gone takes no space.
func measureFolder(path string, most int64) usage {
	top, err := openTop(path)
	if err != nil {
		return usage{}
	}
	defer top.Close()
	return measure(top, most, 0)
}

// measure returns the usage of what is in a folder. It stops once that is more than most bytes, which it also is if
// some part cannot be measured. What vanishes meanwhile takes no space.
func measure(dir *os.Root, most int64, depth int) (total usage) {
	for name, err := range namesIn(dir) {
		var info fs.FileInfo
		if err == nil {
			info, err = dir.Lstat(name)
		}
		if err == nil {
			total.add(measureEntry(dir, info, most-total.bytes, depth))
		}
		if total.bytes > most || errors.Is(err, fs.ErrPermission) {
			total.bytes = max(total.bytes, most+1)
			break
		}
	}
	return total
}

func measureEntry(dir *os.Root, info fs.FileInfo, most int64, depth int) usage {
	stat := info.Sys().(*syscall.Stat_t)
	own := usage{bytes: max(stat.Blocks*512, entryBytes)}
	if info.ModTime().Before(time.Now()) { // a program may have set any other
		own.changedNs = stat.Mtim.Nano()
	}
	if !info.IsDir() {
		accessed, modified := stat.Atim.Nano(), stat.Mtim.Nano()
		own.usedNs, own.read = max(accessed, modified), accessed > modified
		own.hasContent = info.Size() > 0
		if info.Mode().IsRegular() && own.read && accessed > stat.Ctim.Nano() {
			// Under relatime the kernel notes only the first read since the inode changed. This has it note the next.
			_ = dir.Chtimes(info.Name(), time.Unix(0, accessed), time.Time{})
		}
		return own
	}
	if depth == maxDepth {
		return usage{bytes: most + 1}
	}
	child, err := openFolder(dir, info.Name())
	if errors.Is(err, fs.ErrPermission) {
		return usage{bytes: most + 1}
	} else if err == nil {
		defer child.Close()
		own.add(measure(child, most, depth+1))
	}
	return own
}
