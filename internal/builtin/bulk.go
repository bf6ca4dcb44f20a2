package builtin

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
)

// A load is what some changes count for against the limits of one commit or chunk.
type load struct{ changes, logged, written int64 }

func (l *load) add(name string, fileSize uint64) {
	l.changes, l.logged, l.written = l.changes+1, l.logged+int64(len(name)), l.written+int64(fileSize)
}

// full reports whether half of any limit is reached. One more file always fits in the other half.
func (l *load) full() bool {
	return l.changes >= limits.CommitPaths/2 || l.logged >= limits.LoggedBytes/2 || l.written >= limits.CommitBytes/2
}

// A bulk undoes what does not fit in one branch, as an import would do it: in chunks, which the revert's commit
// publishes. Each is made on a short-lived branch, so the memory that it takes does not grow with the commit.
//
// Nothing in a chunk can merge, or be seen from the revert's own branch. So it takes only files that one reverted
// commit alone has changed, and that trade places with no directory.
type bulk struct {
	*undoer
	// start is the workspace before the oldest of the commits.
	start branch.Snapshot
	// head is the version that chunks are made on.
	head uint64
	// load is that of the revert's own branch, which is filled first.
	load load

	chunk     *branch.Branch
	chunkLoad load
}

// take undoes those of a commit's files that it can and must, and says which.
func (b *bulk) take(paths []string, old, committed []*pb.Entry) (taken []bool, err error) {
	taken = make([]bool, len(paths))
	var plain []bool
	for i, path := range paths {
		if plain == nil && b.load.full() && b.LogChunk != nil {
			if plain, err = b.findPlain(paths, old, committed); err != nil {
				return nil, err
			}
		}
		if taken[i] = plain != nil && plain[i]; !taken[i] {
			b.load.add(path, old[i].Size)
			continue
		}
		if b.chunkLoad.full() {
			if err := b.flush(); err != nil {
				return nil, err
			}
		}
		if b.chunk == nil {
			b.chunk = b.Fork(b.head)
		}
		if b.chunkLoad.changes == 0 || i == slices.Index(taken, true) {
			branch.FS{Branch: b.chunk}.Prefetch(slices.Clone(paths[i:]))
		}
		if err := b.chunk.Replace(path, branch.Stored(b.before, path, old[i])); err != nil {
			return nil, err
		}
		b.chunkLoad.add(path, old[i].Size)
	}
	return taken, nil
}

// findPlain says which of the files a chunk may take.
func (b *bulk) findPlain(paths []string, old, committed []*pb.Entry) ([]bool, error) {
	head := b.History.At(b.Tenant.Name, b.head)
	now, err := head.Lookup(b.ctx, paths, false)
	if err != nil {
		return nil, err
	}
	first, err := b.start.Lookup(b.ctx, paths, false)
	if err != nil {
		return nil, err
	}
	blocked, err := b.filesAbove(paths, b.start, b.before, head)
	if err != nil {
		return nil, err
	}
	plain := make([]bool, len(paths))
	for i, path := range paths {
		plain[i] = sameFile(now[i], committed[i]) && sameFile(first[i], old[i])
		for ; path != "" && plain[i]; path = keys.Parent(path) {
			plain[i] = !blocked[keys.Parent(path)]
		}
	}
	return plain, nil
}

// sameFile reports whether two lookups found one version of a file, or both found nothing.
func sameFile(a, b *pb.Entry) bool {
	return a.Kind == b.Kind && (a.Kind == pb.Entry_MISSING || a.Kind == pb.Entry_FILE && a.Version == b.Version)
}

// filesAbove says, of each ancestor of some paths, whether it is a file in any of the snapshots.
func (b *bulk) filesAbove(paths []string, snapshots ...branch.Snapshot) (map[string]bool, error) {
	isFile := map[string]bool{}
	for _, path := range paths {
		for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
			isFile[dir] = false
		}
	}
	dirs := slices.Sorted(maps.Keys(isFile))
	for _, snapshot := range snapshots {
		found, err := snapshot.Lookup(b.ctx, dirs, false)
		if err != nil {
			return nil, err
		}
		for i, dir := range dirs {
			isFile[dir] = isFile[dir] || found[i].Kind == pb.Entry_FILE
		}
	}
	return isFile, nil
}

// flush logs the chunk in hand, unless the revert cannot land anyway.
func (b *bulk) flush() error {
	if b.chunk == nil || len(b.diverged.Names) > 0 {
		return b.diverged.orNil()
	}
	defer b.close()
	return b.LogChunk(b.chunk)
}

func (b *bulk) close() {
	if b.chunk != nil {
		b.chunk.Close()
	}
	b.chunk, b.chunkLoad = nil, load{}
}
