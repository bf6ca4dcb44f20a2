package storeclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxNames bounds one lookup request, so that a store can share its time fairly.
const maxNames = 1024

// A lookup is one call's names, and the entries that have been found for them.
type lookup struct {
	Snapshot
	space   pb.Space
	content bool
	entries []*pb.Entry
}

func (s Snapshot) lookup(ctx context.Context, space pb.Space, names []string, content bool) ([]*pb.Entry, error) {
	l := &lookup{s, space, content, make([]*pb.Entry, len(names))}
	s.client.lookups.Add(1)
	defer s.client.lookups.Add(-1)
	var retries retrier
	defer retries.outage.end()
	for {
		routes, err := s.client.placed(ctx)
		if err != nil {
			return nil, err
		}
		r := round[pb.LookupRequest, pb.LookupReply]{Client: s.client, method: storeapi.Lookup, version: s.Version, parts: l.split(routes, names), prepare: l.prepare}
		if again, err := retries.again(ctx, s.client, r.run(ctx, &retries.outage)); err != nil {
			return nil, err
		} else if !again {
			return l.entries, nil
		}
	}
}

// split returns a part for each group that holds some of the names which have no entry yet.
func (l *lookup) split(routes *routes, names []string) []part {
	all := make([]wanted, 0, len(names))
	for place, name := range names {
		if l.entries[place] == nil {
			all = append(all, wanted{place: place, name: name})
		}
	}
	if routes.distinct > 1 {
		for i := range all {
			all[i].group = routes.groups[storeapi.ShardOf(l.space, all[i].name, len(routes.groups))].number
		}
		slices.SortFunc(all, func(a, b wanted) int { return cmp.Or(a.group-b.group, a.place-b.place) })
	}
	parts := make([]part, 0, min(len(all), routes.distinct))
	for len(all) > 0 {
		count := 1
		for count < len(all) && all[count].group == all[0].group {
			count++
		}
		shard := storeapi.ShardOf(l.space, all[0].name, len(routes.groups))
		parts, all = append(parts, part{group: routes.groups[shard], shard: shard, names: all[:count:count]}), all[count:]
	}
	return parts
}

// prepare tells the store which version of each file is cached here, so that an unchanged one costs two bytes.
func (l *lookup) prepare(parts []*part) (*pb.LookupRequest, func(*pb.LookupReply) error) {
	count := 0
	for _, p := range parts {
		count += len(p.names)
	}
	asked := make([]wanted, 0, min(count, maxNames))
	for _, p := range parts {
		asked = append(asked, p.names[:min(len(p.names), maxNames-len(asked))]...)
	}
	request := &pb.LookupRequest{
		Tenant: l.Tenant, Version: l.Version, Space: l.space, Content: l.content, OnlyCurrent: l.onlyCurrent,
		Names: make([]string, len(asked)), Known: make([]uint64, len(asked)),
	}
	if l.space == pb.Space_PATHS {
		l.client.files.recall(asked)
		request.ChangesAfter = l.client.files.changesAfter(l.client.Shards())
	}
	for i, w := range asked {
		request.Names[i], request.Known[i] = w.name, w.known.version()
	}
	parts = slices.Clone(parts)
	return request, func(reply *pb.LookupReply) error {
		if err := decodeEntries(reply.Entries, asked); err != nil {
			return err
		}
		l.client.files.apply(reply.Changes)
		for _, w := range asked[:len(reply.Entries)] {
			found := cmp.Or(w.fresh, w.known)
			l.entries[w.place] = &found.entry
			if l.space == pb.Space_PATHS {
				l.client.files.keep(w.name, found, l.Version)
			}
			// A mount asks about one path at a time, and needs the directories above it too.
			if l.space == pb.Space_PATHS && len(l.entries) == 1 && found.entry.Kind != pb.Entry_MISSING {
				l.client.files.keepAncestors(w.name, l.Version)
			}
		}
		for _, p := range parts {
			for len(p.names) > 0 && l.entries[p.names[0].place] != nil {
				p.names = p.names[1:]
			}
			p.done = len(p.names) == 0
		}
		return nil
	}
}

// decodeEntries leaves no fresh file where the known one holds.
func decodeEntries(encoded [][]byte, into []wanted) error {
	if len(encoded) == 0 || len(encoded) > len(into) {
		return fmt.Errorf("it sent %d entries for %d names", len(encoded), len(into))
	}
	for i := range encoded {
		w := &into[i]
		if len(encoded[i]) == 0 && w.known != nil {
			continue
		}
		w.fresh = &file{}
		if err := w.fresh.decode(encoded[i], w.known); err != nil {
			return err
		}
	}
	return nil
}
