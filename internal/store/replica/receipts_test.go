package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestTheFilterGrowsOrGivesUp(t *testing.T) {
	const receipts = 3 * idsPerWord * minFilterWords / 2
	for maxWords, wantWords := range map[int64]int{1 << 20: filterGrowth * receipts / idsPerWord, 2 * minFilterWords: 2 * minFilterWords, 100: 0} {
		r, err := Open(vfs.NewMem(), "/store", Options{Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		r.filterWords = maxWords
		s, batch := r.shards[0], r.db.NewBatch()
		for i := range receipts {
			setMessage(batch, receiptKey(0, fmt.Sprintf("%06d", i)), &pb.End{})
		}
		r.move(s, &position{}, nil)
		err = r.commit(batch)
		for more := true; more && err == nil; {
			more, err = r.Warm()
		}
		words := 0
		if filter := s.receipts.whole.Load(); filter != nil {
			words = len(filter.words)
		}
		if err != nil || words != wantWords {
			t.Errorf("with room for %d words the filter has %d, not %d; the error is %v", maxWords, words, wantWords, err)
		}
		for i := range receipts {
			if r.NoReceipt(&pb.ReceiptRequest{Run: fmt.Sprintf("%06d", i)}) != nil {
				t.Fatalf("with room for %d words it denies receipt %d", maxWords, i)
			}
		}
		if err := r.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
