package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/storeapi"
)

// maxNames bounds one lookup request, so that a store can share its time fairly.
const maxNames = 1024

// A Snapshot is the workspace at one committed version, read on behalf of one tenant.
type Snapshot struct {
	client  *Client
	Tenant  string
	Version uint64

	onlyCurrent bool
}

// At returns a snapshot. It costs nothing.
func (c *Client) At(tenant string, version uint64) Snapshot {
	return Snapshot{client: c, Tenant: tenant, Version: version}
}

func (c *Client) shardOf(ctx context.Context, space pb.Space, name string) (int, error) {
	r, err := c.placed(ctx)
	if err != nil {
		return 0, err
	}
	return storeapi.ShardOf(space, name, len(r.groups)), nil
}

// Lookup returns an entry for each path, in one round trip. Its kind is FILE, DIRECTORY or MISSING.
// With content set, small files come with their bytes: see Entry.HasContent.
func (s Snapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	return s.lookup(ctx, pb.Space_PATHS, paths, content)
}

// Current looks up paths or context keys with their content. It returns nothing if a store knows of a later change to one.
func (s Snapshot) Current(ctx context.Context, space pb.Space, names []string) ([]*pb.Entry, error) {
	s.onlyCurrent = true
	return storeapi.UnlessSuperseded(s.lookup(ctx, space, names, true))
}

// A lookup is the names of one call that have no entry yet, and that one group of stores holds.
type lookup struct {
	group *group
	names []wanted
}

func (s Snapshot) lookup(ctx context.Context, space pb.Space, names []string, content bool) ([]*pb.Entry, error) {
	entries := make([]*pb.Entry, len(names))
	for wait := minPause; ; wait = min(2*wait, maxPause) {
		r, err := s.client.placed(ctx)
		if err != nil {
			return nil, err
		}
		var lookups []lookup
		for place, name := range names {
			if entries[place] != nil {
				continue
			}
			g := r.groups[storeapi.ShardOf(space, name, len(r.groups))]
			i := slices.IndexFunc(lookups, func(l lookup) bool { return l.group == g })
			if i < 0 {
				i, lookups = len(lookups), append(lookups, lookup{g, make([]wanted, 0, min(len(names)-place, 32))})
			}
			lookups[i].names = append(lookups[i].names, wanted{place: place, name: name})
		}
		err = each(len(lookups), func(i int) error { return s.lookupIn(ctx, lookups[i], space, content, entries) })
		if again, err := retry(ctx, wait, err); err != nil {
			return nil, err
		} else if !again {
			return entries, nil
		}
	}
}

// each calls do for every number below count at once, and returns the first error.
func each(count int, do func(int) error) error {
	if count == 1 {
		return do(0)
	}
	var all errgroup.Group
	for i := range count {
		all.Go(func() error { return do(i) })
	}
	return all.Wait()
}

// lookupIn tells the store which version of each file is cached here, so that an unchanged one costs two bytes.
func (s Snapshot) lookupIn(ctx context.Context, l lookup, space pb.Space, content bool, entries []*pb.Entry) error {
	for len(l.names) > 0 {
		asked := l.names[:min(len(l.names), maxNames)]
		if space == pb.Space_PATHS {
			s.client.files.recall(asked)
		}
		request := &pb.LookupRequest{
			Tenant: s.Tenant, Version: s.Version, Space: space, Content: content, OnlyCurrent: s.onlyCurrent,
			Names: make([]string, len(asked)), Known: make([]uint64, len(asked)),
		}
		for i, w := range asked {
			request.Names[i], request.Known[i] = w.name, w.known.version()
		}
		reply, err := askGroup(ctx, s.client, storeapi.Lookup, l.group, request, func(reply *pb.LookupReply) error {
			return decodeEntries(reply.Entries, asked)
		})
		if err != nil {
			return err
		}
		for i, w := range asked[:len(reply.Entries)] {
			if entries[w.place] = &cmp.Or(w.fresh, w.known).entry; w.fresh.version() > request.Known[i] {
				s.client.files.keep(w.name, w.fresh)
			}
		}
		l.names = l.names[len(reply.Entries):]
	}
	return nil
}

// decodeEntries leaves no fresh file where the known one holds.
func decodeEntries(encoded [][]byte, into []wanted) error {
	if len(encoded) == 0 || len(encoded) > len(into) {
		return fmt.Errorf("it sent %d entries for %d names", len(encoded), len(into))
	}
	for i := range encoded {
		w := &into[i]
		if w.fresh = nil; len(encoded[i]) == 0 && w.known != nil {
			continue
		}
		w.fresh = &file{}
		if err := w.fresh.decode(encoded[i], w.known); err != nil {
			return err
		}
	}
	return nil
}

// List returns a directory's entries, sorted by name. The root is "". A missing directory has none.
// With content set, later lookups of its small files need not fetch them again.
func (s Snapshot) List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error) {
	entries, err := collect(s.entries(ctx, &pb.ListRequest{Prefix: dir, Content: content}))
	for _, entry := range entries {
		if entry.HasContent {
			s.client.files.keep(strings.TrimPrefix(dir+"/"+entry.Name, "/"), fileOf(entry))
		}
	}
	return entries, err
}

// Listed returns what Lookup would, with content, for an entry of this snapshot's List. It is nil if that
// takes a round trip: for a file that has edits, or a small one whose listed version is not cached.
func (s Snapshot) Listed(path string, listed *pb.Entry) *pb.Entry {
	if listed.Kind == pb.Entry_DIRECTORY || listed.Size > storeapi.SmallFile && listed.Edits == 0 {
		return listed
	}
	asked := []wanted{{name: path}}
	if s.client.files.recall(asked); asked[0].known == nil || asked[0].known.version() != listed.Version {
		return nil
	}
	return &asked[0].known.entry
}

// ContextGet returns the value of a context key, and whether it exists.
func (s Snapshot) ContextGet(ctx context.Context, key string) ([]byte, bool, error) {
	entries, err := s.lookup(ctx, pb.Space_CONTEXT, []string{key}, true)
	if err != nil {
		return nil, false, err
	}
	return entries[0].Content, entries[0].Kind == pb.Entry_VALUE, nil
}

// ContextList returns the context keys with a prefix, sorted, in Entry.Name; and if asked their values, in Entry.Content.
func (s Snapshot) ContextList(ctx context.Context, prefix string, values bool) ([]*pb.Entry, error) {
	return collect(s.Keys(ctx, pb.Space_CONTEXT, prefix, "", values))
}

// Counter returns a counter's value, which is zero if nothing was ever added.
func (s Snapshot) Counter(ctx context.Context, key string) (*big.Int, error) {
	entries, err := s.lookup(ctx, pb.Space_COUNTERS, []string{key}, true)
	if err != nil {
		return nil, err
	}
	value := new(big.Int)
	if entries[0].Kind == pb.Entry_MISSING {
		return value, nil
	}
	return value, value.UnmarshalText(entries[0].Content)
}

// Messages returns up to limit of a mailbox's messages, oldest first, after skipping some; and how many it holds in all.
func (s Snapshot) Messages(ctx context.Context, mailbox string, skip, limit int) (messages [][]byte, total int, err error) {
	entries, err := s.lookup(ctx, pb.Space_MAILBOXES, []string{mailbox}, false)
	if err != nil {
		return nil, 0, err
	}
	total = int(entries[0].Next - entries[0].Oldest)
	skip = min(max(skip, 0), total)
	first := entries[0].Oldest + uint64(skip)
	request := &pb.MessagesRequest{Tenant: s.Tenant, Version: s.Version, Mailbox: mailbox, First: first, End: first + uint64(min(max(limit, 0), total-skip))}
	for request.First < request.End {
		shard := storeapi.ShardOf(pb.Space_MAILBOXES, mailbox, s.client.Shards())
		reply, err := ask(ctx, s.client, storeapi.Messages, shard, request, func(reply *pb.MessagesReply) error {
			if len(reply.Messages) == 0 {
				return fmt.Errorf("it lacks message %d of %q", request.First, mailbox)
			}
			return nil
		})
		if err != nil {
			return nil, 0, err
		}
		messages, request.First = append(messages, reply.Messages...), request.First+uint64(len(reply.Messages))
	}
	return messages, total, nil
}
