package store

import (
	"sync"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// turnBytes is about the most that is written in one turn.
const turnBytes = 1 << 20

// turns keeps bulk writes of pieces from holding up staging, which goes to the same file. They are cut short, and wait for
// each other here. So a commit's bodies wait for one turn at most, however many shards are being copied.
type turns struct{ mutex sync.Mutex }

// inTurns returns write, made to take its turns. After an error, some of the pieces may have been written.
func (t *turns) inTurns(write func([]*pb.Piece) error) func([]*pb.Piece) error {
	return func(pieces []*pb.Piece) (err error) {
		for len(pieces) > 0 && err == nil {
			count := 0
			for size := 0; count < len(pieces) && size < turnBytes; count++ {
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
