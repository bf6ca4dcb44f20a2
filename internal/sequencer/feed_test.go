package sequencer_test

import (
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestStoresThatAreFarBehindGetTheirPartOfEveryEntry(t *testing.T) {
	const size = 256 << 10
	g := newGroupOf(t, 2)
	var last uint64
	for logged := 0; logged < logfeed.CatchUpBytes*5/4; logged += 3 * size {
		last = g.commit(make([]byte, size))
	}
	pull := func(shards ...uint32) (entries []*pb.FeedEntry, err error) {
		for from := uint64(1); from <= last && err == nil; {
			var reply *pb.FeedReply
			reply, err = logfeed.Feed.Call(g.ctx, g.operator.To(g.link.Leader()), &pb.FeedRequest{FromIndex: from, Shards: shards, MaxBytes: 8 * size})
			entries, from = append(entries, reply.GetEntries()...), reply.GetThroughIndex()+1
		}
		return slices.DeleteFunc(entries, func(e *pb.FeedEntry) bool { return e.Index > last }), err
	}
	whole := must(pull(0, 1)) // nothing is parsed yet
	var stores errgroup.Group
	stores.SetLimit(3)
	for _, shards := range [][]uint32{{0}, {1}, {0}, {1}, {0, 1}} {
		stores.Go(func() error {
			entries, err := pull(shards...)
			if !slices.EqualFunc(entries, whole, func(got, all *pb.FeedEntry) bool {
				return got.Index == all.Index && slices.Equal(got.Batch, must(must(logfeed.NewSet(2, shards)).Cut(all.Batch)))
			}) {
				t.Errorf("the %d entries for shards %v are not cut from the %d of the log", len(entries), shards, len(whole))
			}
			return err
		})
	}
	must(0, stores.Wait())
}
