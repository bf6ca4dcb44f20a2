package store

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestCopiesWriteShortTurnsOneAtATime(t *testing.T) {
	const copies, each, perTurn = 4, 10, 4
	var pieces []*pb.Piece
	for range each {
		pieces = append(pieces, &pb.Piece{Data: make([]byte, turnBytes/perTurn)})
	}
	var (
		fetched turns
		all     sync.WaitGroup
		writes  []int // only the turns guard it
	)
	write := fetched.inTurns(func(pieces []*pb.Piece) error {
		writes = append(writes, len(pieces))
		return nil
	})
	if _ = write(pieces); !slices.Equal(writes, []int{each}) {
		t.Errorf("with no staging, the writes had %v pieces", writes)
	}
	writes = nil
	fetched.noteStaging()
	for range copies {
		all.Go(func() { _ = write(pieces) })
	}
	all.Wait()
	if slices.Sort(writes); !slices.Equal(writes, slices.Concat(slices.Repeat([]int{2}, copies), slices.Repeat([]int{perTurn}, 2*copies))) {
		t.Errorf("the writes had %v pieces", writes)
	}
	tries := 0
	err := fetched.inTurns(func([]*pb.Piece) error { tries++; return errDiskFull })(pieces)
	if !errors.Is(err, errDiskFull) || tries != 1 {
		t.Errorf("%d writes ended with %v", tries, err)
	}
}
