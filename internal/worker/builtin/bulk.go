package builtin

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// heldKeys is how many keys a bulk reserves: half of what one attempt may.
const heldKeys = 1 << 20

// A load is what some changes count for against the limits of one commit or chunk.
type load struct {
	changes         int
	logged, written int64
}

func (l *load) add(name string, fileSize uint64) {
	l.changes, l.logged, l.written = l.changes+1, l.logged+int64(len(name)), l.written+int64(fileSize)
}

func (l *load) full() bool { return branch.HalfFull(l.changes, l.logged, l.written) }

// A bulk undoes most of a large commit apart from the revert's own branch, so that the memory which it takes hardly grows
// with the commit. While the agent works it only chooses and reserves files. When the run is sure to land, it
// makes each chunk on a short-lived branch.
//
// Nothing in a chunk can merge, or be seen from the revert's own branch. So it takes only files that one reverted
// commit alone has changed, that trade places with no directory, and whose rule has no check.
type bulk struct {
	*undoer
	// start is the workspace before the oldest of the commits.
	start branch.Snapshot
	// touched has, sorted, the key of each file that each of them changed, and those of the directories above.
	touched func() ([]keys.Key, error)
	// head is the version that chunks are made on. It moves up for as long as every chosen file is reserved.
	head uint64
	held int
	// load is that of the revert's own branch, which is filled first.
	load load
	// chosen says which files it takes, by their commit's version and their group's number.
	chosen map[uint64]map[int][]bool

	chunk     *branch.Branch
	chunkLoad load
}

// choose says which of a group of files the bulk will undo.
func (b *bulk) choose(version uint64, group int, paths []string, old, committed []*pb.Entry) (taken []bool, err error) {
	if taken = make([]bool, len(paths)); b.load.full() && b.Hold != nil {
		if err := b.hold(paths, committed); err != nil {
			return nil, err
		}
		if taken, err = b.findPlain(paths, old, committed); err != nil {
			return nil, err
		}
	}
	for i, path := range paths {
		if !taken[i] {
			b.load.add(path, 0)
		}
	}
	if slices.Contains(taken, true) {
		if b.chosen[version] == nil {
			b.chosen[version] = map[int][]bool{}
		}
		b.chosen[version][group] = taken
	}
	return taken, nil
}

// hold reserves what the undoing of some files depends on.
func (b *bulk) hold(paths []string, committed []*pb.Entry) (err error) {
	if b.held >= heldKeys {
		return nil
	}
	wanted, above := &pb.Footprint{Names: paths[:1]}, map[string]bool{"": true}
	for i, path := range paths {
		if wanted.Writes = append(wanted.Writes, keys.File(path)); committed[i].Kind == pb.Entry_FILE {
			continue
		}
		wanted.Reads = append(wanted.Reads, keys.Dir(path))
		for dir := keys.Parent(path); !above[dir]; dir = keys.Parent(dir) {
			wanted.Reads, above[dir] = append(wanted.Reads, keys.File(dir)), true
		}
	}
	b.held += len(wanted.Reads) + len(wanted.Writes)
	b.head, err = b.Hold(wanted, b.head)
	return err
}

// log undoes the chosen files, and hands over each chunk.
func (b *bulk) log(logChunk func(*branch.Effects) error) error {
	defer b.close()
	for _, version := range slices.Sorted(maps.Keys(b.chosen)) {
		before := b.History.At(b.Tenant.Name, version-1)
		end, err := b.commitAt(version)
		if err != nil {
			return err
		}
		err = b.eachGroup(end, func(group int, paths []string) error {
			var chosen []string
			for i, taken := range b.chosen[version][group] {
				if taken {
					chosen = append(chosen, paths[i])
				}
			}
			return b.restore(before, chosen, logChunk)
		})
		if err != nil {
			return err
		}
	}
	return b.flush(logChunk)
}

func (b *bulk) restore(before branch.Snapshot, paths []string, logChunk func(*branch.Effects) error) error {
	if len(paths) == 0 {
		return nil
	}
	old, err := before.Lookup(b.ctx, paths, true)
	if err != nil {
		return err
	}
	for i, path := range paths {
		if b.chunkLoad.full() {
			if err := b.flush(logChunk); err != nil {
				return err
			}
		}
		if b.chunk == nil {
			b.chunk = b.Fork(b.head)
		}
		if b.chunkLoad.changes == 0 || i == 0 {
			branch.FS{Branch: b.chunk}.Prefetch(slices.Clone(paths[i:]))
		}
		if err := b.chunk.Replace(path, branch.Stored(before, path, old[i])); err != nil {
			return err
		}
		b.chunkLoad.add(path, old[i].Size)
	}
	return nil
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
	touched, err := b.touched()
	if err != nil {
		return nil, err
	}
	times := func(key keys.Key) int {
		from, _ := slices.BinarySearch(touched, key)
		to, _ := slices.BinarySearch(touched, key+1)
		return to - from
	}
	plain := make([]bool, len(paths))
	for i, path := range paths {
		plain[i] = sameFile(now[i], committed[i]) && sameFile(first[i], old[i]) && b.Branch.RuleOf(path).Check == ""
		plain[i] = plain[i] && times(keys.File(path)) == 1 && times(keys.Dir(path)) == 0
		for ; path != "" && plain[i]; path = keys.Parent(path) {
			plain[i] = !blocked[keys.Parent(path)] && times(keys.File(keys.Parent(path))) == 0
		}
	}
	return plain, nil
}

// touchedBy returns what bulk.touched has. Snapshots cannot tell it, since a path that is missing has no version.
func (u *undoer) touchedBy(versions []uint64) (touched []keys.Key, err error) {
	dirs := map[keys.Key]bool{}
	for _, version := range versions {
		end, err := u.commitAt(version)
		if err != nil {
			return nil, err
		}
		for m, err := range u.History.Mutations(u.ctx, u.Tenant.Name, end) {
			if err != nil {
				return nil, err
			} else if !changesFile(m) {
				continue
			}
			touched = append(touched, keys.File(m.Key))
			for dir := keys.Parent(m.Key); dir != "" && !dirs[keys.Dir(dir)]; dir = keys.Parent(dir) {
				dirs[keys.Dir(dir)] = true
			}
		}
	}
	touched = slices.AppendSeq(touched, maps.Keys(dirs))
	slices.Sort(touched)
	return touched, nil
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

func (b *bulk) flush(logChunk func(*branch.Effects) error) error {
	defer b.close()
	effects, err := b.chunk.Seal()
	if err != nil {
		return err
	}
	return logChunk(effects)
}

func (b *bulk) close() {
	if b.chunk != nil {
		b.chunk.Close()
	}
	b.chunk, b.chunkLoad = nil, load{}
}
