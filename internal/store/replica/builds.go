package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// buildsOnTheWay is how many of the versions before one that is asked for are kept with it.
	buildsOnTheWay = 16 << 10
	// One file's builds may take as much as so many copies of it, or leastBuildBytes.
	buildsPerFile, leastBuildBytes = 12, 256 << 10
)

// builds holds the versions of one file that were put together last. Branches of many ages read a hot file at once.
// Its versions share nearly all their memory, so they are bounded by their bytes and not by their number.
type builds struct {
	bytes atomic.Int64

	mutex     sync.Mutex // held while building, so that concurrent readers share the work
	byVersion []build
	arrivals  []uint64 // their versions, in the order in which they were kept
	tally     rope.Tally
	trail     trail
}

type build struct {
	version, edits uint64
	content        rope.Rope
}

func (b build) check(path string, file *pb.Entry) error {
	if uint64(b.content.Len()) != file.GetSize() {
		return fmt.Errorf("%w: the edits of %q make %d bytes, not %d", ErrDamagedBody, path, b.content.Len(), file.GetSize())
	}
	return nil
}

func (b *builds) find(version uint64) (place int, found bool) {
	return slices.BinarySearchFunc(b.byVersion, version, func(known build, version uint64) int { return cmp.Compare(known.version, version) })
}

// nearest returns the newest build from which edits lead to a file, or the zero one.
func (b *builds) nearest(file *pb.Entry) build {
	if after, _ := b.find(file.Version + 1); after > 0 && b.byVersion[after-1].version >= file.BaseVersion {
		return b.byVersion[after-1]
	}
	return build{}
}

// keep adds a build if it lacks it, and then drops the first to have come while they pass a limit. The last always stays.
func (b *builds) keep(next build, limit int64) {
	const overhead = 64
	place, found := b.find(next.version)
	if found {
		return
	}
	b.byVersion, b.arrivals = slices.Insert(b.byVersion, place, next), append(b.arrivals, next.version)
	b.bytes.Add(b.tally.Add(next.content) + overhead)
	for ; b.bytes.Load() > limit && len(b.arrivals) > 1; b.arrivals = b.arrivals[1:] {
		place, _ := b.find(b.arrivals[0])
		b.bytes.Add(-b.tally.Remove(b.byVersion[place].content) - overhead)
		// It is usually near the front, so those before it move.
		copy(b.byVersion[1:], b.byVersion[:place])
		b.byVersion[0], b.byVersion = build{}, b.byVersion[1:]
	}
}
