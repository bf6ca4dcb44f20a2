package ledger

import (
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Decided is what one call of Decide came to. Until it is sealed, only Timeless replies may be taken out and sent.
// Its leader goes on meanwhile, and so must change no message that it has logged or answered with.
type Decided struct {
	// Batch is nil if there is nothing to log. It gets its records when it is sealed.
	Batch   *pb.Batch
	Replies []Reply
	// Bytes is about the size of the batch.
	Bytes int

	index   uint64 // of the batch, or else of the last before it
	records []draftRecord
}

// A Sealer does the part of a leader's work that no verdict depends on. It owns the chain of hashes.
// It may run beside its leader, on one thread at a time.
type Sealer struct {
	hasher hashchain.Hasher
	hash   []byte
}

// Seal completes what was decided. It must be given all that its leader decides, in order.
func (s *Sealer) Seal(d *Decided) {
	for i := range d.records {
		d.Batch.Records = append(d.Batch.Records, s.sealRecord(&d.records[i]))
	}
	d.records = nil
	for i := range d.Replies {
		reply := &d.Replies[i]
		if reply.Response == nil {
			reply.Response = reply.compact.expand()
		}
		reply.Response.Index = d.index
	}
}

func (s *Sealer) sealRecord(record *draftRecord) *pb.Record {
	end := record.end
	switch {
	case record.accepted != nil:
		return &pb.Record{Kind: &pb.Record_Accepted{Accepted: record.accepted}}
	case end == nil:
		return record.other
	}
	if record.receipt.run != nil {
		record.receipt.writeTo(end.Receipt, end.Commit)
	}
	if end.Commit != nil {
		s.hash = s.hasher.Commit(s.hash, end, record.chunksHash)
		end.Commit.Hash = s.hash
	}
	return &pb.Record{Kind: &pb.Record_End{End: end}}
}

// A compactResponse stands for one of the two that nearly every run gets, in a tenth of the memory:
// its receipt, or else the start of its first attempt.
type compactResponse struct {
	receipt           *api.Receipt
	serial            uint64
	protectAfterMs    uint32
	head, configEpoch uint64
}

func (c compactResponse) expand() *pb.Response {
	response := &pb.Response{Head: c.head, ConfigEpoch: c.configEpoch}
	if c.receipt != nil {
		response.Status, response.Receipt = pb.Response_ENDED, c.receipt
	} else {
		response.Start = &pb.Start{Serial: c.serial, Attempt: 1, ProtectAfterMs: c.protectAfterMs}
	}
	return response
}
