package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The index of history
//
// A label is a trait and a tenant, or everyone. For each label and block of history, a row lists the heads at which
// such runs ended. Each replica makes those from its own history, a block at a time, once its position has left the
// block. That one path serves new commits, data of earlier releases and rebuilt shards, and applying the log does none of it.
//
// The invariant: the index is whole for the kept blocks before indexSpan.end, and says nothing of the others, which
// readers therefore scan. A block's rows are written in one batch with the span.

// An indexSpan is the blocks, of all shards, from first up to but not including end.
type indexSpan struct{ first, end uint64 }

func (r *Replica) indexSpan(s *shard) (indexSpan, error) {
	value, found, err := r.get(tableKey(s.number, tableIndex))
	if !found {
		return indexSpan{}, err
	}
	return indexSpan{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, err
}

type label struct {
	trait  pb.Selection_Trait
	tenant string
}

func (l label) key(shard uint32, block uint64) []byte {
	return appendNumber(appendText(append(tableKey(shard, tableIndex), byte(l.trait)), l.tenant), block)
}

// blockFrom returns a shard's first block that is no older than another.
func (r *Replica) blockFrom(s *shard, block uint64) uint64 {
	for keys.ShardOfVersion(block*keys.HistoryBlock, len(r.shards)) != int(s.number) {
		block++
	}
	return block
}

// Index does a little to make each shard's index cover its kept history and no more, and reports whether that was due.
func (r *Replica) Index() (more bool, err error) {
	for _, s := range r.shards {
		stepped, err := r.stepIndex(s)
		if err != nil {
			return false, err
		}
		more = more || stepped
	}
	return more, nil
}

func (r *Replica) stepIndex(s *shard) (stepped bool, err error) {
	at := s.at.Load()
	if at == nil || at.wholeFrom > 0 {
		return false, nil
	}
	span, err := r.indexSpan(s)
	if err != nil {
		return false, err
	}
	// The index goes only once the history has, since a crash may take a horizon back until then.
	kept := at.collected / keys.HistoryBlock
	next, batch := r.blockFrom(s, max(span.end, kept)), r.db.NewBatch()
	defer batch.Close()
	switch {
	case r.blockFrom(s, span.first) < kept:
		if err = r.settle(s); err == nil {
			span.first, err = kept, r.deleteIndex(batch, s, kept)
		}
	case next < at.version/keys.HistoryBlock:
		span.end, err = next+1, r.indexBlock(batch, s, next)
	default:
		return false, nil
	}
	if err != nil {
		return false, err
	}
	_ = batch.Set(tableKey(s.number, tableIndex), appendNumber(appendNumber(nil, span.first), span.end), nil)
	r.writing.Lock()
	defer r.writing.Unlock()
	if !s.at.Load().sameTenure(at) {
		return false, nil
	} else if err := r.commit(r.db.NewBatch()); err != nil { // the position that allows a deletion
		return false, err
	}
	return true, batch.Commit(pebble.NoSync)
}

func (r *Replica) indexBlock(batch *pebble.Batch, s *shard, block uint64) error {
	first, offsets := block*keys.HistoryBlock, map[label][]uint64{}
	earliest := int64(math.MaxInt64)
	var traits []pb.Selection_Trait
	var receipt api.Receipt
	err := r.scan(historyKey(s.number, first), historyKey(s.number, first+keys.HistoryBlock), func(key, value []byte) (bool, error) {
		if err := decodeListed(value, &receipt); err != nil {
			return false, err
		}
		offset := binary.BigEndian.Uint64(key[tablePrefix:]) - first
		traits, earliest = storeapi.AppendTraits(traits[:0], &receipt), min(earliest, receipt.EndedUnixNs)
		for _, trait := range traits {
			for _, l := range []label{{trait, ""}, {trait, receipt.Tenant}} {
				if listed := offsets[l]; len(listed) == 0 || listed[len(listed)-1] != offset {
					offsets[l] = append(listed, offset)
				}
			}
		}
		return true, nil
	})
	for l, listed := range offsets {
		var gaps []byte
		previous := uint64(0)
		for _, offset := range listed {
			gaps, previous = binary.AppendUvarint(gaps, offset-previous), offset
		}
		_ = batch.Set(l.key(s.number, block), gaps, nil)
	}
	return cmp.Or(err, r.indexTime(batch, s, block, earliest))
}

var endsReceipt = (&pb.End{}).ProtoReflect().Descriptor().Fields().ByName("receipt").Number

// decodeListed decodes only the receipt of a row of history, whose commit may be far larger.
func decodeListed(end []byte, receipt *api.Receipt) error {
	for receipt.Reset(); len(end) > 0; {
		number, _, size := protowire.ConsumeField(end)
		if size < 0 {
			return protowire.ParseError(size)
		} else if number == endsReceipt() {
			encoded, _ := protowire.ConsumeBytes(end[protowire.SizeTag(number):])
			return receipt.UnmarshalVT(encoded)
		}
		end = end[size:]
	}
	return nil
}

// deleteIndex deletes each label's rows of the blocks before one.
func (r *Replica) deleteIndex(batch *pebble.Batch, s *shard, kept uint64) error {
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: append(tableKey(s.number, tableIndex), 0), UpperBound: tableKey(s.number, tableIndex+1)})
	if err != nil {
		return err
	}
	for more := rows.First(); more; {
		if key := rows.Key(); blockOf(key) < kept {
			_ = batch.Delete(key, nil)
			more = rows.Next()
		} else {
			more = key[tablePrefix] != byTime && rows.SeekGE(successor(key[:len(key)-8]))
		}
	}
	return rows.Close()
}

// listedBlocks bounds a BlocksReply.
const listedBlocks = 8

// Blocks answers a BlocksRequest. It need not wait for any version, since it lists every block that it has not indexed.
func (r *Replica) Blocks(request *pb.BlocksRequest) (*pb.BlocksReply, error) {
	s, at, err := r.held(request.Shard)
	if err != nil {
		return nil, err
	}
	span, err := r.indexSpan(s)
	early, failure := r.earlyBlocks(s, request.Only)
	blocks, err := slices.Concat(r.lastBlocks(s, span.end, request.Newest+1), r.lastBlocks(s, 0, min(early, request.Newest+1))), cmp.Or(err, failure)
	for _, trait := range request.Only.GetTraits() {
		indexed, failure := r.newestBlocks(s, label{trait, request.Only.Tenant}, span.first, min(span.end, request.Newest+1))
		blocks, err = append(blocks, indexed...), errors.Join(err, failure)
	}
	now := s.at.Load()
	if !now.sameTenure(at) {
		return nil, ErrNotHeld
	}
	reply := &pb.BlocksReply{Oldest: now.horizon / keys.HistoryBlock}
	slices.Sort(blocks)
	for _, block := range slices.Backward(slices.Compact(blocks)) {
		if reply.More = len(reply.Blocks) == listedBlocks; reply.More || block < reply.Oldest {
			break
		}
		reply.Blocks = append(reply.Blocks, block)
	}
	return reply, err
}

// lastBlocks returns a shard's last blocks from first up to but not including end: one more than a reply takes.
func (r *Replica) lastBlocks(s *shard, first, end uint64) (blocks []uint64) {
	for ; end > first && len(blocks) <= listedBlocks; end-- {
		if r.blockFrom(s, end-1) == end-1 {
			blocks = append(blocks, end-1)
		}
	}
	return blocks
}

// newestBlocks is lastBlocks for those that have a label.
func (r *Replica) newestBlocks(s *shard, l label, first, end uint64) (blocks []uint64, err error) {
	if first >= end {
		return nil, nil
	}
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: l.key(s.number, first), UpperBound: l.key(s.number, end)})
	if err != nil {
		return nil, err
	}
	for more := rows.Last(); more && len(blocks) <= listedBlocks; more = rows.Prev() {
		blocks = append(blocks, blockOf(rows.Key()))
	}
	return blocks, rows.Close()
}

// A versionRange is the versions from first to last.
type versionRange struct{ first, last uint64 }

// selected returns, in order, ranges within a block that hold the first of its versions and every end of a selection.
func (r *Replica) selected(s *shard, only *pb.Selection, within versionRange) ([]versionRange, error) {
	block := within.first / keys.HistoryBlock
	if span, err := r.indexSpan(s); only == nil || block >= span.end || err != nil {
		return []versionRange{within}, err
	} else if early, err := r.earlyBlocks(s, only); block < early || err != nil {
		return []versionRange{within}, err
	}
	var listed [keys.HistoryBlock]bool
	for _, trait := range only.Traits {
		gaps, _, err := r.get(label{trait, only.Tenant}.key(s.number, block))
		if err != nil {
			return nil, err
		}
		for offset := uint64(0); len(gaps) > 0; {
			gap, size := binary.Uvarint(gaps)
			if offset += gap; size <= 0 || offset >= keys.HistoryBlock {
				return nil, ErrDamagedRows
			}
			listed[offset], gaps = true, gaps[size:]
		}
	}
	// Stepping over this many versions costs about as much as starting another scan.
	const near = 8
	ranges := []versionRange{{within.first, within.first}}
	for version := within.first; version <= within.last; version++ {
		if !listed[version%keys.HistoryBlock] {
			continue
		} else if last := &ranges[len(ranges)-1].last; version-*last <= near {
			*last = version
		} else {
			ranges = append(ranges, versionRange{version, version})
		}
	}
	return ranges, nil
}
