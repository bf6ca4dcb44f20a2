package ledger

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// offerBytes bounds what one train's waiters have on offer. The rest send theirs again every few seconds.
const offerBytes = 32 << 20

// An offer is a waiting run's commit, which has passed no check. It lands only in a batch: see batch.go.
type offer struct {
	submit *pb.Submit
	digest []byte // of its cargo
	bytes  int
	// These name the Turn that brought it, and its attempt.
	heard   uint64
	attempt uint32
	since   time.Duration
}

// An offerBook has one train's offers, by serial. It is in no log.
type offerBook struct {
	offers map[uint64]*offer
	bytes  int
}

// take replaces a run's offer with that of its Turn, and removes from the Turn one that it does not keep.
// It returns the answer for an offer that must be made again.
func (b *offerBook) take(t *term, r *run, turn *pb.Turn) (again *pb.Response) {
	since := t.clock
	if old := b.offers[r.Serial]; old != nil && old.heard == r.turnHeard {
		since = old.since
	}
	b.drop(r.Serial)
	submit := turn.Offer
	if turn.Offer = nil; submit == nil {
		return nil
	}
	size := submit.SizeVT() + turn.Cargo.SizeVT()
	switch required := r.tenant.RequiredCheck; {
	case checksOutdated(t.state.config, r.tenant.Tenant, submit.CheckedUnder), !slices.Equal(required, submit.Permit.GetPassedCheck()):
		return &pb.Response{Status: pb.Response_CHECK_AGAIN}
	case turn.Step != pb.Turn_WAITS || turn.Cargo == nil || submit.Receipt == nil || b.bytes+size > offerBytes || checkSubmit(r.Serial, submit) != nil:
		turn.Cargo = pb.EditsOf(turn.Cargo)
		return nil
	case !t.state.staged(r, submit.Proofs, submit.Commit.Mutations, submit.Output):
		return &pb.Response{Status: pb.Response_STAGE_AGAIN}
	}
	if b.offers == nil {
		b.offers = map[uint64]*offer{}
	}
	b.offers[r.Serial], b.bytes = &offer{submit, turn.Cargo.Digest, size, r.turnHeard, r.attempt(), since}, b.bytes+size
	turn.Offer, turn.Cargo.Serial = submit, r.Serial
	return nil
}

func (b *offerBook) drop(serial uint64) {
	if o := b.offers[serial]; o != nil {
		b.bytes -= o.bytes
		delete(b.offers, serial)
	}
}

func (b *offerBook) dropGone(gone func(serial uint64) bool) {
	for serial := range b.offers {
		if gone(serial) {
			b.drop(serial)
		}
	}
}

// standingFor returns a run's offer, if the attempt that made it is still under way on the same worker.
func (b *offerBook) standingFor(r *run) *offer {
	o := b.offers[r.Serial]
	if o == nil || r.orphaned || r.between() || r.state == breached || r.wait != nil || o.attempt != r.attempt() || uint32(o.heard>>32) != r.LastMove {
		return nil
	}
	return o
}
