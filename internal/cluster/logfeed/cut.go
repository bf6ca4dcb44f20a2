package logfeed

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The fields that a cut looks at. Decoding every batch would cost the sequencers more than all their other work.
const (
	batchRecords                                 = 1
	recordEnd, recordChunk                       = 1, 2
	endSerial, endReceipt, endCommit, endHead    = 1, 2, 3, 6
	commitVersion, commitMutations, commitChunks = 1, 4, 6
	chunkSerial, chunkMutations                  = 1, 4
	mutationOp, mutationKey                      = 1, 2
	receiptID                                    = 1
)

// A Batch is an encoded one, and which shard each of its parts belongs to. It is parsed once for all the stores,
// and a cut only copies. It is safe for concurrent use.
type Batch struct {
	encoded   []byte
	records   []record
	mutations []mutation
	rest      []byte // the fields that are not records
}

// A record is an end or a chunk. Its byte slices are encoded fields.
type record struct {
	kind  protowire.Number
	whole []byte
	// home keeps all of it, and receipt all but its commit. A chunk has no receipt.
	home, receipt int
	mutations     int // how many of the batch's are its own
	// bare is what any shard that needs it gets, and attached what the receipt's also does. Neither has the commit.
	bare, attached []byte
	commit         []byte // its version and its number of chunks
	publishes      bool
}

type mutation struct {
	shard int
	field []byte
}

// Parse keeps encoded, and never changes it.
func Parse(encoded []byte, shards int) (*Batch, error) {
	const usualRecord = 256
	c := cutter{shards: shards, Batch: &Batch{encoded: encoded, records: make([]record, 0, len(encoded)/usualRecord)}}
	c.copies, c.mutations = make([]byte, 0, len(encoded)/2), make([]mutation, 0, 2*cap(c.records))
	for f := range c.fields(encoded) {
		if f.number != batchRecords {
			c.rest = append(c.rest, f.whole...)
			continue
		}
		for kind := range c.fields(f.bytes) {
			r, before := record{kind: kind.number, whole: f.whole, receipt: -1}, len(c.mutations)
			switch kind.number {
			case recordEnd:
				c.parseEnd(&r, kind.bytes)
			case recordChunk:
				c.parseChunk(&r, kind.bytes)
			default:
				continue
			}
			r.mutations = len(c.mutations) - before
			c.records = append(c.records, r)
		}
	}
	return c.Batch, c.err
}

type cutter struct {
	*Batch
	shards  int
	err     error
	copies  []byte // holds the fields that records gather
	scratch pb.Mutation
}

// gather copies together those of a message's fields that wanted says yes to.
func (c *cutter) gather(message []byte, wanted func(field) bool) []byte {
	start := len(c.copies)
	for f := range c.fields(message) {
		if wanted(f) {
			c.copies = append(c.copies, f.whole...)
		}
	}
	return c.copies[start:]
}

func (c *cutter) parseChunk(r *record, chunk []byte) {
	r.home = ShardOfChunks(c.find(chunk, chunkSerial).varint, c.shards)
	r.bare = c.gather(chunk, func(f field) bool { return !c.noteMutation(f, chunkMutations) })
}

func (c *cutter) parseEnd(r *record, end []byte) {
	var head uint64
	var receipt, commit []byte
	r.attached = c.gather(end, func(f field) bool {
		switch f.number {
		case endReceipt:
			receipt = f.bytes
		case endCommit:
			commit = f.bytes
		case endHead:
			head = f.varint
		}
		return f.number != endCommit && f.number != endSerial && f.number != endHead
	})
	r.bare = c.gather(end, func(f field) bool { return f.number == endSerial || f.number == endHead })
	r.home, r.receipt = keys.ShardOfVersion(head, c.shards), keys.ShardOfName(c.find(receipt, receiptID).text(), c.shards)
	r.commit = c.gather(commit, func(f field) bool {
		c.noteMutation(f, commitMutations)
		r.publishes = r.publishes || f.number == commitChunks
		return f.number == commitVersion || f.number == commitChunks
	})
}

// noteMutation places a field if it has the number of mutations, and reports whether it does.
func (c *cutter) noteMutation(f field, number protowire.Number) bool {
	if f.number == number {
		c.scratch.Op, c.scratch.Key = pb.Mutation_Op(c.find(f.bytes, mutationOp).varint), c.find(f.bytes, mutationKey).text()
		c.mutations = append(c.mutations, mutation{keys.ShardOf(&c.scratch, c.shards), f.whole})
	}
	return f.number == number
}

// Cut returns the encoded batch less what a set's shards do not need.
//
// The end of a run that published chunks leaves at least its serial, its head and their number,
// because any shard may hold some of them.
func (b *Batch) Cut(set Set) []byte {
	const usualPart = 4
	cut, mutations := append(make([]byte, 0, len(b.encoded)/usualPart), b.rest...), b.mutations
	var kept, content []byte
	for i := range b.records {
		r := &b.records[i]
		own := mutations[:r.mutations]
		if mutations = mutations[r.mutations:]; set[r.home] {
			cut = append(cut, r.whole...)
			continue
		}
		kept = kept[:0]
		for _, m := range own {
			if set[m.shard] {
				kept = append(kept, m.field...)
			}
		}
		hasReceipt := r.kind == recordEnd && set[r.receipt]
		if r.kind == recordEnd && len(kept) == 0 && !hasReceipt && !r.publishes {
			continue
		}
		if content = append(content[:0], r.bare...); hasReceipt {
			content = append(content, r.attached...)
		}
		if len(r.commit) > 0 {
			content = append(appendStart(content, endCommit, len(r.commit)+len(kept)), r.commit...)
		}
		content = append(content, kept...)
		cut = appendStart(cut, batchRecords, protowire.SizeTag(r.kind)+protowire.SizeBytes(len(content)))
		cut = append(appendStart(cut, r.kind, len(content)), content...)
	}
	return cut
}
