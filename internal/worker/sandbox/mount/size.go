package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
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

// resize drops the content of a file that is in use, and tells the kernel its size. Programs must be paused.
func (m *Mount) resize(dir *node, name string, n *node, path string) {
	m.kernel.dropContent(n)
	info, err := m.fs.Restat(path)
	if err != nil || info.Mode&agent.ModeType != n.kind {
		m.nodes.remove(dir, name, nil) // or its descriptors would lead to the next file at that path
		return
	}
	m.alias.Store(&alias{n, fuse.EntryOut{NodeId: n.kernelID(), Attr: m.attributes(n, info)}})
	if err := m.device.listTop(); err != nil || m.alias.Swap(nil) != nil {
		m.fs.Fail(fmt.Errorf("tell the kernel the size of %q: %w", path, cmp.Or(err, error(syscall.EIO))))
	}
	m.kernel.dropEntry(top, aliasName)
}

// alias is what the top folder's next listing holds.
type alias struct {
	node  *node
	entry fuse.EntryOut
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
	if a := d.serving.alias.Swap(nil); a != nil {
		d.serving.nodes.referenceAgain(a.node)
		*out.AddDirLookupEntry(fuse.DirEntry{Name: aliasName, Mode: a.node.kind, Ino: a.node.id, Off: 1}) = a.entry
	}
	return fuse.OK
}
