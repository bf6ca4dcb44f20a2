package storeclient

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Entries yields a directory's entries whose names sort after a name, without content. It fetches them
// a page at a time, so stopping early costs less. The sequence can be used once.
func (s Snapshot) Entries(ctx context.Context, dir, after string) iter.Seq2[*pb.Entry, error] {
	return s.entries(ctx, &pb.ListRequest{Prefix: dir, After: after})
}

// EntriesEver is like Entries, and also yields what has been removed: see pb.ListRequest.Removed.
func (s Snapshot) EntriesEver(ctx context.Context, dir string) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		err := s.listPages(ctx, dir, true, func(page []*pb.Entry) bool {
			return !slices.ContainsFunc(page, func(entry *pb.Entry) bool { return !yield(entry, nil) })
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

// EntriesWithContent is like Entries, and small files come with their bytes. Unlike List, it caches none.
func (s Snapshot) EntriesWithContent(ctx context.Context, dir string) iter.Seq2[*pb.Entry, error] {
	return s.entries(ctx, &pb.ListRequest{Prefix: dir, Content: true})
}

func (s Snapshot) entries(ctx context.Context, request *pb.ListRequest) iter.Seq2[*pb.Entry, error] {
	request.Space = pb.Space_PATHS
	return paged(ctx, s.client, func(shards int) ([]*pb.Entry, bool, error) {
		request.Shard = uint32(storeapi.ShardOf(pb.Space_CONTEXT, request.Prefix, shards)) // A directory's entries are placed by its whole name.
		reply, err := s.nextPage(ctx, request)
		return reply.GetEntries(), len(request.Page) > 0, err
	})
}

func collect(sequence iter.Seq2[*pb.Entry, error]) (entries []*pb.Entry, err error) {
	for entry, err := range sequence {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// nextPage reads a page of a listing, and leaves the request ready for the next. At the end its Page is empty.
func (s Snapshot) nextPage(ctx context.Context, request *pb.ListRequest) (*pb.ListReply, error) {
	request.Tenant, request.Version = s.Tenant, s.Version
	if request.Space == pb.Space_PATHS {
		request.ChangesAfter = s.client.files.changesAfter(s.client.Shards())
	}
	reply, err := ask(ctx, s.client, storeapi.List, int(request.Shard), request, func(reply *pb.ListReply) (err error) {
		for _, entry := range reply.Entries {
			err = errors.Join(err, checkContent(entry))
		}
		return err
	})
	s.client.files.apply(reply.GetChanges())
	request.Page = reply.GetNextPage()
	return reply, err
}

// A keyCursor is one shard's part of a listing of keys.
type keyCursor struct {
	request *pb.ListRequest
	entries []*pb.Entry
	ended   bool // no page follows these
}

// Keys yields the keys of any space but paths that have a prefix and sort after a key, in order, and if asked their values.
// It holds one page of each shard, and stopping early costs less. The sequence can be used once.
func (s Snapshot) Keys(ctx context.Context, space pb.Space, prefix, after string, values bool) iter.Seq2[*pb.Entry, error] {
	var cursors []*keyCursor
	return paged(ctx, s.client, func(shards int) ([]*pb.Entry, bool, error) {
		for shard := len(cursors); shard < shards; shard++ {
			cursors = append(cursors, &keyCursor{request: &pb.ListRequest{Shard: uint32(shard), Space: space, Prefix: prefix, After: after, Content: values}})
		}
		err := s.client.runtime.Each(len(cursors), func(shard int) error {
			c := cursors[shard]
			if len(c.entries) > 0 || c.ended {
				return nil
			}
			reply, err := s.nextPage(ctx, c.request)
			c.entries, c.ended = reply.GetEntries(), len(c.request.Page) == 0
			return err
		})
		if err != nil {
			return nil, false, err
		}
		entries, more := merge(cursors)
		return entries, more, nil
	})
}

// merge takes entries in order until a cursor needs its next page, and reports whether one does.
func merge(cursors []*keyCursor) (entries []*pb.Entry, more bool) {
	for {
		var least *keyCursor
		for _, c := range cursors {
			if len(c.entries) == 0 && !c.ended {
				return entries, true
			} else if len(c.entries) > 0 && (least == nil || c.entries[0].Name < least.entries[0].Name) {
				least = c
			}
		}
		if least == nil {
			return entries, false
		}
		entries, least.entries = append(entries, least.entries[0]), least.entries[1:]
	}
}
