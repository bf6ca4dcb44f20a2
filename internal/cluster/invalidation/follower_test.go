package invalidation

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestScreeningSeesEveryEarlierCommitAndSharesItsFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var head, fetches atomic.Uint64 // version n changes key n
		follower := NewFollower(NewIndex(), func(_ context.Context, next *pb.GetChanges) *pb.Response {
			fetches.Add(1)
			response := &pb.Response{Head: head.Load()}
			for n := next.AfterIndex + 1; n <= response.Head; n++ {
				response.Changes = append(response.Changes, &pb.Changes{Index: n, Head: n, Keys: []uint32{keys.Short(n)}})
			}
			time.Sleep(2 * time.Millisecond) // more is committed while the answer is on its way
			return response
		})
		go follower.Run(t.Context())
		var replies sync.WaitGroup
		for range 1000 {
			n := head.Add(1)
			for _, since := range []uint64{n - 1, n} {
				replies.Add(1)
				follower.Screen(NewSubscription(0, since, []keys.Key{n}), func(got *pb.Screened) {
					defer replies.Done()
					if got.Unchanged != (since == n) || got.Head < n {
						t.Errorf("for key %d since version %d, got %v", n, since, got)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		replies.Wait()
		if fetches.Load() > 280 {
			t.Errorf("it fetched %d times in a second", fetches.Load())
		}
	})
}

func TestRefreshesThatComeInSmallBurstsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := NewFollower(NewIndex(), func(context.Context, *pb.GetChanges) *pb.Response { return &pb.Response{} })
		go follower.Run(t.Context())
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			began, replied := time.Now(), make(chan *pb.Screened, 1)
			for range 10 {
				follower.Screen(NewSubscription(0, 0, nil), func(got *pb.Screened) { replied <- got })
				<-replied
			}
			if waited := time.Since(began); waited > 0 {
				t.Fatalf("ten refreshes waited for %v", waited)
			}
		}
	})
}
