// Package hashchain computes the hashes that link each commit to the one before it.
//
// The hashed encoding is spelled out here instead of borrowed from protobuf, which promises no canonical
// form. It covers what a commit means and leaves out where a body is kept, so that a history gives the same
// hashes after its bodies have been moved, inlined or restored from a backup. Hashes are stored: a change
// to the encoding needs a new format number.
package hashchain

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	format    = 1
	tagCommit = 'C'
	tagChunk  = 'K'
	// keptBuffer is the largest buffer that a Hasher keeps between calls.
	keptBuffer = 1 << 20
)

// A Hasher reuses one buffer, and is not safe for concurrent use. The zero value is ready.
type Hasher struct{ buffer []byte }

// Commit returns the hash of an end record's commit. Previous is the hash of the version before it, empty
// for version 1. Chunks is the hash of the last chunk that the commit publishes, or empty.
// Of the receipt it covers the run's id and tenant.
func (h *Hasher) Commit(previous []byte, end *pb.End, chunks []byte) []byte {
	h.head(previous, end)
	h.content(end.GetCommit())
	return h.tail(end.GetCommit(), chunks)
}

func (h *Hasher) head(previous []byte, end *pb.End) {
	h.begin(tagCommit, previous)
	h.text(end.GetReceipt().GetId())
	h.text(end.GetReceipt().GetTenant())
	h.number(end.GetCommit().GetVersion())
}

func (h *Hasher) content(commit *pb.Commit) {
	h.number(commit.GetFork())
	h.number(uint64(len(commit.GetReads())))
	for _, key := range commit.GetReads() {
		h.buffer = binary.LittleEndian.AppendUint64(h.buffer, key)
	}
	h.mutations(commit.GetMutations())
}

func (h *Hasher) tail(commit *pb.Commit, chunks []byte) []byte {
	h.number(uint64(commit.GetChunks()))
	h.bytes(chunks)
	h.flag(commit != nil && commit.Policy != nil)
	h.text(commit.GetPolicy())
	for _, search := range commit.GetSearches() { // last and uncounted, so that a commit with none keeps its hash
		h.search(search)
	}
	return h.sum()
}

// Chunk returns the hash of an import's chunks so far. Previous is empty for the first.
func (h *Hasher) Chunk(previous []byte, chunk *pb.Chunk) []byte {
	h.begin(tagChunk, previous)
	h.number(uint64(chunk.Number))
	h.mutations(chunk.Mutations)
	return h.sum()
}

func (h *Hasher) mutations(mutations []*pb.Mutation) {
	h.number(uint64(len(mutations)))
	for _, m := range mutations {
		h.number(uint64(m.Op))
		h.text(m.Key)
		h.flag(m.Creates)
		h.number(uint64(m.Mode))
		h.number(uint64(m.MtimeNs))
		h.number(m.Body.GetSize())
		h.bytes(m.Body.GetSha256())
		h.bytes(m.Value)
		h.number(uint64(m.Amount))
		h.number(m.Edit.GetBaseVersion())
		h.number(m.Edit.GetBaseSize())
		h.number(uint64(len(m.Edit.GetSplices())))
		for _, splice := range m.Edit.GetSplices() {
			h.number(splice.Offset)
			h.number(splice.Remove)
			h.bytes(splice.Insert)
		}
	}
}

func (h *Hasher) search(search *pb.Search) {
	h.number(uint64(len(search.GetQuery())))
	for _, field := range search.GetQuery() {
		h.bytes(field)
	}
	h.number(uint64(len(search.GetReadable())))
	for _, prefix := range search.GetReadable() {
		h.text(prefix)
	}
	h.number(uint64(len(search.GetIgnoreFiles())))
	for _, file := range search.GetIgnoreFiles() {
		h.text(file.GetPath())
		h.bytes(file.GetContent())
	}
	h.bytes(search.GetSum())
}

func (h *Hasher) begin(tag byte, previous []byte) {
	h.buffer = append(h.buffer[:0], format, tag)
	h.bytes(previous)
}

func (h *Hasher) sum() []byte {
	sum := sha256.Sum256(h.buffer)
	if cap(h.buffer) > keptBuffer {
		h.buffer = nil
	}
	return sum[:]
}

func (h *Hasher) number(n uint64) { h.buffer = binary.AppendUvarint(h.buffer, n) }

func (h *Hasher) text(s string) {
	h.number(uint64(len(s)))
	h.buffer = append(h.buffer, s...)
}

func (h *Hasher) bytes(b []byte) {
	h.number(uint64(len(b)))
	h.buffer = append(h.buffer, b...)
}

func (h *Hasher) flag(set bool) {
	if set {
		h.number(1)
	} else {
		h.number(0)
	}
}
