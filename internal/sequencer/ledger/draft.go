package ledger

import "github.com/branchyard/branchyard/internal/workspace/pb"

// A draft is what a leader has decided since its last batch.
type draft struct {
	records  []*pb.Record
	replies  []Reply
	unsealed []unsealed
	logged   int    // about the size of the records, beyond recordBytes for each
	work     uint64 // that deciding them took, in the unit of flushWork
	slabs    slabs
}

// record adds an empty record, for a caller that has applied it.
func (d *draft) record() *pb.Record {
	record := d.slabs.records.next()
	d.records = append(d.records, record)
	return record
}

// finish hands the draft over, and begins the next. The state must have applied all its records.
func (d *draft) finish(s *State, stamp uint64) *Decided {
	decided := &Decided{Replies: d.replies, Bytes: d.logged + recordBytes*len(d.records), commits: d.unsealed}
	if len(d.records) > 0 {
		decided.Batch = &pb.Batch{
			Records: d.records, Head: s.head, OldestLiveSerial: s.runs.oldestSerial(), Horizon: s.marks.Horizon,
			Stamp: stamp, PreviousStamp: s.stamp,
		}
		s.closeBatch(stamp)
	}
	decided.index = s.index
	*d = draft{records: another(d.records), replies: another(d.replies), unsealed: another(d.unsealed), slabs: d.slabs}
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

// slabs has the messages that nearly every run needs.
type slabs struct {
	responses     slab[pb.Response]
	starts        slab[pb.Start]
	records       slab[pb.Record]
	acceptedKinds slab[pb.Record_Accepted]
	endKinds      slab[pb.Record_End]
	ends          slab[pb.End]
}
