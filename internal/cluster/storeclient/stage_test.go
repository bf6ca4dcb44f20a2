package storeclient

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A store that turns away every other request never takes a whole transfer at one go.
func TestACrowdedStoreIsSentEachPieceUntilItHasItAndNoMore(t *testing.T) {
	var mutex sync.Mutex
	calls, synced := 0, map[uint32]int{}
	crowded := func(server *rpc.Server) {
		storeapi.Stage.HandleAsync(server, func(request *pb.StageRequest, reply func(*pb.StageReply, error)) {
			mutex.Lock()
			defer mutex.Unlock()
			if calls++; calls%2 == 0 {
				reply(nil, errors.New("too much is waiting"))
				return
			}
			for _, piece := range request.Pieces {
				synced[piece.Number]++
			}
			reply(&pb.StageReply{Incarnation: 1}, nil)
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	data := make([]byte, 6*stageBytes)
	must(clientOf(t, crowded).Stage(ctx, "", []Upload{{Body: &pb.Body{Serial: 1, Size: uint64(len(data))}, Source: bytes.NewReader(data)}}))
	mutex.Lock()
	defer mutex.Unlock()
	for piece := range storeapi.Pieces(uint64(len(data))) {
		if synced[piece] != 1 {
			t.Errorf("piece %d was synced %d times", piece, synced[piece])
		}
	}
}

func TestAStoreThatTakesNothingIsAskedEverLessOften(t *testing.T) {
	waiting := transfer{store: &store{wire: wire{Client: &rpc.Client{}}}}
	var pauses []int
	for tick, asked := 1, 0; tick <= 95; tick++ {
		waiting.failure = errors.New("the disk is full")
		waiting.tick(time.Unix(1000, 0).Add(time.Duration(tick)*stageRetry), rand.Uint64())
		if waiting.failure == nil {
			pauses = append(pauses, tick-asked)
			asked = tick
		}
	}
	// Each pause is shortened by a random quarter at most.
	inTime := func(pause, longest int) bool { return pause <= longest && 4*pause >= 3*longest }
	if want := []int{1, 2, 4, 8, 16, 32, 32}; !slices.EqualFunc(pauses, want, inTime) {
		t.Errorf("it was asked again after %v ticks, want about %v", pauses, want)
	}
}
