package ledger

import (
	"sync"

	"github.com/branchyard/branchyard/internal/base/slab"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A draft is what a leader has decided since its last batch.
type draft struct {
	records  []*pb.Record
	replies  []Reply
	unsealed []unsealed
	logged   int    // about the size of the records, beyond recordBytes for each
	work     uint64 // that deciding them took, in the unit of flushWork
	slabs    slabs
}

// slabs has the messages that nearly every run needs. They end with their batch, so the ledger must keep none.
type slabs struct {
	responses     slab.Slab[pb.Response]
	starts        slab.Slab[pb.Start]
	records       slab.Slab[pb.Record]
	acceptedKinds slab.Slab[pb.Record_Accepted]
	endKinds      slab.Slab[pb.Record_End]
	ends          slab.Slab[pb.End]
}

// spareDrafts are empty, and have the memory of batches that were delivered.
var spareDrafts = sync.Pool{New: func() any { return new(draft) }}

// record adds an empty record, for a caller that has applied it.
func (d *draft) record() *pb.Record {
	record := d.slabs.records.Next()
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
	decided.index, decided.draft = s.index, spareDrafts.Get().(*draft)
	*d, *decided.draft = *decided.draft, *d
	return decided
}

// Deliver sends the replies, and then frees them and the batch for reuse. So each Reply.To must encode or copy its response.
// Any thread may call it, once.
func (d *Decided) Deliver() {
	for _, reply := range d.Replies {
		reply.To(reply.Response)
	}
	if spent := d.draft; spent != nil {
		*d = Decided{}
		spent.empty()
		spareDrafts.Put(spent)
	}
}

func (d *draft) empty() {
	s := &d.slabs
	for _, part := range []interface{ Reuse() }{&s.responses, &s.starts, &s.records, &s.acceptedKinds, &s.endKinds, &s.ends} {
		part.Reuse()
	}
	*d = draft{records: emptied(d.records), replies: emptied(d.replies), unsealed: emptied(d.unsealed), slabs: d.slabs}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
