package replica

import (
	"sync"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Listings from other listings
//
// A directory's listings at two versions differ only in the names that the change log has between them. So whoever has
// one gets the other for the cost of those names, however large the directory. A worker is sent just the patch. For
// callers that have nothing, the store keeps the listings that it has had to scan, and patches those.

// listings holds one version of each directory that was scanned lately, if it fitted a page.
type listings struct {
	mutex  sync.Mutex
	recent *cache.Cache[listingKey, keptListing]
}

type listingKey struct {
	shard   uint32
	tenure  uint64
	dir     string
	removed bool
}

type keptListing struct {
	version uint64
	entries []*pb.Entry
	size    int // encoded
}

func (l *listings) get(key listingKey) (keptListing, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recent.Get(key)
}

// keep prefers the newer version, which the change log covers for longer.
func (l *listings) keep(key listingKey, listing keptListing) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if old, _ := l.recent.Get(key); old.version <= listing.version {
		l.recent.Put(key, listing, int64(len(key.dir)+listing.size+storeapi.ListedBytes*(1+len(listing.entries))))
	}
}

func sizeOf(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += entry.SizeVT()
	}
	return size
}

// listDirectory answers for the first page of a directory without content, in the cheapest way that it can.
func (r *Replica) listDirectory(s *shard, request *pb.ListRequest, reply *pb.ListReply) (err error) {
	if request.Known != 0 {
		if reply.Patch, err = r.patchFrom(s, request.Known, request); reply.Patch != nil || err != nil {
			return err
		}
	}
	if !request.Removed {
		entries, cached, err := r.listCached(s, request.Prefix, request.Version)
		if reply.Entries = entries; cached || err != nil {
			return err
		}
	}
	at := s.at.Load()
	if at == nil {
		return ErrNotHeld
	}
	key := listingKey{s.number, at.tenure, request.Prefix, request.Removed}
	listing, patched, err := r.patchKept(s, key, request)
	if reply.Entries = listing.entries; !patched && err == nil {
		err = r.listRows(s, request, reply)
		listing = keptListing{request.Version, reply.Entries, sizeOf(reply.Entries)}
	}
	// Rows may have been collected under the scan, if the horizon has passed its version.
	if err == nil && len(reply.NextPage) == 0 && s.covers(request.Version, request.Version) == nil {
		r.listings.keep(key, listing)
	}
	return err
}

// patchKept returns the requested listing, or false unless a kept one leads to it.
func (r *Replica) patchKept(s *shard, key listingKey, request *pb.ListRequest) (keptListing, bool, error) {
	listing, kept := r.listings.get(key)
	if !kept {
		return keptListing{}, false, nil
	}
	patch, err := r.patchFrom(s, listing.version, request)
	if patch == nil {
		return keptListing{}, false, err
	}
	if listing.version = request.Version; len(patch.Names) > 0 {
		listing.entries = storeapi.Patched(listing.entries, patch)
		listing.size = sizeOf(listing.entries)
	}
	if listing.size > storeapi.PageSize {
		return keptListing{}, false, nil
	}
	return listing, true, nil
}

// patchFrom returns the patch that leads from a version to the request's, or nil if that is not known.
func (r *Replica) patchFrom(s *shard, version uint64, request *pb.ListRequest) (*pb.ListingPatch, error) {
	names, known := r.changedNames(s, request.Prefix, version, request.Version)
	if !known {
		return nil, nil
	}
	patch := &pb.ListingPatch{Names: names}
	for _, child := range names {
		entries, err := r.listName(s, keys.Child(request.Prefix, child), request)
		if err != nil {
			return nil, err
		}
		patch.Entries = append(patch.Entries, entries...)
	}
	return patch, nil
}

// listName returns the entries that one path has in a listing. With those that were removed, it may have two.
func (r *Replica) listName(s *shard, path string, request *pb.ListRequest) (entries []*pb.Entry, err error) {
	if !request.Removed {
		found, err := r.find(s, name{pb.Space_PATHS, path}, request.Version)
		if err != nil {
			return nil, err
		}
		entry, err := found.entry()
		if entry.Name = lastName(path); entry.Kind == pb.Entry_MISSING {
			return nil, err
		}
		return []*pb.Entry{entry}, err
	}
	for _, directory := range []bool{false, true} {
		group := groupKey(s.number, pb.Space_PATHS, path, directory)
		entry, err := r.entryIn(s, group, request.Version)
		if err != nil {
			return nil, err
		} else if entry.Version != 0 {
			nameEntry(group, entry)
			entry.Content, entry.HasContent = nil, false
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
