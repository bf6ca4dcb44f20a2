package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Catching up
//
// A shard that is far behind is copied from a peer, and follows the log only from where the copy began. The log
// is applied in order, by one goroutine that waits for each stretch's bodies, and may gain little on a busy
// cluster. Copies run side by side, and cost what the shard holds.
//
// Three things make that end however long it takes. The leader keeps the log from the copy's index until the
// shard has caught up. A copy that loses its peer goes on from the same page at another. And a shard is copied
// by choice only once, so what is left of its gap is only ever replayed.

const (
	// A shard is far behind if it lacks farEntries of the log, and one part in farPart of what it has.
	farEntries, farPart = 1024, 4
	// A shard that has been serving is copied only once it has been far behind for this long. It may have met a burst
	// of reads, and replaying those seconds costs far less.
	lagBeforeCopy = time.Minute
	// copyPatience is how long a copy waits for some peer to give its next page, before it is given up.
	copyPatience = 30 * time.Second
	copyRest     = 500 * time.Millisecond
	// stuckAfter is how long a shard may make no headway and still have the log kept for it.
	stuckAfter = 5 * time.Minute
)

// A standing is how one shard is getting on.
type standing struct {
	copying atomic.Bool   // a copy is ordered or under way, and the followers leave the shard alone
	tried   atomic.Bool   // a copy was ordered since the shard was last current
	current atomic.Bool   // it has caught up, so a read that is ahead of it will not wait long
	copied  atomic.Uint64 // the index of the copy, until the shard has caught up
	movedAt atomic.Int64  // when it last made headway before that, in Unix nanoseconds
	// lagSince is when it fell far behind while it was current, or zero.
	lagSince atomic.Int64
	// stuckAt is when its last copy failed, or zero if it has made headway since. mostPages is how far such copies have got.
	stuckAt, mostPages atomic.Int64
	steps              atomic.Uint64 // as last reported
	copiedAt           atomic.Int64  // when a peer last asked for a page of its rows
	passing            sync.Mutex    // held throughout a copy, and for each page of a backfill
	live               replica.Live  // see reached; only tidy uses it
}

// worthCopying is asked of a shard that is far behind.
func (s *standing) worthCopying(now time.Time) bool {
	if s.tried.Load() || !s.current.Load() {
		return !s.tried.Load()
	}
	s.lagSince.CompareAndSwap(0, now.UnixNano())
	return now.Sub(time.Unix(0, s.lagSince.Load())) >= lagBeforeCopy
}

// wantedLog returns ShardProgress.CopiedIndex.
func (s *standing) wantedLog() uint64 {
	if time.Since(time.Unix(0, s.movedAt.Load())) > stuckAfter {
		return 0
	}
	return s.copied.Load()
}

func (s *standing) forget() {
	s.tried.Store(false)
	s.current.Store(false)
	s.copied.Store(0)
	s.unstick()
}

func (s *standing) stuck() bool { return s.stuckAt.Load() != 0 }

func (s *standing) unstick() {
	s.stuckAt.Store(0)
	s.mostPages.Store(0)
}

// A copyOrder asks for a shard from a peer that has reached an index.
type copyOrder struct {
	shard uint32
	index uint64
	// rest is how long the shard is left alone if the copy fails. One that the log cannot help either
	// would otherwise keep the follower from the shards that it can.
	rest time.Duration
}

func (s *server) orderCopy(order copyOrder) {
	if standing := &s.shards[order.shard]; !standing.copying.Swap(true) {
		standing.tried.Store(true)
		standing.current.Store(false)
		s.copies <- order
	}
}

// copyFarBehind orders copies of those of a request's shards that are far behind, and reports whether there were any.
func (s *server) copyFarBehind(r *replica.Replica, request *pb.FeedRequest, committed uint64) (ordered bool) {
	if request.FromIndex+farEntries > committed || !s.configured.Load() {
		for _, shard := range request.Shards {
			s.shards[shard].lagSince.Store(0)
		}
		return false
	}
	for _, shard := range r.Progress() {
		far := shard.AppliedIndex + max(farEntries, shard.AppliedIndex/farPart)
		if far < committed && slices.Contains(request.Shards, shard.Shard) && s.shards[shard.Shard].worthCopying(time.Now()) {
			s.orderCopy(copyOrder{shard.Shard, far, 0})
			ordered = true
		}
	}
	return ordered
}

// noteCurrent follows an applied stretch of the log. It marks the shards that have reached its commit index, and
// the leader's. A sequencer may be far behind, and only the leader's word to this incarnation covers all that the last one had.
func (s *server) noteCurrent(r *replica.Replica, shards []uint32, committed uint64) {
	if !slices.ContainsFunc(shards, func(shard uint32) bool { return !s.shards[shard].current.Load() }) {
		return
	}
	heard := s.link.Load().Heard()
	if committed = max(committed, heard.Index); heard.Incarnation != r.Incarnation() {
		committed = math.MaxUint64
	}
	for _, shard := range r.Progress() {
		if !slices.Contains(shards, shard.Shard) {
			continue
		}
		standing := &s.shards[shard.Shard]
		standing.unstick()
		if standing.movedAt.Store(time.Now().UnixNano()); shard.AppliedIndex >= committed {
			standing.tried.Store(false)
			standing.copied.Store(0)
			standing.current.Store(true)
		}
	}
	s.noteReady(r)
}

func (s *server) noteReady(r *replica.Replica) {
	behind := func(shard *pb.ShardProgress) bool {
		return !s.shards[shard.Shard].current.Load() || r.IsPartial(shard.Shard)
	}
	if s.configured.Load() && !slices.ContainsFunc(r.Progress(), behind) && !s.ready.Swap(true) {
		s.link.Load().Poke()
	}
}

// rebuild carries out the orders for copies, a few at a time.
func (s *server) rebuild(ctx context.Context, r *replica.Replica) {
	var copiers sync.WaitGroup
	copiers.Go(func() { s.backfill(ctx, r) })
	for range parallelShards {
		copiers.Go(func() {
			for {
				select {
				case order := <-s.copies:
					rest := s.carryOut(ctx, r, order)
					copiers.Go(func() {
						sleep.For(ctx, rest)
						s.shards[order.shard].copying.Store(false)
						s.readers.retry()
						s.assigned.fire()
					})
				case <-ctx.Done():
					return
				}
			}
		})
	}
	copiers.Wait()
}

func (s *server) carryOut(ctx context.Context, r *replica.Replica, order copyOrder) (rest time.Duration) {
	standing, started := &s.shards[order.shard], time.Now()
	if err := s.copyShard(ctx, r, order); err != nil {
		standing.copied.Store(0)
		standing.stuckAt.Store(time.Now().UnixNano())
		s.complain(fmt.Sprint("copying shard ", order.shard), err)
		return order.rest
	}
	standing.unstick()
	s.node.Log.Info("copied a shard", "shard", order.shard, "took", time.Since(started))
	s.metrics.rebuilds.Inc()
	return 0
}

// copyShard stays with one peer for as long as that gives pages, since a peer that is being copied starts no collection.
func (s *server) copyShard(ctx context.Context, r *replica.Replica, order copyOrder) error {
	rebuild, advanced := r.NewRebuild(order.shard), time.Now()
	standing, pages := &s.shards[order.shard], int64(0)
	standing.passing.Lock()
	defer standing.passing.Unlock()
	for {
		err, hopeless := errors.New("it has no other replica"), true
		peers := s.peers(order.shard)
		for i, peer := range peers {
			done := false
			for err = nil; err == nil && !done; {
				if done, err = s.copyPage(ctx, r, rebuild, order.index, peer, i == len(peers)-1); err == nil {
					if advanced, pages = time.Now(), pages+1; pages > standing.mostPages.Load() {
						standing.mostPages.Store(pages)
						standing.stuckAt.Store(0)
					}
					s.steps.catchUp.Add(1)
					standing.movedAt.Store(advanced.UnixNano())
					standing.copied.Store(rebuild.Target())
				}
			}
			if err == nil {
				return nil
			}
			hopeless = hopeless && errors.Is(err, replica.ErrOvertaken)
		}
		if hopeless || rebuild.Target() == 0 || errors.Is(err, replica.ErrNotHeld) || errors.Is(err, errDiskFull) ||
			time.Since(advanced) > copyPatience || !sleep.For(ctx, retryDelay) {
			return err
		}
	}
}

// A pass is a replica.Rebuild or a replica.Backfill.
type pass interface {
	Request() *pb.CopyRequest
	Missing(*pb.CopyReply) ([]*pb.Piece, error)
	Add(*pb.CopyReply) (done bool, err error)
}

func (s *server) copyPage(ctx context.Context, r *replica.Replica, rebuild pass, least uint64, peer *rpc.Client, last bool) (done bool, err error) {
	if s.room() == disk.Full {
		return false, errDiskFull
	}
	started := time.Now()
	request := rebuild.Request()
	page, err := callPeer(ctx, storeapi.Copy, peer, last, request)
	if err != nil {
		return false, err
	} else if index := page.State.GetIndex(); index < least {
		return false, fmt.Errorf("its peers are behind too, one at index %d", index)
	}
	missing, err := rebuild.Missing(page)
	if err != nil {
		return false, err
	}
	if lacking, err := s.fetch(ctx, missing, counting(&s.steps.catchUp, s.fetched.inTurns(s.ifRoom(canWait, r.Restore)))); err != nil {
		return false, err
	} else if len(lacking) > 0 {
		return false, fmt.Errorf("no store that answers has a sound copy of body %d.%d", lacking[0].Serial, lacking[0].Ordinal)
	}
	s.restAfter(ctx, request.Shard, page, time.Since(started))
	if err := s.checkRoom(page.SizeVT(), canWait); err != nil {
		return false, err
	}
	s.unsynced.Add(int64(page.SizeVT()))
	return rebuild.Add(page)
}

// restAfter slows a copy that slows commits, here or at its peer. Only a joiner rests: a replica that is rebuilding
// its own shard may be needed for a majority.
func (s *server) restAfter(ctx context.Context, shard uint32, page *pb.CopyReply, took time.Duration) {
	rest, shards := max(page.Rest, s.throttle.notePage(time.Now())), s.config().GetShards()
	if int(shard) < len(shards) && slices.Contains(shards[shard].Joining, s.node.Name) {
		sleep.For(ctx, min(time.Duration(float64(rest)*float64(took)), longestRest))
	}
}
