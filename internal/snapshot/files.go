package snapshot

import (
	"hash/maphash"

	"github.com/branchyard/branchyard/internal/pb"
)

// A file is an entry with its body and path in one block. A worker caches hundreds of thousands,
// and pays for each block at every lookup and every collection.
type file struct {
	path  []byte
	short [56]byte // holds the path if it fits
	entry pb.Entry
	body  pb.Body
}

// decode keeps encoded.
func (f *file) decode(encoded []byte) error {
	f.entry.Body = &f.body
	if err := f.entry.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if f.entry.Kind != pb.Entry_FILE {
		f.entry.Body = nil
	}
	// A caller that appends must get a copy.
	f.entry.Content = f.entry.Content[:len(f.entry.Content):len(f.entry.Content)]
	return checkContent(&f.entry)
}

// fileOf shares the body and content of an entry from a listing.
func fileOf(e *pb.Entry) *file {
	return &file{entry: pb.Entry{
		Kind: e.Kind, Version: e.Version, Mode: e.Mode, MtimeNs: e.MtimeNs, Size: e.Size, Body: e.Body,
		BaseVersion: e.BaseVersion, Edits: e.Edits, Content: e.Content, HasContent: e.HasContent,
	}}
}

// cached returns some version of a small file, or nil.
func (c *Client) cached(path string) *pb.Entry {
	if f := c.files.get(maphash.String(c.files.seed, path)); f != nil && string(f.path) == path {
		return &f.entry
	}
	return nil
}

// keep caches a file that came with its content, and that nobody else has yet.
func (c *Client) keep(path string, f *file) {
	if f.entry.HasContent {
		f.path = append(f.short[:0], path...)
		c.files.put(maphash.String(c.files.seed, path), f, len(path)+len(f.entry.Content))
	}
}
