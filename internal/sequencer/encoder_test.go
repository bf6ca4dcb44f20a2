package sequencer

import (
	"bytes"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestABatchEncodedInPartsIsTheSameBytes(t *testing.T) {
	e := &encoder{beside: func(work func()) func() { return work }}
	for _, cuts := range [][]int{{}, {2}, {1, 3, 5}} {
		batch := &pb.Batch{Head: 7, OldestLiveSerial: 3, Horizon: 1}
		for serial := range uint64(5) {
			batch.Records = append(batch.Records, &pb.Record{Kind: &pb.Record_End{End: &pb.End{Serial: serial}}})
		}
		want, from := encode(batch), 0
		for _, to := range cuts {
			e.begin(batch.Records[from:to])
			from = to
		}
		if got := e.finish(batch); !bytes.Equal(got, want) {
			t.Errorf("cut at %v, the batch is %x and not %x", cuts, got, want)
		}
	}
}
