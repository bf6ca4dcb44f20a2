package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxDamaged bounds the list of pieces to repair. The next scrub finds those that did not fit.
const maxDamaged = 1 << 16

// damage is what the replica knows of harm to its segments.
//
// Damage seldom comes alone, so one finding puts everything in doubt until a whole scrub that began after
// it has found nothing new. A piece that is listed already is not new, or one that no peer can replace
// would keep the scrub going for ever.
//
// Staged pieces may be among the damaged, and nothing repairs those. So the replica takes a new incarnation when
// the doubt begins and after each scrub that it lasts for, and whoever staged them does it again.
type damage struct {
	mutex    sync.Mutex
	pieces   map[pieceID]location
	findings uint64
	searched uint64 // what findings was at the start of the last whole scrub
}

// noteDamaged lists a piece. A later copy of a listed one, which was staged again, is a new finding.
func (r *Replica) noteDamaged(id pieceID, at location) {
	d := &r.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	known, listed := d.pieces[id]
	if listed && !known.before(at) {
		return
	}
	if d.findings == d.searched {
		r.incarnation.Add(1)
	}
	if d.findings++; listed || len(d.pieces) < maxDamaged {
		d.pieces[id] = at
	}
}

func (d *damage) remove(id pieceID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.pieces, id)
}

// Condition sums up the damage to a replica's segments.
type Condition struct {
	// Findings counts the times that new damage was found since the replica was opened.
	Findings uint64
	// Suspect is set from a finding until a whole scrub has found nothing new.
	Suspect bool
	// Listed is how many pieces are known to be damaged, and Full says that no more can be listed.
	Listed int
	Full   bool
}

// Condition is cheap, and reads nothing from the disk.
func (r *Replica) Condition() Condition {
	d := &r.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Condition{d.findings, d.findings != d.searched, len(d.pieces), len(d.pieces) == maxDamaged}
}

// noteSearched records the end of a whole scrub, which began after that many findings.
func (r *Replica) noteSearched(findings uint64) {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.damage.mutex.Lock()
	defer r.damage.mutex.Unlock()
	if findings > r.damage.searched {
		r.damage.searched, r.dirty = findings, true
		r.incarnation.Add(1)
	}
}

// Damaged returns the pieces to fetch from a peer and Restore. A piece that is only staged stays listed,
// and is returned once a commit has used it.
func (r *Replica) Damaged() []*pb.Piece {
	r.damage.mutex.Lock()
	ids := sortedIDs(r.damage.pieces)
	r.damage.mutex.Unlock()
	var pieces []*pb.Piece
	for _, id := range ids {
		if _, wanted, err := r.locateIn(tablePieces, id); wanted || err != nil {
			pieces = append(pieces, id.piece(nil))
		} else if _, kept, err := r.locate(id); !kept && err == nil {
			r.damage.remove(id)
		}
	}
	return pieces
}

// sizeKey names the row that says how long a segment is, at least.
func sizeKey(segment uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(stateKey), segment)
}

// recordSizes adds the sizes that have changed to a batch, so that no row points past its segment's size.
func (r *Replica) recordSizes(batch *pebble.Batch) {
	r.segments.takeResized(func(segment, size uint32) {
		if size == 0 {
			_ = batch.Delete(sizeKey(segment), nil)
		} else {
			_ = batch.Set(sizeKey(segment), binary.BigEndian.AppendUint32(nil, size), nil)
		}
	})
}

// checkSizes reports whether a segment is missing, or shorter than was recorded. It reads none of them.
// The next batch records the sizes as they are now, together with the fact that there was damage.
func (r *Replica) checkSizes() (short bool, err error) {
	recorded := map[uint32]uint32{}
	for _, segment := range r.segments.numbers() {
		recorded[segment] = 0
	}
	err = r.scan(sizeKey(0), append(sizeKey(1<<32-1), 0), func(key, value []byte) (bool, error) {
		recorded[binary.BigEndian.Uint32(key[len(stateKey):])] = binary.BigEndian.Uint32(value)
		return true, nil
	})
	if err != nil {
		return false, err
	}
	for _, segment := range slices.Sorted(maps.Keys(recorded)) {
		size, err := r.segments.size(segment)
		if err != nil {
			return false, err
		} else if size != int64(recorded[segment]) {
			short = short || size < int64(recorded[segment])
			r.segments.resize(segment, uint32(size))
		}
		r.segments.tail.segment = max(r.segments.tail.segment, segment)
	}
	return short, nil
}
