package gitrepo

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// hashedSize is the size of the largest file that is read whole.
	hashedSize = 8 << 20
	// lookupBatch is how many small files are fetched in one call.
	lookupBatch = 256
)

// A Cache is shared by a worker's repositories. It holds the ids of files, and parts and objects of imported packs.
type Cache struct {
	mu     sync.Mutex
	values *cache.Cache[cacheKey, []byte]
}

// A cacheKey is a directory, the context key of a part of a pack, or a pack and an offset.
type cacheKey struct {
	space   pb.Space
	name    string
	version uint64
}

// NewCache returns a cache of about so many bytes.
func NewCache(capacity int64) *Cache { return &Cache{values: cache.New[cacheKey, []byte](capacity)} }

// Resize drops what no longer fits.
func (c *Cache) Resize(capacity int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Resize(capacity)
}

func (c *Cache) get(key cacheKey) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Get(key)
}

func (c *Cache) put(key cacheKey, value []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Put(key, value, int64(len(key.name)+len(value)+pathBytes))
}

// A blob is one state of a file.
type blob struct {
	r    *Repository
	path string
	mode uint32
	size int64
	// It is in a check's own commit, or else was written at one version and is read at another.
	pending         bool
	written, readAt uint64
	id              gitformat.ID
}

func (r *Repository) at(version uint64) branch.Snapshot {
	return r.Stores.At(r.Rules().Tenant.GetName(), version)
}

func (r *Repository) storedBlob(path string, version uint64, entry *pb.Entry) *blob {
	return &blob{r: r, path: path, mode: entry.Mode, size: int64(entry.Size), written: entry.Version, readAt: version}
}

// addBlobs puts files in their directory's tree. It records no read.
func (r *Repository) addBlobs(dir string, tree gitformat.Tree, blobs []*blob) error {
	var unknown []*blob
	known := r.Cache.idsIn(dir)
	for _, b := range blobs {
		switch cached, found := known[b.state()]; {
		case b.size > hashedSize && r.oldLayout:
			b.id = madeUpID("blob", b.written, b.path)
		case found:
			b.id = cached
		case b.pending:
			if err := b.hash(nil); err != nil {
				return err
			}
		default:
			unknown = append(unknown, b)
		}
	}
	for batch := range slices.Chunk(unknown, lookupBatch) {
		if err := r.hashStored(batch); err != nil {
			return err
		}
	}
	if len(unknown) > 0 {
		r.Cache.addIDs(dir, unknown, len(blobs))
	}
	for _, b := range blobs {
		_, name := splitPath(b.path)
		tree[name] = gitformat.Node{Mode: gitformat.ModeOf(b.mode), ID: b.id}
		if err := r.register(b.id, b, len(b.path)+pathBytes); err != nil {
			return err
		}
	}
	return nil
}

// hashStored gives ids to files that are read at one version.
func (r *Repository) hashStored(blobs []*blob) error {
	paths := make([]string, len(blobs))
	for i, b := range blobs {
		paths[i] = b.path
	}
	entries, err := r.at(blobs[0].readAt).Lookup(r.ctx, paths, true)
	if err != nil {
		return err
	}
	var hashes errgroup.Group
	hashes.SetLimit(parallelLoads)
	for i, b := range blobs {
		if b.size > 0 && !entries[i].HasContent {
			hashes.Go(func() error { return b.hash(entries[i]) })
		} else {
			err = cmp.Or(err, b.hash(entries[i]))
		}
	}
	return cmp.Or(hashes.Wait(), err)
}

func (b *blob) hash(stored *pb.Entry) (err error) {
	content := bufio.NewReaderSize(io.NewSectionReader(&fetched{b, stored}, 0, b.size), int(min(b.size, hashedSize)))
	b.id, err = gitformat.HashFrom(gitformat.KindBlob, b.size, content)
	return err
}

// ReadAt reads a part that lies within the file.
func (b *blob) ReadAt(p []byte, offset int64) (int, error) {
	if !b.r.Rules().CanRead(b.path) {
		return 0, fmt.Errorf("%q: %w", b.path, syscall.EACCES)
	}
	if b.pending {
		return (&fetched{blob: b}).ReadAt(p, offset)
	}
	last := b.r.objects.lastFetched.Load()
	if last == nil || last.blob != b {
		entries, err := b.r.at(b.readAt).Lookup(b.r.ctx, []string{b.path}, true)
		if err != nil {
			return 0, err
		}
		last = &fetched{b, entries[0]}
		b.r.objects.lastFetched.Store(last)
	}
	return last.ReadAt(p, offset)
}

// fetched is a blob with what the stores say of it.
type fetched struct {
	blob  *blob
	entry *pb.Entry
}

// ReadAt reads a part that lies within the file.
func (f *fetched) ReadAt(p []byte, offset int64) (int, error) {
	b, stored := f.blob, f.entry
	switch {
	case len(p) == 0:
		return 0, nil
	case b.pending:
		return b.r.Checkout.Peek(b.path, p, offset)
	case int64(stored.Size) != b.size:
		return 0, io.ErrUnexpectedEOF
	case stored.HasContent:
		return copy(p, stored.Content[offset:]), nil
	}
	data, err := b.r.at(b.readAt).ReadRange(b.r.ctx, b.path, stored, offset, len(p))
	return copy(p, data), err
}
