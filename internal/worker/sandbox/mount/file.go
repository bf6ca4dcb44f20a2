package mount

import (
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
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
	if !r.removed && m.nodes.links(r.node) > 1 {
		return linked{named{r.fs, r.path}, m, r}, nil
	}
	if !r.removed {
		return named{r.fs, r.path}, nil
	}
	if handle := m.nodes.handle(r.node); handle != nil {
		return handle, nil
	}
	return nil, syscall.ESTALE
}

// Open answers ENOSYS, which lets every open of a file succeed without a request.
func (m *Mount) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Flush answers ENOSYS, which does the same for every close. Nothing is ever left to flush.
func (m *Mount) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read reads part of a file.
func (m *Mount) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	var count int
	status := m.dispatch(&in.InHeader, func(r request) error {
		if err := m.awaitRange(r, int64(in.Offset), int(in.Size)); err != nil {
			return err
		}
		m.window.sawRead()
		m.reads.Add(1)
		defer m.notePages(r)
		if !r.removed {
			content, committed, err := r.fs.Committed(r.path, int64(in.Offset), int(in.Size))
			if committed {
				copy(m.kernel.reply.message[1:], content[:])
			}
			if committed || err != nil {
				return err
			}
		}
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
	mapped := in.WriteFlags&fuse.WRITE_CACHE != 0
	if mapped {
		m.mappedWrites.Add(1)
	}
	return uint32(len(data)), m.dispatch(&in.InHeader, func(r request) error {
		m.noteChange(r.node)
		file, err := m.content(r)
		if err != nil {
			return err
		}
		offset := int64(in.Offset)
		if mapped {
			return writeBack(r, file, data, offset)
		}
		if _, plain := file.(named); plain {
			// The program prepares its next write while this one goes to the disk.
			accept := func() { m.kernel.replyEarly(in.Unique, fuse.WriteOut{Size: uint32(len(data))}) }
			return r.fs.WriteBehind(r.path, data, offset, accept)
		}
		return file.WriteAt(data, offset)
	})
}

// writeBack writes mapped pages. The program may never hear of an error, so it must not go on to commit
// without them, unless their file is gone anyway.
func writeBack(r request, file content, data []byte, offset int64) error {
	err := file.WriteAt(data, offset)
	switch errno := branch.Errno(err); {
	case err == nil, r.removed, errno == syscall.ENOENT:
	case errno == syscall.ESTALE:
		r.fs.LoseWrite()
	default:
		r.fs.Fail(fmt.Errorf("save the pages of a mapped file: %w", err))
	}
	return err
}

// Fallocate lengthens a file. A branch has no blocks to set aside, or to take out of one.
func (m *Mount) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
		return fuse.Status(syscall.EOPNOTSUPP)
	}
	return m.dispatch(&in.InHeader, func(r request) error {
		file, err := m.content(r)
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if end := int64(in.Offset + in.Length); err == nil && in.Mode == 0 && end > info.Size {
			m.noteChange(r.node)
			return file.Truncate(end)
		}
		return err
	})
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
