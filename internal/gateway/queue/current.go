package queue

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A gateway that was paused or cut off does not know that another has taken over its queues. So a scheduler reads its
// tenant's token before it answers a call, with each batch that it reads, and now and then while it starts runs.

// checkValidity is how long the runs that a scheduler starts share one check.
const checkValidity = time.Second

// A lastCheck lets the runs that are starting share one check. Its lock guards began and fence.
type lastCheck struct {
	lock
	began    time.Time
	fence    *pb.Fence
	outdated atomic.Bool // the fence may have been closed
}

// ownStorage reads only what a scheduler knows of. Another may have given a campaign's keys to a new one of that name.
type ownStorage struct {
	Storage
	scheduler *scheduler
}

// Get stops the scheduler if another had written by the version.
func (s ownStorage) Get(ctx context.Context, tenant string, version uint64, keys ...string) ([]*pb.Entry, error) {
	entries, err := s.Storage.Get(ctx, tenant, version, append([]string{tokenPrefix + tenant}, keys...)...)
	if err != nil {
		return nil, err
	}
	if !s.scheduler.writer.knows(string(entries[0].Content)) {
		s.scheduler.stop()
		return nil, errSuperseded
	}
	return entries[1:], nil
}

// checkCurrent fails unless the scheduler knows of every write that came before the call. If it does not, it stops.
// It returns a log index before which it knows them all.
func (t *scheduler) checkCurrent(ctx context.Context) (uint64, error) {
	head, index, err := t.cluster.Head(ctx)
	if err == nil {
		_, err = ownStorage{t.cluster, t}.Get(ctx, t.tenant, head)
	}
	return index, err
}

// awaitRecentCheck returns the fence for a run to start with, or nil if ctx or the scheduler ends first.
func (t *scheduler) awaitRecentCheck(ctx context.Context) *pb.Fence {
	asked := t.runtime.Now() // so a slow check serves all who waited for it
	last := &t.lastCheck
	if last.acquire(ctx) != nil {
		return nil
	}
	defer last.release()
	if !last.outdated.Swap(false) && asked.Sub(last.began) < checkValidity {
		return last.fence
	}
	for {
		began := t.runtime.Now()
		if index, err := t.checkCurrent(ctx); err == nil {
			last.began, last.fence = began, t.startFence(index)
			return last.fence
		}
		if !t.runtime.Sleep(ctx, retryDelay) {
			return nil
		}
	}
}
