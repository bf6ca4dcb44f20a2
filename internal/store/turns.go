package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A turn writes about turnBytes at most, unless nothing has been staged for stagingLasts. Short turns take more syncs.
const turnBytes, stagingLasts = 1 << 20, 10 * time.Second

// turns keeps bulk writes of pieces from holding up staging, which goes to the same file. They are cut short, and wait for
// each other here. So a commit's bodies wait for one turn at most, however many shards are being copied.
type turns struct {
	mutex    sync.Mutex
	stagedAt atomic.Int64 // in Unix nanoseconds
}

func (t *turns) noteStaging() { t.stagedAt.Store(time.Now().UnixNano()) }

// inTurns returns write, made to take its turns. After an error, some of the pieces may have been written.
func (t *turns) inTurns(write func([]*pb.Piece) error) func([]*pb.Piece) error {
	return func(pieces []*pb.Piece) (err error) {
		for len(pieces) > 0 && err == nil {
			count, idle := 0, since(&t.stagedAt) > stagingLasts
			for size := 0; count < len(pieces) && (size < turnBytes || idle); count++ {
				size += len(pieces[count].Data)
			}
			t.mutex.Lock()
			err = write(pieces[:count])
			t.mutex.Unlock()
			pieces = pieces[count:]
		}
		return err
	}
}
