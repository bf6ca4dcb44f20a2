package store

import (
	"context"

	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// readAhead shows the replica the log from an entry that it cannot apply, so that it can skip and collect failed runs.
func (f *follower) readAhead(ctx context.Context, r *replica.Replica, entry, committed uint64, assigned <-chan struct{}) {
	if !f.readingAhead.TryLock() {
		return
	}
	defer f.readingAhead.Unlock()
	for {
		from, wanted := r.NextAhead(entry)
		if !wanted || from > committed {
			return
		}
		request := &pb.FeedRequest{FromIndex: from, MaxBytes: catchUpBytes}
		for shard := range uint32(len(f.shards)) { // a run's end goes only to the shards that keep it
			request.Shards = append(request.Shards, shard)
		}
		reply, err := f.pull(ctx, f.node.Sequencers(f.config()), request, assigned)
		if err != nil || reply.GetThroughIndex() < from {
			f.next()
			return
		}
		feed, err := replica.NewFeed(request, reply)
		if err == nil {
			err = r.ReadAhead(feed)
		}
		if f.complain("reading ahead in the log", err) {
			return
		}
	}
}
