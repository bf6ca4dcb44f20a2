package replica

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The index of history also has each block's earliest stamp, unless a later block has one as early. A cluster's clock may
// jump back, but these rows still rise in both time and block. So the last before a time names the newest block that reaches back there.

// byTime takes the place of a trait, and sorts after them all.
const byTime = 0xff

func timeKey(shard uint32, unixNs int64) []byte {
	return appendNumber(append(tableKey(shard, tableIndex), byTime), uint64(unixNs)^1<<63)
}

// blockOf returns the block of any row of the index but its span.
func blockOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func (r *Replica) indexTime(batch *pebble.Batch, s *shard, block uint64, earliest int64) error {
	err := r.scan(timeKey(s.number, earliest), tableKey(s.number, tableIndex+1), func(key, _ []byte) (bool, error) {
		return true, batch.Delete(key, nil)
	})
	_ = batch.Set(appendNumber(timeKey(s.number, earliest), block), nil, nil)
	return err
}

// earlyBlocks returns the block after the newest indexed one in which a selection may have ends for their time, or zero.
func (r *Replica) earlyBlocks(s *shard, only *pb.Selection) (end uint64, err error) {
	if only == nil || only.BeforeUnixNs == nil {
		return 0, nil
	}
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: append(tableKey(s.number, tableIndex), byTime), UpperBound: timeKey(s.number, *only.BeforeUnixNs)})
	if err != nil {
		return 0, err
	} else if rows.Last() {
		end = blockOf(rows.Key()) + 1
	}
	return end, rows.Close()
}
