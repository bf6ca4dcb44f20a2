package invalidation

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAnIndexFollowsEachBatchOnceWhileAnyoneListens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index, heard := NewIndex(), make(chan *pb.Invalidations, 1)
		go index.Follow(t.Context(), func(_ context.Context, next *pb.GetChanges) *pb.Response {
			n := next.AfterIndex + 1 // version n changes key n
			return &pb.Response{Changes: []*pb.Changes{{Index: n, Head: n, Keys: []uint32{keys.Short(n)}}}}
		})
		time.Sleep(time.Minute + Period/2)
		began := time.Now()
		call := &pb.Subscribe{Session: 1, Number: 1, Set: []*pb.Subscription{NewSubscription(7, 0, []keys.Key{5})}}
		index.Subscribe(began, call, func(got *pb.Invalidations) { heard <- got })
		if got := <-heard; !slices.Equal(got.Serials, []uint64{7}) || time.Since(began) != 9*Period/2 {
			t.Errorf("it said %v after %v", got, time.Since(began))
		}
	})
}
