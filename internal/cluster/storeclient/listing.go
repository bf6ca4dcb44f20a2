package storeclient

import (
	"context"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A run forks at the head, which the cache has seldom heard of yet. So a cached listing mostly serves as the base of a
// patch: the store says which names differ, and all the runs share the rest.

// A knownListing is a directory's entries at some versions.
type knownListing struct {
	entries []*pb.Entry // nil if none are known
	// from is the first of those versions, and version the nearest to the one that was wanted.
	from, version uint64
}

// tableKey keeps a listing with removed names apart. No news of a change finds it, so it is never open.
func tableKey(tag uint32, removed bool) uint64 {
	if removed {
		return 1<<32 | uint64(tag)
	}
	return uint64(tag)
}

// listing returns what the cache has of a directory.
func (c *pathCache) listing(dir string, removed bool, version uint64) knownListing {
	key := tableKey(storeapi.ListingTag(dir), removed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch f := c.find(key, dir, true); {
	case f == nil:
		return knownListing{}
	case c.answers(f, version, false):
		return knownListing{f.listing, f.from, version}
	case version < f.from:
		return knownListing{f.listing, f.from, f.from}
	case c.isOpen(&f.validity):
		return knownListing{f.listing, f.from, max(f.through, c.cursors[f.shard].through)}
	default:
		return knownListing{f.listing, f.from, f.through}
	}
}

// listPages gives a directory's entries without content to take, in one part or more, until that returns false.
func (s Snapshot) listPages(ctx context.Context, dir string, removed bool, take func([]*pb.Entry) bool) error {
	files := s.client.files
	known := files.listing(dir, removed, s.Version)
	if known.entries != nil && known.version == s.Version {
		take(known.entries)
		return nil
	}
	shard, err := s.client.shardOf(ctx, pb.Space_CONTEXT, dir) // a directory's entries are placed by its whole name
	if err != nil {
		return err
	}
	request := &pb.ListRequest{Shard: uint32(shard), Prefix: dir, Removed: removed, Known: known.version}
	whole, fits := &file{listing: []*pb.Entry{}, removed: removed}, files.recent != nil
	for more := true; more; {
		reply, err := s.nextPage(ctx, request)
		if err != nil {
			return err
		}
		page := reply.Entries
		if reply.Patch != nil {
			if page = storeapi.Patched(known.entries, reply.Patch); len(reply.Patch.Names) == 0 {
				whole.from = min(known.from, s.Version)
			}
		}
		if fits {
			whole.listing = joinPages(whole.listing, page)
			fits = whole.weight() <= files.largest
		}
		if more = len(request.Page) > 0; fits && !more {
			whole.listing = slices.Clip(whole.listing)
			files.keep(dir, whole, s.Version)
		}
		more = take(page) && more
	}
	return nil
}

// wholeListing is List without content.
func (s Snapshot) wholeListing(ctx context.Context, dir string) (entries []*pb.Entry, err error) {
	err = s.listPages(ctx, dir, false, func(page []*pb.Entry) bool {
		entries = joinPages(entries, page)
		return true
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// joinPages shares a first page, and never writes to it.
func joinPages(entries, page []*pb.Entry) []*pb.Entry {
	if len(entries) == 0 && len(page) > 0 {
		return slices.Clip(page)
	}
	return append(entries, page...)
}
