package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// Create makes a file and opens it for direct I/O, so that its creator's writes need no pages.
func (m *Mount) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return m.Mknod(cancel, &fuse.MknodIn{InHeader: in.InHeader, Mode: in.Mode}, name, &out.EntryOut)
}
