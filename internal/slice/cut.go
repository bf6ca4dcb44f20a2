package slice

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
)

// The fields that a cut looks at. Every store is sent its own cut of every batch, and decoding
// each would cost the sequencers more than all their other work.
const (
	batchRecords                                 = 1
	recordEnd, recordChunk                       = 1, 2
	endSerial, endReceipt, endCommit, endHead    = 1, 2, 3, 6
	commitVersion, commitMutations, commitChunks = 1, 4, 6
	chunkSerial, chunkMutations                  = 1, 4
	mutationOp, mutationKey                      = 1, 2
	receiptID                                    = 1
)

// Cut returns an encoded Batch less what the set's shards do not need. It never changes encoded,
// and returns it as it is if the set holds every shard.
//
// The end of a run that published chunks leaves at least its serial, its head and their number,
// because any shard may hold some of them.
func (s Set) Cut(encoded []byte) ([]byte, error) {
	if !slices.Contains(s, false) {
		return encoded, nil
	}
	c, batch := cutter{Set: s}, make([]byte, 0, len(encoded))
	for f := range c.fields(encoded) {
		if f.number != batchRecords {
			batch = append(batch, f.whole...)
			continue
		}
		for kind := range c.fields(f.bytes) {
			if kept := c.cutRecord(kind); kept != nil {
				batch = protowire.AppendTag(batch, batchRecords, protowire.BytesType)
				batch = protowire.AppendVarint(batch, uint64(protowire.SizeTag(kind.number)+protowire.SizeBytes(len(kept))))
				batch = appendMessage(batch, kind.number, kept)
			}
		}
	}
	return batch, c.err
}

type cutter struct {
	Set
	err            error
	record, commit []byte // used again for each record
	mutation       pb.Mutation
}

// cutRecord returns what is kept of a record's content, or nil.
func (c *cutter) cutRecord(kind field) []byte {
	switch kind.number {
	case recordEnd:
		return c.cutEnd(kind.bytes)
	case recordChunk:
		return c.cutChunk(kind.bytes)
	}
	return nil
}

func (c *cutter) cutChunk(chunk []byte) []byte {
	if c.Set[ShardOfChunks(c.find(chunk, chunkSerial).varint, len(c.Set))] {
		return chunk
	}
	c.record = c.record[:0]
	for f := range c.fields(chunk) {
		if f.number != chunkMutations || c.holds(f.bytes) {
			c.record = append(c.record, f.whole...)
		}
	}
	return c.record
}

func (c *cutter) cutEnd(end []byte) []byte {
	if c.Set[keys.ShardOfVersion(c.find(end, endHead).varint, len(c.Set))] {
		return end
	}
	hasReceipt := c.Set[keys.ShardOfName(c.find(c.find(end, endReceipt).bytes, receiptID).text(), len(c.Set))]
	needed := hasReceipt
	c.record = c.record[:0]
	for f := range c.fields(end) {
		if f.number == endCommit {
			needed = c.cutCommit(f.bytes) || needed
			c.record = appendMessage(c.record, endCommit, c.commit)
		} else if hasReceipt || f.number == endSerial || f.number == endHead {
			c.record = append(c.record, f.whole...)
		}
	}
	if !needed {
		return nil
	}
	return c.record
}

// cutCommit sets c.commit, and reports whether it changes anything in the set's shards.
func (c *cutter) cutCommit(commit []byte) (needed bool) {
	c.commit = c.commit[:0]
	for f := range c.fields(commit) {
		changes := f.number == commitChunks || f.number == commitMutations && c.holds(f.bytes)
		if needed = needed || changes; changes || f.number == commitVersion {
			c.commit = append(c.commit, f.whole...)
		}
	}
	return needed
}

func (c *cutter) holds(mutation []byte) bool {
	c.mutation.Op, c.mutation.Key = pb.Mutation_Op(c.find(mutation, mutationOp).varint), c.find(mutation, mutationKey).text()
	return c.Set[keys.ShardOf(&c.mutation, len(c.Set))]
}

// A field is part of an encoded message, and points into it.
type field struct {
	number       protowire.Number
	varint       uint64
	whole, bytes []byte
}

func (f field) text() string { return unsafe.String(unsafe.SliceData(f.bytes), len(f.bytes)) }

// find returns the zero field if the message has none of that number.
func (c *cutter) find(message []byte, number protowire.Number) field {
	for f := range c.fields(message) {
		if f.number == number {
			return f
		}
	}
	return field{}
}

// fields stops at a malformed field, and sets c.err.
func (c *cutter) fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for f := (field{}); c.next(&message, &f); {
			if !yield(f) {
				return
			}
		}
	}
}

func (c *cutter) next(message *[]byte, f *field) bool {
	if len(*message) == 0 {
		return false
	}
	number, kind, tag := protowire.ConsumeTag(*message)
	*f = field{number: number}
	size := tag
	switch {
	case tag < 0:
	case kind == protowire.BytesType:
		f.bytes, size = protowire.ConsumeBytes((*message)[tag:])
	case kind == protowire.VarintType:
		f.varint, size = protowire.ConsumeVarint((*message)[tag:])
	default:
		size = protowire.ConsumeFieldValue(number, kind, (*message)[tag:])
	}
	if size < 0 {
		c.err = cmp.Or(c.err, fmt.Errorf("decode a batch: %w", protowire.ParseError(size)))
		return false
	}
	f.whole, *message = (*message)[:tag+size], (*message)[tag+size:]
	return true
}

func appendMessage(to []byte, number protowire.Number, message []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), message)
}
