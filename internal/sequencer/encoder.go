package sequencer

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An encoder encodes a batch's first records on other threads, while the ledger decides the rest.
// Encodings of a message's parts, one after another, are an encoding of the whole.
type encoder struct {
	beside  func(work func()) (wait func())
	parts   []*part
	records int // in the parts
}

type part struct {
	data []byte
	wait func()
}

func (e *encoder) begin(records []*pb.Record) {
	p := &part{}
	p.wait = e.beside(func() { p.data = encode(&pb.Batch{Records: records}) })
	e.parts, e.records = append(e.parts, p), e.records+len(records)
}

// finish takes over the batch whose first records were begun, and returns its encoding.
func (e *encoder) finish(batch *pb.Batch) []byte {
	batch.Records = batch.Records[e.records:]
	rest := encode(batch)
	if len(e.parts) == 0 {
		return rest
	}
	var encoded [][]byte
	for _, p := range e.parts {
		p.wait()
		encoded = append(encoded, p.data)
	}
	e.parts, e.records = nil, 0
	return slices.Concat(append(encoded, rest)...)
}

func encode(batch *pb.Batch) []byte {
	data, err := batch.MarshalVT()
	if err != nil {
		panic("sequencer: a decided batch cannot be encoded: " + err.Error())
	}
	return data
}
