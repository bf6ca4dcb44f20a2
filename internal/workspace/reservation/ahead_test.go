package reservation

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAStreamOfFilesIsHeldInFewCallsAndNotFarAhead(t *testing.T) {
	const files = 5000
	earlier := &pb.Footprint{}
	for n := range files {
		earlier.Reads = append(earlier.Reads, keys.File(fmt.Sprint(n)))
	}
	h, calls := NewHoldings(&pb.Start{Reserving: true, ByAge: true}, earlier), 0
	for inARow, key := range earlier.Reads {
		if !h.Holds(key) {
			h.Note([]keys.Key{key})
			h.Note(h.Ahead(inARow))
			calls++
		}
		if most := max(inARow+1, 2*inARow-fewInARow+1); len(h.held) > most {
			t.Fatalf("after %d files it holds %d", inARow+1, len(h.held))
		}
	}
	if calls > 2*fewInARow {
		t.Errorf("%d files took %d calls", files, calls)
	}
}
