package branch

import (
	"context"
	"iter"
	"math/big"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Snapshot is the workspace at one version. storeclient.Snapshot implements it, and documents each call.
type Snapshot interface {
	Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error)
	Current(ctx context.Context, space pb.Space, names []string) ([]*pb.Entry, error)
	List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error)
	EntriesEver(ctx context.Context, dir string) iter.Seq2[*pb.Entry, error]
	Cached(path string, onlyCurrent bool) *pb.Entry
	CachedList(dir string) ([]*pb.Entry, bool)
	Listed(path string, listed *pb.Entry) *pb.Entry
	HasRange(file *pb.Entry, offset int64, length int) bool
	ReadRange(ctx context.Context, path string, file *pb.Entry, offset int64, length int) ([]byte, error)
	Rope(ctx context.Context, path string, file *pb.Entry) (rope.Rope, error)
	Excerpt(ctx context.Context, path string, file *pb.Entry, key string) (*pb.Excerpt, error)
	ContextGet(ctx context.Context, key string) ([]byte, bool, error)
	ContextList(ctx context.Context, prefix string, values bool) ([]*pb.Entry, error)
	Value(ctx context.Context, space pb.Space, name string) (*pb.Entry, error)
	Counter(ctx context.Context, key string) (*big.Int, error)
	Messages(ctx context.Context, mailbox string, skip, limit int) (messages [][]byte, total int, err error)
}

// view is the snapshot that a branch reads, with what has been fetched from it and not yet served.
// None of that is recorded, and all of it is dropped when the branch moves.
type view struct {
	version   uint64
	snapshot  Snapshot
	ahead     map[string]*pb.Entry
	dirsAhead []prefetchedDir
	vouched   vouched
}

func (b *Branch) moveTo(version uint64) {
	b.disturbances++
	b.view = view{version: version, snapshot: b.world.At(version)}
	if b.times.folders.dated != nil {
		b.dateFolders()
	}
}

func (v *view) keepAhead(paths []string, found []*pb.Entry) {
	if v.ahead == nil || len(v.ahead)+len(found) > maxAhead {
		v.ahead = make(map[string]*pb.Entry, len(found))
	}
	for i, entry := range found {
		v.ahead[paths[i]] = entry
	}
}

func (v *view) findPrefetchedDir(dir string) int {
	return slices.IndexFunc(v.dirsAhead, func(s prefetchedDir) bool { return s.dir == dir })
}

func (v *view) originOf(e *entry) origin { return origin{v.snapshot, e.path, e.base} }

// cached returns the entries of some paths, or nil unless the worker has them all.
func (v *view) cached(paths []string, onlyCurrent bool) []*pb.Entry {
	return cachedIn(v.snapshot, paths, onlyCurrent)
}

func cachedIn(snapshot Snapshot, paths []string, onlyCurrent bool) (found []*pb.Entry) {
	for _, path := range paths {
		entry := snapshot.Cached(path, onlyCurrent)
		if entry == nil {
			return nil
		}
		found = append(found, entry)
	}
	return found
}
