package ledger

import "github.com/branchyard/branchyard/internal/workspace/pb"

// A draft is what a leader has decided since its last batch.
type draft struct {
	records []draftRecord
	replies []Reply
	logged  int    // about the size of the records, beyond recordBytes for each
	work    uint64 // that deciding them took, in the unit of flushWork
	ends    slab[pb.End]
}

// A draftRecord has been applied. It is one of an acceptance, an end and any other record.
type draftRecord struct {
	accepted *pb.Accepted
	end      *pb.End
	other    *pb.Record

	// These are for an end that has a commit.
	chunksHash []byte
	receipt    receiptFacts // unless the receipt has them already
}

// finish hands the draft over, and begins the next. The state must have applied all its records.
func (d *draft) finish(s *State) *Decided {
	decided := &Decided{Replies: d.replies, Bytes: d.logged + recordBytes*len(d.records), records: d.records}
	if len(d.records) > 0 {
		s.closeBatch()
		decided.Batch = &pb.Batch{Head: s.head, OldestLiveSerial: s.runs.oldestSerial(), Horizon: s.marks.Horizon}
	}
	decided.index = s.index
	*d = draft{records: another(d.records), replies: another(d.replies), ends: d.ends}
	return decided
}

// another returns an empty list for the next batch, which is likely to be about as long.
func another[T any](list []T) []T { return make([]T, 0, len(list)*5/4) }

// A slab allocates many values at once. One that is kept keeps them all, so it is for those that end with their batch.
type slab[T any] struct{ rest []T }

func (s *slab[T]) next() *T {
	if len(s.rest) == 0 {
		s.rest = make([]T, 64)
	}
	next := &s.rest[0]
	s.rest = s.rest[1:]
	return next
}
