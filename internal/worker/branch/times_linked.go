package branch

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// RetimeLinks takes all the names of a hard-linked file, which show the time of the first, and those that are new.
// The files of an import share a time, so a new name may have shown this one with other content. Only then does the
// file move, and as little as possible. It records no read.
func (f FS) RetimeLinks(names, placed []string) (ns int64, moved bool) {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	first := b.paths[names[0]]
	if first == nil || !first.isFile() || b.times.IsCheckout() {
		return 0, false
	}
	shown := b.fileOf(first)
	if shown.ownTime || shown.mtimeNs != 0 {
		return 0, false
	}
	ns = b.placeOf(shown)
	for unfit := b.wasStoredAt(placed, shown.origin, ns) || !b.mayShow(placed, shown, ns); unfit; unfit = !b.mayShow(names, shown, ns) {
		ns, moved = b.times.Renamed(ns+1), true
	}
	for _, name := range names {
		e := b.paths[name]
		if e == nil || !e.isFile() {
			continue
		}
		switch link := b.fileOf(e); {
		case link.writtenNs == 0:
			e.shownNs = ns
		case !link.ownTime:
			link.writtenNs = ns
		}
	}
	return ns, moved
}

// wasStoredAt reports whether a committed file's own commit may have left another with this time at one of some paths.
// It may have if that version can no longer be read.
func (b *Branch) wasStoredAt(paths []string, o origin, ns int64) bool {
	if o.stored == nil || ns != b.storedTime(o.path, o.stored) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == o.path })
	found, err := b.world.At(o.stored.Version).Lookup(b.ctx, others, false)
	return err != nil || slices.ContainsFunc(found, func(e *pb.Entry) bool { return e.MtimeNs == o.stored.MtimeNs })
}

// mayShow reports whether no other file has been linked to one of some paths with this time, nor renamed there at this size.
func (b *Branch) mayShow(paths []string, f *file, ns int64) bool {
	const anySize = -1
	return !slices.ContainsFunc(paths, func(path string) bool {
		return !b.options.WriteTimes.Allows(f.origin.path, filetime.Rename{To: path, Ns: ns, Size: anySize}) ||
			!b.options.WriteTimes.Allows(f.origin.path, filetime.Rename{To: path, Ns: ns, Size: f.size()})
	})
}
