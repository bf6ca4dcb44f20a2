package store

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/store/replica"
)

// backfill copies the older history of partial shards. It gives way while any shard lacks its current state.
func (s *server) backfill(ctx context.Context, r *replica.Replica) {
	for onBeat(ctx, beat) {
		var passes errgroup.Group
		passes.SetLimit(parallelShards)
		for shard := range uint32(len(s.shards)) {
			if r.IsPartial(shard) {
				passes.Go(func() error {
					s.fill(ctx, r, shard)
					return nil
				})
			}
		}
		_ = passes.Wait()
	}
}

// fill stays with one peer for as long as that gives pages. It gives up once none has for copyPatience, so that other shards get their turn.
func (s *server) fill(ctx context.Context, r *replica.Replica, shard uint32) {
	pass, started := r.NewBackfill(shard), time.Now()
	for advanced := started; !pass.Outdated(); {
		peers := s.peers(shard)
		for i, peer := range peers {
			for done, err := false, error(nil); !done && !s.complain(fmt.Sprint("copying the history of shard ", shard), err) && r.IsPartial(shard); {
				if s.isCopying() {
					sleep.For(ctx, copyRest)
				}
				s.shards[shard].passing.Lock()
				done, err = s.copyPage(ctx, r, pass, 0, peer, i == len(peers)-1)
				if s.shards[shard].passing.Unlock(); err == nil {
					advanced = time.Now()
					s.steps.catchUp.Add(1)
				}
			}
		}
		if r.IsPartial(shard) && (time.Since(advanced) > copyPatience || !sleep.For(ctx, copyRest)) {
			return
		}
	}
	s.node.Log.Info("copied a shard's history", "shard", shard, "took", time.Since(started))
	s.noteReady(r)
}

func (s *server) isCopying() bool {
	for i := range s.shards {
		if s.shards[i].copying.Load() {
			return true
		}
	}
	return false
}
