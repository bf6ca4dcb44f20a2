package checksetup

import (
	"context"
	"os"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
)

// A result that has been used again has a spare, if it is large enough for a copy to be felt, and small beside the room.
const leastSpareBytes, roomPerSpare = 1 << 20, 16

// A spare is the next check's copy of a kept cache, which is made before that check asks. No program has seen it.
type spare struct {
	stop func()
	done chan struct{}
	// cache is set when done is closed, unless the copy failed.
	cache string
}

// makeSpare starts one, unless there is one. The caller holds the result, and so does whoever takes the spare.
// A copy has no holes, so it may need more room than the result was measured at.
func (r *Result) makeSpare(room int64) {
	k := r.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if r.spare != nil {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &spare{stop: stop, done: make(chan struct{})}
	r.spare = s
	go func() {
		defer close(s.done)
		defer stop()
		s.cache, _ = k.Caches.Clone(ctx, r.Cache, room) // without it, the next check copies for itself
	}()
}

func (r *Result) spareBytes() int64 {
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	if r.spare == nil {
		return 0
	}
	return r.bytes
}

// takeSpare waits for one that is being made. It returns "" if there is none.
func (r *Result) takeSpare(ctx context.Context) string {
	r.keeper.mu.Lock()
	s := r.spare
	r.spare = nil
	r.keeper.mu.Unlock()
	if s == nil {
		return ""
	}
	defer context.AfterFunc(ctx, s.stop)()
	<-s.done
	if _, err := os.Lstat(s.cache); err != nil { // an operator may have removed it
		return ""
	}
	return s.cache
}

func (s *spare) discard(caches *buildcache.Caches) {
	s.stop()
	if <-s.done; s.cache != "" {
		caches.Discard(s.cache)
	}
}
