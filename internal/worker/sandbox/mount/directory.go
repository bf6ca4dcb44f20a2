package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Lookup describes a name, or tells the kernel to remember that it is missing.
func (m *Mount) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return m.dispatch(header, func(r request) error {
		path, err := r.child(name)
		if err != nil {
			return err
		}
		if hear := m.device.options.LookingUp; hear != nil {
			hear(r.fs, path)
		}
		if err := m.awaitEntry(r, header.Pid, name, path); err != nil {
			return err
		}
		info, err := r.fs.Stat(path)
		if errors.Is(err, syscall.ENOENT) {
			m.nodes.remove(r.node, name, nil)
			if m.device.exact && r.fs.IsMissingToAll(path, err) {
				*out = fuse.EntryOut{EntryValid: forever}
				return nil
			}
		}
		if err == nil && info.Mode&agent.ModeType == agent.ModeFile && r.fs.NoteLookup(path) != nil {
			*out = m.entry(m.unreadableFile(r.node), path, info)
			return nil //nolint:nilerr // the program meets the error when it reads
		}
		if err == nil {
			n := m.enter(r, name, info, out)
			m.kernel.afterReply = func() { m.prepareAfter(r, n) }
		}
		return err
	})
}

// unreadableFile returns a new node that can be opened, and whose reads all fail. Git takes an object that it cannot
// open to be missing, and would answer that a commit has no such path.
func (m *Mount) unreadableFile(dir *node) *node {
	const noName = "/"
	n := m.nodes.reference(dir, noName, agent.ModeFile)
	m.nodes.remove(dir, noName, nil)
	return n
}

func (m *Mount) enter(dir request, name string, info agent.Info, out *fuse.EntryOut) *node {
	path := keys.Child(dir.path, name)
	if info.Mode&agent.ModeType == agent.ModeFile {
		m.expectContent(dir.node, name, path, contentOf(m.fs.CommittedDigest(path), info))
	}
	n := m.nodes.reference(dir.node, name, info.Mode&agent.ModeType)
	*out = m.entry(n, path, info)
	r := request{fs: dir.fs, node: n, path: path}
	if m.planPush(r, info); n.pushBytes > 0 {
		out.AttrValid = 0
	}
	if n.inherited.Load() != 0 {
		m.fs.NoteContentRead(path)
	}
	n.seen = true
	return n
}

// create adds a name to a directory, with a new node.
func (m *Mount) create(header *fuse.InHeader, name string, out *fuse.EntryOut, add func(branch.FS, string) (agent.Info, error)) fuse.Status {
	return m.dispatch(header, func(r request) error {
		path, err := r.child(name)
		if err != nil {
			return err
		}
		info, err := add(r.fs, path)
		if err != nil {
			return err
		}
		m.nodes.remove(r.node, name, nil)
		m.nodes.touch(r.node)
		m.enter(r, name, info, out)
		return nil
	})
}

// Mknod makes a regular file, a FIFO or a socket. The kernel uses it for creat too.
func (m *Mount) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&agent.ModeType != agent.ModeFile {
		return m.create(&in.InHeader, name, out, func(fs branch.FS, path string) (agent.Info, error) {
			return fs.Mknod(path, in.Mode)
		})
	}
	return m.create(&in.InHeader, name, out, func(fs branch.FS, path string) (agent.Info, error) {
		info, err := fs.Create(path, in.Mode&permissionBits)
		if errors.Is(err, syscall.EEXIST) { // a typed call has just made it. This has the kernel look again, and open it unless O_EXCL says not to
			err = syscall.ESTALE
		}
		return info, err
	})
}

// Mkdir makes a directory.
func (m *Mount) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	status := m.create(&in.InHeader, name, out, branch.FS.Mkdir)
	if status.Ok() {
		made, _, _ := m.nodes.resolve(out.NodeId)
		m.nodes.setDirectoryMode(made, in.Mode)
		out.Mode ^= made.toggled.Load()
	}
	return status
}

// Symlink makes a symbolic link.
func (m *Mount) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return m.create(header, name, out, func(fs branch.FS, path string) (agent.Info, error) {
		return fs.Symlink(path, target)
	})
}

// Unlink removes a file or link.
func (m *Mount) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return m.dispatch(header, func(r request) error { return m.displace(r, name, r.fs.Remove) })
}

// Rmdir removes an empty directory.
func (m *Mount) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return m.dispatch(header, func(r request) error { return m.displace(r, name, r.fs.Rmdir) })
}

// Rename moves a name. The kernel has already checked RENAME_NOREPLACE.
func (m *Mount) Rename(_ <-chan struct{}, in *fuse.RenameIn, fromName, toName string) fuse.Status {
	if in.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	return m.dispatch(&in.InHeader, func(from request) error {
		source, err := from.child(fromName)
		if err != nil {
			return err
		}
		to := m.locate(from, in.Newdir)
		if err := m.displace(to, toName, func(target string) error { return to.fs.Rename(source, target) }); err != nil {
			return err
		}
		for _, file := range m.nodes.move(from.node, fromName, to.node, toName) {
			m.nodes.touch(file)
			m.retime(file, keys.Child(to.path, toName))
			m.kernel.dropAttributes(file) // its time may have changed with its path
		}
		m.nodes.touch(from.node)
		return nil
	})
}

// displace makes a change that takes away whatever a name holds. The kernel does not say which files
// are open, so any file that it knows keeps its content until it is forgotten.
func (m *Mount) displace(r request, name string, change func(path string) error) error {
	path, err := r.child(name)
	if err != nil {
		return err
	}
	var handle keptFile
	if n := m.nodes.referenced(r.node, name); n != nil && n.kind == agent.ModeFile {
		m.nodes.touch(n) // it may have other names
		if opened, err := r.fs.Open(path); err == nil {
			handle = opened
		} else if !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	if err := change(path); err != nil {
		if handle != nil {
			handle.Close()
		}
		return err
	}
	m.nodes.remove(r.node, name, handle)
	m.nodes.touch(r.node)
	return nil
}
