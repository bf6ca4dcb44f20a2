package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A reply holds about feedBytes of the store's part of the log, or catchUpBytes while it catches up.
	// More than that is a backlog.
	feedBytes, catchUpBytes = 1 << 20, 4 << 20
	// A value in the log is written under its name, and again in the history.
	rowsPerByte = 2
	// nearby is how many log entries a shard may trail the store's furthest one, and still share its feed.
	nearby = 256
	// leaderPatience is how long a store feeds from the leader before it tries for a follower again.
	leaderPatience = 2 * time.Second
	// stagePatience is how long a few missing pieces are expected from their worker, before peers are asked.
	stagePatience = 20 * time.Millisecond
	fewPieces     = 1024
	retryDelay    = 20 * time.Millisecond
)

// A follower pulls the log for some shards. A store has three: for the shards at the front, for any that are far behind,
// and for any that are stuck. So rebuilding a shard does not hold back those that serve, and a stuck one holds back neither.
type follower struct {
	*server
	front, stuck bool
	done         *atomic.Uint64 // counts its steps

	turn     int // which sequencer feeds it
	switched time.Time
	failures int  // in a row
	trimmed  bool // one of those was for that reason
	asking   asking

	usualWait  time.Duration // a moving average of how long reads wait for a pull
	backlogged bool          // the last answer left some of the log, so the sequencer is not what lags
}

func (f *follower) run(ctx context.Context, r *replica.Replica) {
	// Stores with consecutive names start at different sequencers.
	f.turn = int(f.node.Name[len(f.node.Name)-1])
	for ctx.Err() == nil {
		assigned := f.assigned.next()
		request := f.request(r)
		if len(request.Shards) == 0 || f.halted() {
			if len(request.Shards) > 0 {
				f.readAhead(ctx, r, request.FromIndex, f.link.Load().Heard().Index, assigned)
			}
			select {
			case <-assigned:
			case <-time.After(10 * retryDelay):
			case <-ctx.Done():
			}
			continue
		}
		sequencers := f.node.Sequencers(f.config())
		heard := f.link.Load().Heard().Index
		reply, err := f.pull(ctx, sequencers, request, assigned)
		if err == nil && reply != nil && reply.ThroughIndex < request.FromIndex && reply.CommitIndex < heard {
			err = errStalled // it hears its leader, and cannot follow
		}
		if err != nil {
			f.fail(ctx, r, request, err, len(sequencers))
		} else if reply != nil {
			f.metrics.pulls.Inc()
			f.failures, f.trimmed = 0, false
			if f.copyFarBehind(r, request, reply.CommitIndex) {
				continue
			}
			if err := f.apply(ctx, r, request, reply); f.complain("applying the log", err) {
				if errors.Is(err, errDiskFull) {
					f.haltedAt.Store(time.Now().UnixNano())
				}
				f.readAhead(ctx, r, request.FromIndex, reply.CommitIndex, assigned)
				sleep.For(ctx, 10*retryDelay)
			} else {
				f.noteCurrent(r, request.Shards, reply.CommitIndex)
				if !f.front && request.FromIndex <= reply.ThroughIndex {
					f.done.Add(1)
				}
				if f.front && request.FromIndex <= reply.ThroughIndex && reply.ThroughIndex >= reply.CommitIndex {
					f.rest(ctx, assigned)
				}
			}
			if since := time.Since(f.switched); reply.Leader && since > leaderPatience || f.front && since > leaderPatience && f.starved.Swap(false) {
				f.next()
			}
		}
	}
}

// rest waits until a read needs more of the log. Every batch would otherwise wake every store, however many
// there are and however little each is asked. A store that is asked a lot pulls at once, so its reads need not wait.
func (f *follower) rest(ctx context.Context, assigned <-chan struct{}) {
	wanted := f.readers.demand()
	if wanted == nil {
		return
	}
	timer := time.NewTimer(storeapi.FeedRest)
	defer timer.Stop()
	select {
	case <-wanted:
	case <-timer.C:
	case <-assigned:
	case <-ctx.Done():
	}
}

func (f *follower) next() { f.turn, f.switched = f.turn+1, time.Now() }

// fail turns to the next sequencer. Once all have failed it pauses, or turns to the peers if the log is trimmed.
func (f *follower) fail(ctx context.Context, r *replica.Replica, request *pb.FeedRequest, err error, sequencers int) {
	f.next()
	f.failures, f.trimmed = f.failures+1, f.trimmed || errors.Is(err, errTrimmed)
	if f.failures < sequencers {
		return
	}
	for _, shard := range r.Progress() {
		if f.trimmed && shard.AppliedIndex < request.FromIndex && slices.Contains(request.Shards, shard.Shard) {
			f.ready.Store(false)
			f.orderCopy(copyOrder{shard.Shard, shard.AppliedIndex + 1, copyRest})
		}
	}
	if _, refused := errors.AsType[rpc.RemoteError](err); refused {
		f.complain("following the log", err)
	}
	sleep.For(ctx, retryDelay)
	f.failures, f.trimmed = 0, false
}

// request asks for the shards that are near the furthest one. The second follower takes the rest. It starts
// from the oldest and picks up the others as it passes them, so it reads the log once.
func (f *follower) request(r *replica.Replica) *pb.FeedRequest {
	progress := slices.DeleteFunc(r.Progress(), func(p *pb.ShardProgress) bool { return f.shards[p.Shard].copying.Load() })
	highest := uint64(0)
	for _, shard := range progress {
		highest = max(highest, shard.AppliedIndex)
	}
	request := &pb.FeedRequest{FromIndex: highest + 1, MaxBytes: feedBytes}
	for _, shard := range progress {
		if near, stuck := shard.AppliedIndex+nearby >= highest, f.shards[shard.Shard].stuck(); stuck == f.stuck && (stuck || near == f.front) {
			request.Shards, request.FromIndex = append(request.Shards, shard.Shard), min(request.FromIndex, shard.AppliedIndex+1)
			if !f.shards[shard.Shard].current.Load() {
				request.MaxBytes = catchUpBytes
			}
		}
	}
	// The sequencer counts the bytes of all shards.
	scaled := int64(request.MaxBytes) * int64(len(f.shards)) / int64(max(len(progress), 1))
	request.MaxBytes = uint32(min(scaled, math.MaxUint32))
	return request
}

// apply applies a stretch of the log, getting any body that it lacks first.
func (f *follower) apply(ctx context.Context, r *replica.Replica, request *pb.FeedRequest, reply *pb.FeedReply) error {
	defer prometheus.NewTimer(f.metrics.applySeconds).ObserveDuration()
	feed, err := replica.NewFeed(request, reply)
	if err != nil {
		return err
	}
	if f.front {
		f.brake.begin(reply)
		defer func() { f.brake.end(time.Now()) }()
	}
	size := 0
	for _, entry := range reply.Entries {
		size += len(entry.Batch)
	}
	if err := f.checkRoom(rowsPerByte*size, mayFree); err != nil && size > 0 {
		return err
	}
	f.overdrawn.Add(int64(size))
	f.unsynced.Add(int64(rowsPerByte * size))
	var expected <-chan time.Time
	for patient := reply.ThroughIndex+nearby >= reply.CommitIndex; ; {
		synced := f.stager.synced.next()
		missing, err := r.Apply(feed)
		f.readers.retry()
		f.scanners.retry()
		if err != nil || len(missing) == 0 {
			return err
		}
		if patient && len(missing) <= fewPieces {
			if expected == nil {
				expected = time.After(stagePatience)
			}
			select {
			case <-synced:
				continue
			case <-expected:
				patient = false
			}
		}
		lacking, err := f.fetch(ctx, missing, counting(f.done, func(pieces []*pb.Piece) error {
			if f.halted() {
				return errDiskFull
			}
			f.overdrawn.Add(int64((&pb.Pieces{Pieces: pieces}).SizeVT()))
			return f.ifRoom(mayFree, r.Stage)(pieces)
		}))
		if err != nil {
			return err
		} else if len(lacking) == len(missing) {
			// Peers that are far ahead may have collected it, and then their rows are the way forward.
			for _, piece := range lacking {
				f.orderCopy(copyOrder{piece.Shard, request.FromIndex, copyRest})
			}
			piece := lacking[0]
			return fmt.Errorf("no store that answers has body %d.%d of shard %d", piece.Serial, piece.Ordinal, piece.Shard)
		}
	}
}
