package storeclient

import (
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A file is an entry with its body and path in one block. A worker caches hundreds of thousands,
// and pays for each block at every lookup and every collection.
type file struct {
	path  []byte
	short [56]byte // holds the path if it fits
	validity
	entry pb.Entry
	body  pb.Body
	// listing is not nil if this stands for the entries of the directory at path.
	listing []*pb.Entry
	removed bool // the listing has the names that were
}

// decode keeps encoded. If the content is left out, it makes it from the known version of the file, where it can.
func (f *file) decode(encoded []byte, known *file) error {
	f.entry.Body = &f.body
	if err := f.entry.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if f.entry.Kind != pb.Entry_FILE {
		f.entry.Body = nil
	}
	if len(f.body.Delta) > 0 && known != nil && !f.entry.HasContent && f.entry.Edits == 0 && f.entry.Size <= storeapi.SmallFile {
		content, err := delta.Advance(&known.entry, f.body.Delta)
		f.entry.Content, f.entry.HasContent = content, err == nil
	}
	// A caller that appends must get a copy.
	f.entry.Content = f.entry.Content[:len(f.entry.Content):len(f.entry.Content)]
	return checkContent(&f.entry)
}

// fileOf shares the body and content of an entry from a listing.
func fileOf(e *pb.Entry) *file {
	return &file{entry: pb.Entry{
		Kind: e.Kind, Version: e.Version, Mode: e.Mode, MtimeNs: e.MtimeNs, Size: e.Size, Body: e.Body,
		BaseVersion: e.BaseVersion, Edits: e.Edits, Content: e.Content, HasContent: e.HasContent, Age: e.Age,
	}}
}

// complete reports whether the entry is all that a lookup with content gives.
func (f *file) complete() bool {
	e := &f.entry
	return e.Kind != pb.Entry_FILE || e.HasContent || e.Edits > 0 || e.Size > storeapi.SmallFile
}

// weight is about how much memory it takes.
func (f *file) weight() int {
	const overhead = 620
	return overhead + len(f.path) + len(f.entry.Content) + storeapi.ListedBytes*len(f.listing)
}

// version is zero for a nil file.
func (f *file) version() uint64 {
	if f == nil {
		return 0
	}
	return f.entry.Version
}

// A wanted is one name of a lookup.
type wanted struct {
	place        int // among the caller's names
	group        int // the number of the one that holds it
	name         string
	tag          uint32
	known, fresh *file // from the cache, and from the store if that one did not hold
}
