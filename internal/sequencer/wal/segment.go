package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A segment is a sealed file (see files.go) that holds its salt (4 bytes) and the valid size of the
// segment before it (8), followed by records, and perhaps by zeros. Numbers are little-endian. A record is:
//
//	4  checksum of the next 33 bytes, salted
//	4  checksum of the data
//	4  length of the data
//	1  kind
//	8  term
//	8  index
//	8  how much of the segment was synced when the record was written
//	   data
const (
	segmentHeaderSize = sealSize + 12
	recordHeaderSize  = 37
	segmentPrefix     = "segment-"
)

// Lower kinds are Raft's entry types.
const (
	kindState = 0x80 + iota // the position is the base's, and the data is the hard state
	kindReset
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type segment struct {
	number  uint64
	salt    uint32
	size    int64  // up to the end of its last whole group
	highest uint64 // of all the indexes ever written to it
}

type record struct {
	Position
	kind   byte
	synced int64
	data   []byte
}

func segmentName(number uint64) string {
	return numberedName(segmentPrefix, number)
}

func stateRecord(state HardState, base *pb.SnapshotHead) record {
	data := order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, state.Term), state.Vote), state.Commit)
	return record{kind: kindState, Position: Position{Term: base.GetTerm(), Index: base.GetIndex()}, data: data}
}

func (r record) state() HardState {
	return HardState{Term: order.Uint64(r.data), Vote: order.Uint64(r.data[8:]), Commit: order.Uint64(r.data[16:])}
}

func (r record) entry() *raftpb.Entry {
	return &raftpb.Entry{Term: new(r.Term), Index: new(r.Index), Type: raftpb.EntryType(r.kind).Enum(), Data: r.data}
}

func (r record) size() int64 {
	return recordHeaderSize + int64(len(r.data))
}

func (s *segment) appendRecord(buffer []byte, r record) []byte {
	start := len(buffer)
	buffer = order.AppendUint32(buffer, 0)
	buffer = order.AppendUint32(buffer, crc32.Checksum(r.data, castagnoli))
	buffer = order.AppendUint32(buffer, uint32(len(r.data)))
	buffer = append(buffer, r.kind)
	buffer = order.AppendUint64(buffer, r.Term)
	buffer = order.AppendUint64(buffer, r.Index)
	buffer = order.AppendUint64(buffer, uint64(s.size))
	order.PutUint32(buffer[start:], crc32.Update(s.salt, castagnoli, buffer[start+4:]))
	return append(buffer, r.data...)
}

// parseRecord reads the record at the start of data, if a whole and intact one is there.
func (s *segment) parseRecord(data []byte) (record, bool) {
	if len(data) < recordHeaderSize || order.Uint32(data) != crc32.Update(s.salt, castagnoli, data[4:recordHeaderSize]) {
		return record{}, false
	}
	end := recordHeaderSize + int(order.Uint32(data[8:]))
	if end > len(data) || order.Uint32(data[4:]) != crc32.Checksum(data[recordHeaderSize:end], castagnoli) {
		return record{}, false
	}
	return record{
		kind:     data[12],
		Position: Position{Term: order.Uint64(data[13:]), Index: order.Uint64(data[21:])},
		synced:   int64(order.Uint64(data[29:])),
		data:     data[recordHeaderSize:end:end],
	}, true
}

// startSegment makes the segment after previous the active one.
func (l *Log) startSegment(previous *segment) (*segment, error) {
	next := &segment{number: previous.number + 1, salt: l.options.Salt, size: segmentHeaderSize}
	file, err := l.createSealed(segmentName(next.number), func(w io.Writer) error {
		_, err := w.Write(order.AppendUint64(order.AppendUint32(nil, next.salt), uint64(previous.size)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("starting a segment: %w", err)
	}
	var closed vfs.File
	closed, l.active, l.zeroed = l.active, file, 0
	l.mu.Lock()
	l.segments = append(l.segments, next)
	l.mu.Unlock()
	if closed == nil {
		return next, nil
	}
	return next, closed.Close()
}

// zeroAhead follows the writing of a group that ends at an offset. If that has made the file longer, it adds zeros for
// the next groups to replace. Their syncs then change no metadata, which spares the file system a commit of its journal.
// journal/the-slowest-voter.md has what that gains.
//
// It doubles the bytes that are written. So it stops once groups are large, as they become on a disk that is short of bandwidth.
func (l *Log) zeroAhead(end, groupBytes int64) {
	const fewestGroups, smallestPart = 4, 4
	ahead := min(l.options.ZeroBytes, end/smallestPart, l.options.SegmentBytes-end)
	if end <= l.zeroed || ahead < fewestGroups*groupBytes {
		return
	}
	l.zeroed, l.zeros = end+ahead, slices.Grow(l.zeros[:0], int(ahead))[:ahead]
	clear(l.zeros)
	_, _ = l.active.WriteAt(l.zeros, end) // nothing needs them, and a disk that is full must still take what fits
}
