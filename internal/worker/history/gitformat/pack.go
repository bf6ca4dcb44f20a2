package gitformat

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
)

// A Pack is a pack of under 2 GiB with an index of version 2, as in gitformat-pack(5). It has the base of each
// of its deltas.
type Pack struct {
	Index, Data io.ReaderAt
	Recent      ObjectCache
}

// An ObjectCache keeps some of a pack's objects by offset, so that a chain of deltas is not applied for each of them.
type ObjectCache interface {
	// Get returns no kind if it lacks the object.
	Get(offset int64) (kind string, content []byte)
	Put(offset int64, kind string, content []byte)
}

const (
	fanOutAt, namesAt = 8, 8 + 256*4
	kindOffsetDelta   = 6
	kindNamedDelta    = 7
	// maxDeltaDepth is git's own.
	maxDeltaDepth = 4095
)

var packedKinds = map[byte]string{1: KindCommit, 2: KindTree, 3: KindBlob, 4: KindTag}

func (p Pack) numberAt(offset int64) (int64, error) {
	var number [4]byte
	_, err := p.Index.ReadAt(number[:], offset)
	return int64(bigEndian.Uint32(number[:])), err
}

// span returns the positions in the index of the ids that start with a byte.
func (p Pack) span(first byte) (start, end int64, err error) {
	if end, err = p.numberAt(fanOutAt + 4*int64(first)); err == nil && first > 0 {
		start, err = p.numberAt(fanOutAt + 4*int64(first-1))
	}
	return start, max(start, end), err
}

func (p Pack) idAt(position int64) (id ID, err error) {
	_, err = p.Index.ReadAt(id[:], namesAt+position*int64(len(id)))
	return id, err
}

// IDs returns the ids that start with a byte.
func (p Pack) IDs(first byte) (ids []ID, err error) {
	start, end, err := p.span(first)
	for ; err == nil && start < end; start++ {
		var id ID
		id, err = p.idAt(start)
		ids = append(ids, id)
	}
	return ids, err
}

// Find returns the offset of an object, or 0 if the pack lacks it.
func (p Pack) Find(id ID) (int64, error) {
	start, end, err := p.span(id[0])
	if err != nil {
		return 0, err
	}
	skipped, found := sort.Find(int(end-start), func(i int) int {
		other, failure := p.idAt(start + int64(i))
		if failure != nil {
			err = failure
		}
		return bytes.Compare(id[:], other[:])
	})
	if !found || err != nil {
		return 0, err
	}
	_, count, err := p.span(math.MaxUint8)
	if err != nil {
		return 0, err
	}
	const nameAndChecksum = int64(len(id) + 4)
	return p.numberAt(namesAt + count*nameAndChecksum + 4*(start+int64(skipped)))
}

// Read returns the object at an offset. It, and all its deltas together, may each have limit bytes.
func (p Pack) Read(offset, limit int64) (kind string, content []byte, err error) {
	type delta struct {
		offset int64
		data   []byte
	}
	var deltas []delta
	for room := limit; ; room -= int64(len(content)) {
		if kind, content = p.Recent.Get(offset); kind != "" {
			break
		}
		var distance int64
		if kind, distance, content, err = p.readRecord(offset, room); err != nil {
			return "", nil, err
		}
		if kind != "" {
			p.Recent.Put(offset, kind, content)
			break
		}
		if distance == 0 || distance >= offset || len(deltas) == maxDeltaDepth {
			return "", nil, ErrMalformed
		}
		deltas, offset = append(deltas, delta{offset, content}), offset-distance
	}
	for _, next := range slices.Backward(deltas) {
		if content, err = applyDelta(content, next.data, limit); err != nil {
			return "", nil, err
		}
		p.Recent.Put(next.offset, kind, content)
	}
	return kind, content, nil
}

// readRecord returns an object's kind and content, or a delta and how far before it its base is.
func (p Pack) readRecord(offset, limit int64) (kind string, distance int64, data []byte, err error) {
	reader := bufio.NewReader(io.NewSectionReader(p.Data, offset, math.MaxInt32))
	next := func() (b byte) {
		if err == nil {
			b, err = reader.ReadByte()
		}
		return b
	}
	b := next()
	number := b >> 4 & 7
	for b&0x80 != 0 { // the size, which inflating finds too
		b = next()
	}
	if number == kindOffsetDelta {
		for distance, b = -1, 0x80; b&0x80 != 0; {
			b = next()
			distance = (distance+1)<<7 | int64(b&0x7f)
		}
	}
	if number == kindNamedDelta {
		var id ID
		for i := range id {
			id[i] = next()
		}
		base, errBase := p.Find(id)
		distance, err = offset-base, errors.Join(err, errBase)
	}
	if err != nil {
		return "", 0, nil, err
	}
	data, err = inflate(reader, limit)
	return packedKinds[number], distance, data, err
}

func applyDelta(base, delta []byte, limit int64) ([]byte, error) {
	reader := bytes.NewBuffer(delta)
	baseSize, _ := binary.ReadUvarint(reader)
	size, err := binary.ReadUvarint(reader)
	if err != nil || baseSize != uint64(len(base)) {
		return nil, ErrMalformed
	}
	if size > uint64(limit) {
		return nil, ErrTooLarge
	}
	result := make([]byte, 0, size)
	for reader.Len() > 0 {
		piece := nextPiece(base, reader)
		if len(piece) == 0 || len(result)+len(piece) > int(size) {
			return nil, ErrMalformed
		}
		result = append(result, piece...)
	}
	if len(result) != int(size) {
		return nil, ErrMalformed
	}
	return result, nil
}

// nextPiece returns what a delta's next instruction copies or inserts, or nothing if it is malformed.
func nextPiece(base []byte, delta *bytes.Buffer) []byte {
	instruction, _ := delta.ReadByte()
	if instruction&0x80 == 0 {
		return delta.Next(int(instruction))
	}
	var operands [8]byte // four bytes of offset and three of length, of which the instruction's bits say which are given
	for i := range 7 {
		if instruction&(1<<i) != 0 {
			operands[i], _ = delta.ReadByte()
		}
	}
	start, length := int(binary.LittleEndian.Uint32(operands[:])), int(binary.LittleEndian.Uint32(operands[4:]))
	if length == 0 {
		length = 1 << 16
	}
	if start+length > len(base) {
		return nil
	}
	return base[start:][:length]
}
