package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
)

// The kernel keeps a size for each file, apart from its attributes and pages. Reads, appends, sendfile, splice and
// page faults use it without asking, no invalidation resets it, and no notification can lower it. Only a reply can.
//
// So the worker makes the kernel ask. It lists the top folder, which no program can reach, and answers itself with
// a second name for the file's inode, and the new size.

const aliasName = "resized"

// resize drops the content of a file that is in use, and tells the kernel its size. If a move has replaced the file, its
// node keeps the old one instead. Programs must be paused.
func (m *Mount) resize(dir *node, name string, n *node, path string) {
	n.changed.Store(true)
	m.kernel.dropContent(n)
	info, err := m.fs.Restat(path)
	if m.leaveOld(dir, name, n, path) {
		return
	}
	if err != nil || info.Mode&agent.ModeType != n.kind {
		m.nodes.remove(dir, name, nil) // or its descriptors would lead to the next file at that path
		return
	}
	if err := m.withAlias(n, info, func() { m.kernel.dropEntry(top, aliasName) }); err != nil {
		m.fs.Fail(fmt.Errorf("tell the kernel the size of %q: %w", path, err))
	}
}

// An alias is a name for a file in the top folder.
type alias struct {
	name  string
	entry fuse.EntryOut
}

// listInTop gives the kernel some aliases. Each is a reference to its inode, which the caller must have counted.
func (d *Device) listInTop(aliases []alias) error {
	const perPage = 16
	for some := range slices.Chunk(aliases, perPage) {
		d.aliases.Store(&some)
		err := d.listTop()
		if unasked := d.aliases.Swap(nil); err != nil || unasked != nil {
			return cmp.Or(err, error(syscall.EIO))
		}
	}
	return nil
}

// listTop reads only the start, because the kernel would cache a whole listing.
func (d *Device) listTop() error {
	if os.Geteuid() == 0 { // the kernel takes requests only from ids that the sandbox knows
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		former, _ := unix.SetfsgidRetGid(0) // it reports no error
		defer func() { _ = unix.Setfsgid(former) }()
	}
	return d.withTop(func(folder int) error {
		_, err := unix.Seek(folder, 0, io.SeekStart)
		if err == nil {
			_, err = unix.Getdents(folder, make([]byte, blockBytes))
		}
		return err
	})
}

// ReadDirPlus answers for the top folder, and leaves the others to the branch.
func (d *Device) ReadDirPlus(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if in.NodeId != top.id {
		return d.serving.ReadDirPlus(cancel, in, out)
	}
	if aliases := d.aliases.Swap(nil); aliases != nil {
		for i, a := range *aliases {
			name := fuse.DirEntry{Name: a.name, Mode: a.entry.Mode, Ino: a.entry.Ino, Off: uint64(i + 1)}
			*out.AddDirLookupEntry(name) = a.entry
		}
	}
	return fuse.OK
}
