package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Background work is looked for on one beat, so that an idle store wakes once for all of it.
	beat = 250 * time.Millisecond
	// Each flush adds to the work of compaction, so they are syncInterval apart, or urgentSyncInterval while something waits for one.
	syncInterval, urgentSyncInterval = 5 * time.Second, time.Second
	repairInterval                   = 500 * time.Millisecond
	// tidyInterval is the pause between passes that collect garbage. Every checkInterval one also reads all data.
	tidyInterval  = 15 * time.Second
	checkInterval = 10 * time.Minute
	// After each step of such a pass the store rests this many times as long as the step took.
	idleRest, busyRest = 50, 3
	// copyGrace is how long after a peer's last request for a shard's rows that is not collected, unless room is short.
	copyGrace = 10 * time.Second
	// After a start, new runs wait for this many steps of filling the cache at most. Their misses would take longer.
	warmSteps = 128
)

var firstBeat = time.Now()

// onBeat waits for the next multiple of an interval, and reports whether ctx has lasted.
func onBeat(ctx context.Context, interval time.Duration) bool {
	return sleep.For(ctx, interval-time.Since(firstBeat)%interval)
}

// persist keeps the durable indexes moving, and deletes data that was set aside once it is all replaced.
func (s *server) persist(ctx context.Context, r *replica.Replica) {
	moves := awaitedMoves{s.node.Name, map[uint32]moveStep{}}
	for synced, replaced := time.Now(), false; onBeat(ctx, urgentSyncInterval); {
		config := s.config() // first, so that what was heard is no older
		awaited := moves.awaitSync(config, s.link.Load().Heard().Index, r.Progress(), r.IsPartial)
		whole := s.ready.Load() && len(r.Progress()) > 0
		// Only what has been synced can be collected, so a disk that lacks room is synced sooner.
		unsynced := s.unsynced.Load()
		if time.Since(synced) < syncInterval && !awaited && s.room() == disk.Fine || s.complain("syncing", r.Sync()) {
			continue
		}
		s.unsynced.Add(-unsynced)
		synced = time.Now()
		if whole && !replaced {
			replaced = !s.complain("deleting damaged data", s.deleteSetAside())
		}
	}
}

func (s *server) deleteSetAside() error {
	names, err := vfs.Default.List(s.node.Dir)
	for _, name := range names {
		if aside, _ := filepath.Match(damagedPrefix+"*", name); aside && err == nil {
			err = vfs.Default.RemoveAll(filepath.Join(s.node.Dir, name))
		}
	}
	return err
}

// repair replaces damaged pieces from peers, and writes the checkpoints of merged files.
func (s *server) repair(ctx context.Context, r *replica.Replica) {
	for onBeat(ctx, repairInterval) {
		if s.room() == disk.Full {
			continue
		}
		s.complain("writing a checkpoint", r.Checkpoint())
		findings := r.Condition().Findings
		damaged := r.Damaged()
		lacking, err := s.fetch(ctx, damaged, s.fetched.inTurns(s.ifRoom(canWait, r.Restore)))
		if s.complain("repairing bodies", err) {
			continue
		}
		s.attended.Store(findings)
		if repaired := len(damaged) - len(lacking); repaired > 0 {
			s.node.Log.Warn("repaired damaged bodies from a peer", "pieces", repaired)
			s.metrics.repairedPieces.Add(float64(repaired))
		}
		if s.metrics.damagedPieces.Set(float64(len(lacking))); len(lacking) > 0 {
			s.complain("repairing bodies", fmt.Errorf("no store that answers has a sound copy of %d pieces", len(lacking)))
		}
	}
}

// mending reports whether damage was found, and the search for more or the attempt to repair it has not ended.
func (s *server) mending(r *replica.Replica) bool {
	condition := r.Condition()
	return condition.Suspect || condition.Findings != s.attended.Load()
}

// warm fills the cache of current entries after a start, an import or a rebuild.
func (s *server) warm(ctx context.Context, r *replica.Replica) {
	for assigned := s.assigned.next(); !s.configured.Load() && ctx.Err() == nil; assigned = s.assigned.next() {
		select {
		case <-assigned:
		case <-ctx.Done():
		}
	}
	for step := 0; ctx.Err() == nil; step++ {
		more, err := r.Warm()
		s.complain("filling the cache", err)
		if !more || step >= warmSteps {
			s.warmed.Store(true)
		}
		if !more {
			onBeat(ctx, beat)
		}
	}
}

// settle writes out deferred rows, so that applying the log need not stop to do it.
func (s *server) settle(ctx context.Context, r *replica.Replica) {
	for onBeat(ctx, beat) {
		s.complain("writing rows", r.Settle())
	}
}

// tidy collects garbage and scrubs the disk: slowly, unless damage has been found.
func (s *server) tidy(ctx context.Context, r *replica.Replica) {
	var checked time.Time
	// Nothing watched the disk while the store was down, so the first scrub of old data is brisk.
	unwatched := slices.ContainsFunc(r.Progress(), func(shard *pb.ShardProgress) bool { return shard.DurableIndex > 0 })
	for tidied, more := time.Now(), false; onBeat(ctx, beat); {
		suspect := r.Condition().Suspect
		if !suspect && !more && time.Since(tidied) < tidyInterval {
			continue
		}
		if !s.ready.Load() && s.room() == disk.Fine {
			continue // catching up comes first
		} else if !suspect || s.room() != disk.Fine {
			s.collect(ctx, r)
		}
		check := r.Condition().Suspect || time.Since(checked) > checkInterval
		scrub := r.NewScrub(check)
		scrub.Room = func() (int64, bool) { return s.free.Load(), s.room() != disk.Fine }
		failed := s.complain("scrubbing", s.pace(ctx, r, unwatched, scrub.Step))
		if s.compact(ctx, r); !failed {
			s.use.Store(scrub.Use())
		}
		if more = !failed && scrub.More(); failed {
			sleep.For(ctx, tidyInterval)
		} else if check {
			checked, unwatched = time.Now(), false
			s.metrics.scrubs.Inc()
		}
		tidied = time.Now()
	}
}

func (s *server) collect(ctx context.Context, r *replica.Replica) {
	live := s.askLive(ctx)
	var passes []*replica.Collection
	for _, shard := range r.Progress() {
		if r.IsPartial(shard.Shard) || since(&s.shards[shard.Shard].copiedAt) < copyGrace && s.room() == disk.Fine {
			continue
		}
		collection, err := r.NewCollectionOf(shard.Shard, s.shards[shard.Shard].reached(live, shard.AppliedIndex))
		if err == nil {
			collection.MayWrite = func() bool { return s.room() != disk.Full }
			collection.HasRoom = func(bytes int) bool { return s.room() != disk.Full && s.checkRoom(bytes, canWait) == nil }
			err = s.pace(ctx, r, false, collection.Step)
		}
		if !s.complain("collecting garbage", err) {
			passes = append(passes, collection)
		}
	}
	if s.room() == disk.Fine && s.config().KeepVersions > 0 {
		s.complain("compacting rows", r.CompactAfter(ctx, passes))
	}
}

// askLive returns the leader's word on what is live, once a store that keeps up has got that far. Without it, less is collected.
func (s *server) askLive(ctx context.Context) replica.Live {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	response, _ := s.link.Load().Call(ctx, &pb.Request{Call: &pb.Request_Inspect{Inspect: &pb.Inspect{LiveSerials: true}}})
	if len(response.GetLiveSerials()) == 0 || !sleep.For(ctx, beat) {
		return replica.Live{}
	}
	return replica.Live{Index: response.GetIndex(), Horizon: response.GetHorizon(), Serials: response.GetLiveSerials()}
}

// reached returns live, but with the runs of an earlier answer while a shard has yet to apply that one's index.
func (s *standing) reached(live replica.Live, applied uint64) replica.Live {
	if earlier := s.live; applied < live.Index && earlier.Index > 0 {
		if applied >= earlier.Index {
			s.live = live
		}
		earlier.Horizon = live.Horizon
		return earlier
	}
	s.live = live
	return live
}

// compact frees the space of deleted rows, for as long as the disk lacks room.
func (s *server) compact(ctx context.Context, r *replica.Replica) {
	started := time.Now()
	for _, shard := range rand.Perm(len(s.shards)) { // those that do not fit must not always come first
		if s.measureDisk(); s.room() == disk.Fine || ctx.Err() != nil || time.Since(started) > tidyInterval {
			return
		}
		s.complain("compacting rows", r.Compact(ctx, uint32(shard)))
	}
}

// pace takes a pass to its end. It works harder when there is space to win back, or need of it.
// After damage it rests only to let repairs keep up.
func (s *server) pace(ctx context.Context, r *replica.Replica, brisk bool, step func() (bool, error)) error {
	for {
		started := time.Now()
		if done, err := step(); done || err != nil {
			return err
		}
		rest := idleRest * time.Since(started)
		switch condition := r.Condition(); {
		case condition.Full:
			rest = repairInterval
		case condition.Suspect:
			rest = 0
		case brisk || s.config().KeepVersions > 0 || s.room() != disk.Fine:
			rest = busyRest * time.Since(started)
		}
		if !sleep.For(ctx, min(rest, time.Second)) {
			return ctx.Err()
		}
	}
}
