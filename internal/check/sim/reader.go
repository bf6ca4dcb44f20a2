package sim

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A reader is how the checks read one version. Unlike the real client it has no cache, and can keep to one replica.
type reader struct {
	link    *link
	version uint64
	// rank, if not negative, picks the one replica of each shard to ask.
	rank int
}

func (l *link) at(version uint64) reader { return reader{link: l, version: version, rank: -1} }

func (r reader) shards() int { return r.link.sim.shape.shards }

// ask tries the stores that hold a shard until one answers or ctx ends.
func ask[Request message[Request], Reply message[Reply]](ctx context.Context, r reader, shard int, read func(*replica.Replica, Request) (Reply, error), request Request) (reply Reply, err error) {
	for ; ctx.Err() == nil; r.link.sim.Sleep(2 * retryDelay) {
		for _, store := range r.link.sim.holders(r.link.config, shard) {
			if replicas := r.link.config.Shards[shard].Replicas; r.rank >= 0 && store.Name != replicas[r.rank] && !r.link.sim.lostForGood(replicas[r.rank]) {
				continue
			}
			if reply, err = call(r.link, store.Machine, request, serve(store, read)); err == nil || storeapi.Final(err) != nil {
				return reply, storeapi.Final(err)
			}
		}
	}
	return reply, ctx.Err()
}

func (r reader) lookup(ctx context.Context, space pb.Space, names []string, content bool) ([]*pb.Entry, error) {
	entries := make([]*pb.Entry, len(names))
	for first := 0; first >= 0 && len(names) > 0; first = slices.Index(entries, nil) {
		shard := storeapi.ShardOf(space, names[first], r.shards())
		request := &pb.LookupRequest{Version: r.version, Space: space, Content: content}
		var places []int
		for place, name := range names {
			if entries[place] == nil && storeapi.ShardOf(space, name, r.shards()) == shard {
				request.Names, places = append(request.Names, name), append(places, place)
			}
		}
		reply, err := ask(ctx, r, shard, (*replica.Replica).Lookup, request)
		if err != nil {
			return nil, err
		}
		for i, encoded := range reply.Entries {
			entries[places[i]] = new(pb.Entry)
			if err := entries[places[i]].UnmarshalVT(encoded); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

func (r reader) list(ctx context.Context, shard int, space pb.Space, prefix string, content bool) (entries []*pb.Entry, err error) {
	request := &pb.ListRequest{Version: r.version, Shard: uint32(shard), Space: space, Prefix: prefix, Content: content}
	for more := true; more; more = len(request.Page) > 0 {
		reply, err := ask(ctx, r, shard, (*replica.Replica).List, request)
		if err != nil {
			return nil, err
		}
		entries, request.Page = append(entries, reply.Entries...), reply.NextPage
	}
	return entries, nil
}

func (r reader) keys(ctx context.Context, space pb.Space, prefix string, values bool) (entries []*pb.Entry, err error) {
	for shard := range r.shards() {
		some, err := r.list(ctx, shard, space, prefix, values)
		if err != nil {
			return nil, err
		}
		entries = append(entries, some...)
	}
	slices.SortFunc(entries, func(a, b *pb.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

func (r reader) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	return r.lookup(ctx, pb.Space_PATHS, paths, content)
}

func (r reader) List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error) {
	return r.list(ctx, storeapi.ShardOf(pb.Space_CONTEXT, dir, r.shards()), pb.Space_PATHS, dir, content)
}

// EntriesEver is asked only for a build tool's sake, and the workload runs none.
func (r reader) EntriesEver(context.Context, string) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) { yield(nil, errors.ErrUnsupported) }
}

// ReadRange relies on the workload's files being smaller than a page.
func (r reader) ReadRange(ctx context.Context, path string, file *pb.Entry, offset int64, length int) ([]byte, error) {
	start := min(uint64(offset), file.Size)
	end := min(start+uint64(length), file.Size)
	switch {
	case start == end:
		return nil, nil
	case file.HasContent:
		return file.Content[start:end], nil
	}
	shard := storeapi.ShardOf(pb.Space_PATHS, path, r.shards())
	request := &pb.ReadRequest{Shard: uint32(shard), Path: path, Version: file.Version, Offset: start, Length: uint32(end - start)}
	reply, err := ask(ctx, r, shard, (*replica.Replica).Read, request)
	return reply.GetData(), err
}

func (r reader) Value(ctx context.Context, space pb.Space, name string) (*pb.Entry, error) {
	entries, err := r.lookup(ctx, space, []string{name}, false)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// Messages relies on the workload's mailboxes fitting in one reply.
func (r reader) Messages(ctx context.Context, mailbox string, skip, limit int) (messages [][]byte, total int, err error) {
	entries, err := r.lookup(ctx, pb.Space_MAILBOXES, []string{mailbox}, false)
	if err != nil {
		return nil, 0, err
	}
	box := entries[0]
	first := min(box.Oldest+uint64(skip), box.Next)
	request := &pb.MessagesRequest{Version: r.version, Mailbox: mailbox, First: first, End: min(first+uint64(limit), box.Next)}
	reply, err := ask(ctx, r, storeapi.ShardOf(pb.Space_MAILBOXES, mailbox, r.shards()), (*replica.Replica).Messages, request)
	return reply.GetMessages(), int(box.Next - box.Oldest), err
}

// receipt returns how a run ended, as of a log index or later.
func (r reader) receipt(ctx context.Context, run string, index uint64) (*pb.ReceiptReply, error) {
	reply, err := ask(ctx, r, storeapi.ShardOf(pb.Space_CONTEXT, run, r.shards()), (*replica.Replica).Receipt, &pb.ReceiptRequest{Run: run, Index: index})
	if end := reply.GetEnd(); end != nil {
		end.Receipt = r.link.sim.unabridged(end.Receipt)
	}
	return reply, err
}

// runBody relies on the body being smaller than a page.
func (r reader) runBody(ctx context.Context, run string, body *pb.Body) ([]byte, error) {
	if body.GetSerial() == 0 {
		return body.GetInline(), nil
	}
	shard := storeapi.ShardOf(pb.Space_CONTEXT, run, r.shards())
	request := &pb.ReadRequest{Shard: uint32(shard), Body: body, Length: storeapi.PageSize}
	reply, err := ask(ctx, r, shard, (*replica.Replica).Read, request)
	return reply.GetData(), err
}

func (r reader) output(ctx context.Context, end *pb.End) (*pb.Output, error) {
	data, err := r.runBody(ctx, end.Receipt.Id, end.Output)
	if err != nil {
		return nil, err
	}
	output := new(pb.Output)
	return output, output.UnmarshalVT(data)
}
