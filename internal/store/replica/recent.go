package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Auditing what is recent
//
// The rows of recent versions lie among those of every name. Pebble notes the range of versions in each block that it
// writes, and skips the blocks that have none of those wanted. So a replica finds every recent row that its disk has,
// even one that no commit accounts for, and reads at most a block for each. Files of earlier releases have no such
// notes, and are read whole until they are compacted.

// filedProperty is part of the stored format.
const filedProperty = "branchyard.filed"

func newFiledCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(filedProperty, filedVersions{}, nil)
}

type filedVersions struct{}

func (filedVersions) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if len(key.UserKey) <= tablePrefix+nameSuffix || key.UserKey[tablePrefix-1] != tableNames {
		return sstable.BlockInterval{}, nil
	}
	_, filed, _ := splitNameKey(key.UserKey)
	return sstable.BlockInterval{Lower: filed, Upper: filed + 1}, nil
}

func (filedVersions) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// visitRecent visits the rows that a request for recent ones covers, from a key on, in order.
func (a *audit) visitRecent(start []byte) error {
	request, number := a.request, a.shard.number
	if runs := request.Recent.Runs; len(runs) > 0 {
		return a.visitReceipts(runs, start)
	}
	var ranges [][2][]byte
	for _, serial := range a.shard.publishedAfter(request.Base) {
		ranges = append(ranges, [2][]byte{serialKey(number, tableChunks, serial), serialKey(number, tableChunks, serial+1)})
	}
	for _, bounds := range append(ranges, [2][]byte{historyKey(number, request.Base), historyKey(number, request.Version+1)}) {
		if err := a.scan(later(bounds[0], start), bounds[1], a.visit); err != nil || a.reply.NextPage != nil {
			return err
		}
	}
	return a.visitRecentNames(start)
}

func (a *audit) visitRecentNames(start []byte) error {
	request, number := a.request, a.shard.number
	rows, err := a.db.NewIter(&pebble.IterOptions{
		LowerBound: later(tableKey(number, tableNames), start), UpperBound: tableKey(number, tableNames+1),
		PointKeyFilters: []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(filedProperty, request.Recent.LoggedAt+1, request.Version+1, nil)},
	})
	if err != nil {
		return err
	}
	for more := rows.First(); more; more = more && err == nil && rows.Next() {
		_, filed, serial := splitNameKey(rows.Key())
		if version, visible := a.shard.visibleFrom(filed, serial); visible && version > request.Base && version <= request.Version {
			var value []byte
			if value, err = rows.ValueAndErr(); err == nil {
				more, err = a.visit(rows.Key(), value)
			}
		}
	}
	return errors.Join(err, rows.Close())
}

func (a *audit) visitReceipts(runs []string, start []byte) error {
	first, _ := slices.BinarySearch(runs, string(start[min(len(start), tablePrefix):]))
	for _, run := range runs[first:] {
		key := receiptKey(a.shard.number, run)
		value, found, err := a.get(key)
		if found && err == nil {
			_, err = a.visit(key, value)
		}
		if err != nil || a.reply.NextPage != nil {
			return err
		}
	}
	return nil
}

// publishedAfter returns, in order, the serials of the imports that committed after a version.
func (s *shard) publishedAfter(version uint64) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	serials := slices.DeleteFunc(slices.Collect(maps.Keys(s.published)), func(serial uint64) bool { return s.published[serial] <= version })
	slices.Sort(serials)
	return serials
}

// isSecond reports whether a receipt is about to take the place of another. An audit of recent rows could not tell
// afterwards. The log may be applied twice, so a run's own earlier row does not count.
func (a *applier) isSecond(s *shard, end *pb.End) (bool, error) {
	inBatch := a.ended[end.Receipt.Id]
	if a.ended[end.Receipt.Id] = true; inBatch || s.receipts.whole.Load().lacks(xxhash.Sum64String(end.Receipt.Id)) {
		return inBatch, nil
	}
	key, earlier := receiptKey(s.number, end.Receipt.Id), &pb.End{}
	if err := a.reveal(key); err != nil {
		return false, err
	}
	found, err := a.getMessage(key, earlier)
	// An abridged row, which a peer may have given, has no serial.
	return found && (earlier.Second || earlier.Head < end.Head || earlier.Head == end.Head && cmp.Or(earlier.Serial, end.Serial) != end.Serial), err
}
