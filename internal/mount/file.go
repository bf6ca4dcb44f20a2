package mount

import (
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/limits"
)

const (
	permissionBits = 0o777
	blockBytes     = 4096
)

// content is a file, whether it still has a path or not.
type content interface {
	Stat() (agent.Info, error)
	ReadAt(p []byte, offset int64) (int, error)
	WriteAt(p []byte, offset int64) error
	Truncate(size int64) error
}

type named struct {
	fs   branch.FS
	path string
}

func (n named) Stat() (agent.Info, error)                  { return n.fs.Stat(n.path) }
func (n named) ReadAt(p []byte, offset int64) (int, error) { return n.fs.ReadAt(n.path, p, offset) }
func (n named) WriteAt(p []byte, offset int64) error       { return n.fs.WriteAt(n.path, p, offset) }
func (n named) Truncate(size int64) error                  { return n.fs.Truncate(n.path, size) }

func (m *Mount) content(r request) (content, error) {
	if !r.removed {
		return named{r.fs, r.path}, nil
	}
	if handle := m.nodes.handle(r.node); handle != nil {
		return handle, nil
	}
	return nil, syscall.ESTALE
}

func (m *Mount) attributes(n *node, info agent.Info) fuse.Attr {
	if n.kind == agent.ModeDir {
		info.MtimeNs = max(info.MtimeNs, m.nodes.changedNs(n))
	}
	attributes := fuse.Attr{
		Ino: n.id, Mode: info.Mode, Size: uint64(info.Size), Blocks: uint64(info.Size+511) / 512, Blksize: blockBytes,
		Nlink: 1, // on a directory this tells find that subdirectories are not counted
		Owner: fuse.Owner{Uid: m.options.Owner, Gid: m.options.Owner},
	}
	modified := time.Unix(0, info.MtimeNs)
	attributes.SetTimes(&modified, &modified, &modified)
	return attributes
}

func (m *Mount) describe(r request, out *fuse.AttrOut) error {
	r.node.pushBytes = 0                          // with its attributes, the kernel can open the file
	info := agent.Info{Mode: r.node.kind | 0o755} // all that is left of a removed directory or link
	if !r.removed || r.node.kind == agent.ModeFile {
		file, err := m.content(r)
		if err != nil {
			return err
		}
		if info, err = file.Stat(); err != nil {
			return err
		}
	}
	if info.Mode&agent.ModeType != r.node.kind {
		return syscall.ESTALE
	}
	*out = fuse.AttrOut{AttrValid: forever, Attr: m.attributes(r.node, info)}
	if r.removed {
		out.Nlink = 0
	}
	return nil
}

// GetAttr describes a node.
func (m *Mount) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return m.dispatch(&in.InHeader, func(r request) error {
		if r.node.pushBytes > 0 && !r.removed {
			m.push(r, nil)
		}
		err := m.describe(r, out)
		if err == nil {
			m.tellSize(r, int64(out.Size))
		}
		return err
	})
}

// SetAttr changes a node's size, mode or modification time. The kernel has refused any change of owner.
func (m *Mount) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return m.dispatch(&in.InHeader, func(r request) error {
		size, resized := in.GetSize()
		if resized {
			file, err := m.content(r)
			if err == nil {
				err = file.Truncate(int64(size))
			}
			if err != nil {
				return err
			}
		}
		if mode, ok := in.GetMode(); ok && !r.removed {
			if err := r.fs.Chmod(r.path, mode&permissionBits); err != nil {
				return err
			}
		}
		// The branch has already timed a truncation, and it knows better than the kernel's "now".
		if modified, ok := in.GetMTime(); ok && !r.removed && !resized {
			if err := r.fs.SetMtime(r.path, modified.UnixNano()); err != nil {
				return err
			}
		}
		err := m.describe(r, out)
		r.node.size.Store(int64(out.Size)) // the kernel drops its pages if this reply changes the size
		return err
	})
}

// Open answers ENOSYS, which lets every open of a file succeed without a request.
func (m *Mount) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Flush answers ENOSYS, which does the same for every close. Nothing is ever left to flush.
func (m *Mount) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read reads part of a file.
func (m *Mount) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	m.appetite.sawRead()
	var count int
	status := m.dispatch(&in.InHeader, func(r request) error {
		file, err := m.content(r)
		if err == nil {
			count, err = file.ReadAt(buffer[:in.Size], int64(in.Offset))
		}
		return err
	})
	return fuse.ReadResultData(buffer[:count]), status
}

// Write writes part of a file.
func (m *Mount) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), m.dispatch(&in.InHeader, func(r request) error {
		file, err := m.content(r)
		if err != nil {
			return err
		}
		offset := int64(in.Offset)
		if in.WriteFlags&fuse.WRITE_CACHE != 0 {
			return writeBack(r, file, data, offset)
		}
		// The kernel appends at the size that it last heard of, which a typed call may have changed since.
		if in.Flags&syscall.O_APPEND != 0 {
			info, err := file.Stat()
			if err != nil {
				return err
			}
			if offset != info.Size {
				m.dropMisplaced(r.node, offset, offset+int64(len(data)))
				offset = info.Size
			}
		}
		err = file.WriteAt(data, offset)
		if end := offset + int64(len(data)); err == nil && end > r.node.size.Load() {
			r.node.size.Store(end)
		}
		return err
	})
}

// writeBack writes mapped pages. The program may never hear of an error, so it must not go on to commit
// without them, unless their file is gone anyway.
func writeBack(r request, file content, data []byte, offset int64) error {
	err := file.WriteAt(data, offset)
	if errno := branch.Errno(err); err != nil && !r.removed && errno != syscall.ENOENT && errno != syscall.ESTALE {
		r.fs.Fail(fmt.Errorf("save the pages of a mapped file: %w", err))
	}
	return err
}

// Readlink returns a link's target.
func (m *Mount) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	var target string
	status := m.dispatch(header, func(r request) (err error) {
		if r.removed {
			return syscall.ENOENT
		}
		target, err = r.fs.Readlink(r.path)
		return err
	})
	return []byte(target), status
}

// StatFs describes a file system with room for one commit.
func (m *Mount) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blocks = limits.CommitBytes / blockBytes
	*out = fuse.StatfsOut{
		Blocks: blocks, Bfree: blocks, Bavail: blocks, Bsize: blockBytes, Frsize: blockBytes,
		Files: limits.CommitPaths, Ffree: limits.CommitPaths, NameLen: limits.NameLength,
	}
	return fuse.OK
}
