package ledger

import (
	"cmp"

	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Decided is what one call of Decide came to. Until it is sealed, none of its replies may be sent.
// Its leader goes on meanwhile, and so must change no message that it has logged or answered with.
type Decided struct {
	// Batch is nil if there is nothing to log.
	Batch   *pb.Batch
	Replies []Reply
	// Bytes is about the size of the batch.
	Bytes int

	index   uint64 // of the batch, or else of the last before it
	commits []unsealed
	draft   *draft // owns the memory of the rest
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
	for _, reply := range d.Replies {
		reply.Response.Index = cmp.Or(reply.Response.Index, d.index)
	}
}
