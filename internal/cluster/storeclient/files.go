package storeclient

import (
	"hash/maphash"
	"math/rand/v2"
	"sync"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A file is an entry with its body and path in one block. A worker caches hundreds of thousands,
// and pays for each block at every lookup and every collection.
type file struct {
	path  []byte
	short [56]byte // holds the path if it fits
	entry pb.Entry
	body  pb.Body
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
		BaseVersion: e.BaseVersion, Edits: e.Edits, Content: e.Content, HasContent: e.HasContent,
	}}
}

// version is zero for a nil file.
func (f *file) version() uint64 {
	if f == nil {
		return 0
	}
	return f.entry.Version
}

// files caches some version of each small file that was read lately, with its content.
type files struct {
	seed  maphash.Seed
	mutex sync.Mutex
	table *cache.Table[*file]
}

func newFiles(capacity int64) *files {
	return &files{seed: maphash.MakeSeed(), table: cache.NewTable[*file](capacity, rand.Uint64(), nil)}
}

// A wanted is one name of a lookup.
type wanted struct {
	place        int // among the caller's names
	group        int // the number of the one that holds it
	name         string
	hash         uint64
	known, fresh *file // from the cache, and from the store if that one did not hold
}

// recall sets what is known of some paths, in passes whose loads do not depend on each other.
func (c *files) recall(paths []wanted) {
	for i := range paths {
		paths[i].hash = maphash.String(c.seed, paths[i].name)
	}
	c.mutex.Lock()
	for i := range paths {
		c.table.Touch(paths[i].hash)
	}
	for i := range paths {
		paths[i].known, _ = c.table.Get(paths[i].hash)
	}
	c.mutex.Unlock()
	for i := range paths {
		if f := paths[i].known; f != nil {
			cache.Touch(uint64(len(f.path)+len(f.entry.Content)) + f.entry.Version)
		}
	}
	for i := range paths {
		if f := paths[i].known; f != nil && string(f.path) != paths[i].name {
			paths[i].known = nil
		}
	}
}

// keep caches a file that came with its content, and that nobody else has yet.
func (c *files) keep(path string, f *file) {
	if f.entry.HasContent {
		const overhead = 600
		f.path = append(f.short[:0], path...)
		hash := maphash.String(c.seed, path)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.table.Put(hash, f, uint32(overhead+len(path)+len(f.entry.Content)))
	}
}
