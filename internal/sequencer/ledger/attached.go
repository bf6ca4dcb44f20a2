package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxCharges bounds what is remembered of one tenant's output and kept changes.
const maxCharges = 256

// attached counts the output and kept changes of a tenant's ended runs, until the horizon passes them.
type attached struct {
	bytes   uint64
	charges []charge // oldest first
}

// A charge is for runs that ended at head or before.
type charge struct{ head, bytes uint64 }

func (a *attached) add(head, bytes uint64) {
	if bytes == 0 {
		return
	}
	a.bytes += bytes
	if last := len(a.charges) - 1; last >= 0 && a.charges[last].head == head {
		a.charges[last].bytes += bytes
		return
	}
	if len(a.charges) == maxCharges {
		a.thin()
	}
	a.charges = append(a.charges, charge{head, bytes})
}

// thin joins neighbours, which frees the older one late and never early. Each joined charge spans a small part
// of all the versions, so none is put off for ever, and at least half of the charges go.
func (a *attached) thin() {
	span := (a.charges[len(a.charges)-1].head-a.charges[0].head)/(maxCharges/2-2) + 1
	kept := a.charges[:1]
	for _, next := range a.charges[1:] {
		if last := &kept[len(kept)-1]; last.head/span == next.head/span {
			*last = charge{next.head, last.bytes + next.bytes}
		} else {
			kept = append(kept, next)
		}
	}
	a.charges = kept
}

func (a *attached) freeBelow(horizon uint64) {
	freed := 0
	for ; freed < len(a.charges) && a.charges[freed].head < horizon; freed++ {
		a.bytes -= a.charges[freed].bytes
	}
	a.charges = slices.Delete(a.charges, 0, freed)
}

func (a *attached) encode() (charges []*pb.LedgerSnapshot_Charge) {
	for _, c := range a.charges {
		charges = append(charges, &pb.LedgerSnapshot_Charge{Head: c.head, Bytes: c.bytes})
	}
	return charges
}

// usedBytes is what counts against the tenant's MaxBytes.
func (t *tenant) usedBytes() uint64 { return t.bytes + t.attached.bytes }
