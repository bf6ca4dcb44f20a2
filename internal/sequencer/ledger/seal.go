package ledger

import (
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Decided is what one call of Decide came to. Nothing in it may be logged or sent until it is sealed, but Timeless replies.
type Decided struct {
	// Batch is nil if there is nothing to log.
	Batch   *pb.Batch
	Replies []Reply
	// Bytes is about the size of the batch.
	Bytes int

	commits []unsealed
}

// An unsealed commit lacks its hash.
type unsealed struct {
	end        *pb.End
	chunksHash []byte
}

// A Sealer does the part of a leader's work that no verdict depends on. It owns the chain of hashes.
// It may run beside its leader, on one thread at a time.
type Sealer struct {
	hasher hashchain.Hasher
	hash   []byte
}

// Seal completes what was decided. It must be given all that its leader decides, in order.
func (s *Sealer) Seal(d *Decided) {
	for _, c := range d.commits {
		s.hash = s.hasher.Commit(s.hash, c.end, c.chunksHash)
		c.end.Commit.Hash = s.hash
	}
}
