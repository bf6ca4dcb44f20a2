package mount

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// ReadDirPlus lists names and types. It gives no true attributes, since nobody has recorded them.
func (m *Mount) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return m.dispatch(&in.InHeader, func(r request) error {
		if r.removed {
			return syscall.ENOENT
		}
		rest, listed := m.nodes.listingAfter(r.node, in.Offset)
		if in.Offset == 0 || !listed {
			if err := m.awaitListing(r); err != nil {
				return err
			}
			entries, err := r.fs.List(r.path)
			if err != nil {
				return err
			}
			m.nodes.setListing(r.node, entries)
			m.kernel.afterReply = func() { m.readDirsAhead(r) }
			rest, _ = m.nodes.listingAfter(r.node, in.Offset)
		}
		for _, entry := range rest {
			place := out.AddDirLookupEntry(entry)
			if place == nil {
				break
			}
			m.offerPlaceholder(r, entry, place)
		}
		return nil
	})
}

// setListing replaces a directory's listing. An entry's offset is its id, so a reader that is part of
// the way through neither misses nor repeats a name when others come and go.
func (t *tree) setListing(dir *node, entries []branch.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	listing := make([]fuse.DirEntry, 0, len(entries)+2)
	listing = append(listing,
		fuse.DirEntry{Name: ".", Mode: agent.ModeDir, Ino: dir.id, Off: 1},
		fuse.DirEntry{Name: "..", Mode: agent.ModeDir, Ino: cmp.Or(dir.parent, dir).id, Off: 2})
	for _, entry := range entries {
		id := t.child(dir, entry.Name, entry.Type).id
		listing = append(listing, fuse.DirEntry{Name: entry.Name, Mode: entry.Type, Ino: id, Off: id})
	}
	slices.SortFunc(listing, func(a, b fuse.DirEntry) int { return cmp.Compare(a.Off, b.Off) })
	dir.listing = listing
}

// listingAfter returns the entries past an offset, and whether the directory has a listing at all.
func (t *tree) listingAfter(dir *node, offset uint64) ([]fuse.DirEntry, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.listingAfter(offset), dir.listing != nil
}

func (n *node) listingAfter(offset uint64) []fuse.DirEntry {
	first, _ := slices.BinarySearchFunc(n.listing, offset+1, func(entry fuse.DirEntry, offset uint64) int {
		return cmp.Compare(entry.Off, offset)
	})
	return n.listing[first:]
}
